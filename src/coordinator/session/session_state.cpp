#include "coordinator/session/session_state.h"

#include "base/text.h"
#include "catalog/names.h"
#include "catalog/tables/tags.h"
#include "coordinator/services/warehouse_exchange.h"
#include "coordinator/session/statement_kinds.h"
#include "coordinator/settings/option_values.h"
#include "coordinator/settings/setting_defaults.h"
#include "coordinator/system/system_tables.h"
#include "coordinator/upkeep/upkeep.h"
#include "coordinator/write/writes.h"
#include "sql/search_path.h"

namespace varve::coordinator {
namespace {

uint64_t LeastOperatorBytes(const placement::Roster& roster, const std::string& warehouse) {
  uint64_t least = 0;
  for (const placement::pb::Member& member : roster.members) {
    if (member.warehouse() != warehouse || member.operator_bytes() == 0) continue;
    least = least == 0 ? member.operator_bytes() : std::min(least, member.operator_bytes());
  }
  return least;
}

// The user may have been changed or replaced while the client was proving its password.
catalog::Principal Identify(meta::Client& meta, const pgwire::Login& login) {
  if (login.user == catalog::kAdminUser) return {login.user};
  const auto users = meta.Pin("login", meta::PinScope::kTablesRead, Cancellation())->users();
  const catalog::pb::User* user = users->Find(login.user);
  if (!user || !catalog::CanLogIn(*user) || user->verifier() != login.verifier) throw pgwire::WrongPassword(login.user);
  return {login.user, user->id()};
}

}  // namespace

SessionState::SessionState(const Services& services, const pgwire::Login& login)
    : services_(services),
      user_(Identify(services.meta, login)),
      process_id_(login.process_id),
      settings_(Settings(services.engine, login.user)),
      guard_(user_, login.settings.contains(kRequestIdSetting) ? login.settings.at(kRequestIdSetting) : "") {
  Settings initial = settings();
  for (const auto& [name, value] : DefaultsAtLogin(services.meta, login.user)) initial.Set(name, value);
  QueryRun run(services.queries, {});
  for (const auto& [name, value] : login.settings) {
    if (name != kRequestIdSetting) initial.Set(name, Resolve(name, value, run));
  }
  initial.CheckModes();
  settings_ = SessionSettings(initial);
}

void SessionState::EndTransaction(bool committed) {
  committed ? settings_.Commit() : settings_.Rollback();
  guard_.EndTransaction(committed);
  if (auto discarded = std::exchange(discarded_schema_, std::nullopt); discarded && !committed) {
    UseTemporarySchema(*std::move(discarded));
  }
  transaction_.emplace(settings_, guard_);
}

void SessionState::Set(const sql::Set& set, const Call& call) {
  if (!set.name.ends_with(kIsolationSetting) && !set.name.ends_with(kReadOnlySetting)) return Assign(set, call);
  ChangeModes([&] { Assign(set, call); });
}

void SessionState::ChangeModes(const std::function<void()>& assign) {
  const SessionSettings::Mark before = settings_.mark();
  try {
    assign();
    settings_.CheckModes();
  } catch (...) {
    settings_.RollBackTo(before);
    throw;
  }
}

void SessionState::Assign(const sql::Set& set, const Call& call) {
  const bool was_read_only = settings().read_only();
  const std::string isolation = settings().Show(kIsolationSetting);
  if (set.name == kRequestIdSetting) {
    const bool ends_here = call.last && transaction_->is_implicit() && !guard_.has_written();
    if (set.local && ends_here && !set.value.value_or("").empty()) {
      throw Error(sqlstate::kNoTransaction, "SET LOCAL request_id would cover no write here; BEGIN first, or use SET");
    }
    guard_.SetId(set.value, set.local);
  } else if (set.name == "all" && !set.value) {
    settings_.ResetAll();
    guard_.SetId(std::nullopt, /*local=*/false);
  } else {
    settings_.Set(set.name, Resolve(set.name, set.value, *call.run), set.local);
  }
  // A default, or a RESET, is for later transactions.
  KeepAccessMode(was_read_only, set.name == kReadOnlySetting && set.value);
  KeepIsolation(isolation, set.name == kIsolationSetting && set.value);
}

void SessionState::Set(const sql::SetTransaction& set, const Call& call) {
  const auto set_mode = [&](const char* name, std::string value) {
    Assign(
        sql::Set{fmt::format("{}{}", set.sets_defaults ? "default_" : "", name), std::move(value), !set.sets_defaults},
        call);
  };
  if (!set.modes.isolation && !set.modes.read_only) return;
  ChangeModes([&] {
    if (set.modes.isolation) set_mode(kIsolationSetting, *set.modes.isolation);
    if (set.modes.read_only) set_mode(kReadOnlySetting, *set.modes.read_only ? "on" : "off");
  });
}

void SessionState::KeepAccessMode(bool was_read_only, bool is_meant) {
  if (transaction_->is_implicit() || settings().read_only() == was_read_only) return;
  const bool is_late = was_read_only && (transaction_->has_queried() || transaction_->savepoint() != 0);
  if (!is_meant || is_late) settings_.Set(kReadOnlySetting, was_read_only ? "on" : "off", true);
  if (is_meant && is_late) {
    throw Error(sqlstate::kActiveTransaction, "a transaction can become READ WRITE only before its first query");
  }
}

void SessionState::KeepIsolation(const std::string& level, bool is_meant) {
  const bool has_begun = !transaction_->is_implicit() || transaction_->has_queried();
  if (!has_begun || settings().Show(kIsolationSetting) == level) return;
  const bool is_late = transaction_->has_queried() && !settings().reads_committed();
  if (!is_meant || is_late) settings_.Set(kIsolationSetting, level, true);
  if (is_meant && is_late) {
    throw Error(sqlstate::kActiveTransaction,
                "a transaction can become REPEATABLE READ or SERIALIZABLE only before its first query");
  }
  // READ COMMITTED is PostgreSQL's default, so a client may ask for it at any time there.
  if (settings().reads_committed() && !transaction_->writes().has_begun) transaction_->Close();
}

std::optional<std::string> SessionState::Resolve(const std::string& setting, const std::optional<std::string>& value,
                                                 QueryRun& run) {
  if (catalog::IsLimit(setting))
    throw Error(sqlstate::kNotAllowed, "{} is a limit, which an administrator sets with ALTER USER", setting);
  // SET is no query, so it does not take its transaction's snapshot.
  const auto newest = [&] { return work() ? work()->snapshot() : Pin(run, meta::PinScope::kTablesRead); };
  if (value && setting == "warehouse") RequireWarehouse(*newest(), Lowercase(*value));
  if (!value || value->empty() || setting != "as_of") return value;
  const auto snapshot = newest();
  if (catalog::MayBeTagName(*value)) return std::to_string(snapshot->VersionOfTag(*value));
  const std::optional<catalog::Version> version = AsCount(*value);
  // A recent time can mean a commit that was still under way when the snapshot was taken.
  if (!version) return std::to_string(snapshot->VersionAt(services_.engine.ParseTimestamp(*value, settings().all())));
  if (*version > snapshot->version()) {
    throw Error(sqlstate::kInvalidParameter, "version {} does not exist yet; the newest is {}", *version,
                snapshot->version());
  }
  return std::to_string(*version);
}

std::map<std::string, std::string> SessionState::TakeChangedSettings() {
  auto changed = settings_.TakeChanged();
  if (reported_request_id_ != guard_.id()) reported_request_id_ = changed[kRequestIdSetting] = guard_.id();
  if (const auto version = std::exchange(unreported_version_, {}))
    changed[kVersionParameter] = std::to_string(*version);
  return changed;
}

void SessionState::NoteVersion(catalog::Version version, QueryRun& run) {
  run.SetVersion(version);
  unreported_version_ = version;
}

std::shared_ptr<catalog::Snapshot> SessionState::Pin(QueryRun& run, meta::PinScope scope) {
  auto snapshot = catalog::SeenBy(user_, services_.meta.Pin(run.id(), scope, *run.cancel()));
  run.Watch(snapshot->policy_use());
  auto& [schema, has_existed] = temporary_schema_;
  if (!schema) return snapshot;
  const bool exists = snapshot->FindTable(catalog::NameOfSchema(*schema), snapshot->version()) != nullptr;
  // Their names would now find other tables.
  if (!exists && has_existed) {
    throw Error(
        sqlstate::kUndefinedSchema,
        "this session's temporary tables were dropped while its coordinator was cut off; reconnect, or DISCARD ALL");
  }
  has_existed = exists;
  return snapshot;
}

std::shared_ptr<catalog::Snapshot> SessionState::Snapshot(QueryRun& run) {
  if (work() || transaction_->status() == pgwire::TransactionStatus::kOpen) BeginReading(run);
  if (work()) return work()->snapshot();
  // It pins all tables until its look-ups, since it may first wait in the queue, or for an equal query.
  auto snapshot = Pin(run, meta::PinScope::kAllTables);
  NoteVersion(snapshot->version(), run);
  return snapshot;
}

Transaction& SessionState::OpenWork(QueryRun& run, meta::PinScope scope) {
  if (!work()) {
    transaction_->Open(services_.meta, Pin(run, scope), user_);
    // By the time that it changes rows, the inputs of a compaction that it must undo could be gone.
    if (scope == meta::PinScope::kAllTables && !settings().read_only()) work()->committed().ExpectRewrites();
  }
  NoteVersion(work()->version(), run);
  run.Watch(work()->committed().policy_use());
  return *work();
}

void SessionState::BeginReading(QueryRun& run) {
  transaction_->NoteQuery();
  if (work() || !settings().reads_committed()) OpenWork(run, meta::PinScope::kAllTables);
}

void SessionState::JoinTransaction(const Call& call) {
  if (call.last) return;
  BeginReading(*call.run);
  transaction_->StartClock();
}

void SessionState::CatchUpBefore(const sql::Statement& statement, QueryRun& run) {
  is_demoted_ = false;
  if (!work()) return;
  run.Watch(work()->committed().policy_use());
  if (sql::InsertsOnlyValues(statement)) return;
  // What only writes has its rights checked at the commit.
  if (user_.id != 0 && (QueryOf(statement) || std::holds_alternative<sql::Definition>(statement.body))) {
    const auto newest = services_.meta.Pin(run.id(), meta::PinScope::kTablesRead, *run.cancel());
    is_demoted_ = !catalog::Rights(newest->users(), user_).is_admin();
    work()->committed().HeedRevocations(*newest);
  }
  // Drivers send the other statements by themselves, and count on their success.
  if (QueryOf(statement) || Writes(statement)) StageHeldRows(*work(), services_.loader, *run.cancel());
}

RequestGuard::Found SessionState::FindFirstCommit(catalog::Snapshot& snapshot) const {
  return guard_.id_of_writes().empty() ? std::nullopt : snapshot.FindRequest(guard_.id_of_writes());
}

sql::StatementContext SessionState::Context(const std::shared_ptr<QueryRun>& run) {
  const auto snapshot = Snapshot(*run);
  const auto as_of = settings().as_of();
  const std::string warehouse = settings().warehouse();
  const bool is_admin = !is_demoted_ && catalog::Rights(snapshot->users(), user_).is_admin();
  const auto only_user = is_admin ? std::nullopt : std::optional(user_.name);
  const auto derived_rights = is_admin ? sql::DerivedRights() : sql::DerivedRights(work() ? work()->base() : snapshot);
  sql::SettingValues values = StatementSettings();
  sql::ClientFacts client(user_.name, process_id_);
  client.TakeFrom(values);
  const Timestamp now = WallNow();
  return {
      .snapshot = snapshot,
      .as_of = as_of,
      .system_tables = SystemTables({services_.cluster, snapshot, as_of.value_or(snapshot->now()), warehouse, only_user,
                                     user_.id, &services_.upkeep, &services_.archive, derived_rights}),
      .exchange = WarehouseExchange(services_, snapshot, settings(), run),
      .cancel = run->cancel(),
      .client = std::move(client),
      .now = transaction_->began_at().value_or(now),
      .began_at = now,
      .settings = std::move(values),
      .signal =
          [&signals = services_.signals, only_user, id = user_.id](int32_t pid, bool terminate) {
            return signals.Send({.process_id = pid, .terminate = terminate, .user = only_user, .user_id = id});
          },
      .count_reused =
          [run, snapshot, warehouse](const sql::ScanCounters& counters) {
            RequireWarehouse(*snapshot, warehouse);
            run->CountReused(counters);
          },
      .after_waits = work() ? std::function<void()>() : [snapshot] { snapshot->EndLookups(); },
      .tables_seen = tables_seen_,
      .operator_bytes = [&cluster = services_.cluster,
                         warehouse] { return LeastOperatorBytes(*cluster.roster(), warehouse); },
      .derived = settings().Show(sql::kDerivedFilesSetting) == "off"
                     ? nullptr
                     : std::make_shared<sql::DerivedUse>(services_.upkeep, services_.meta.PinDerived(), derived_rights,
                                                         std::bind_front(&QueryRun::SetServedBy, run),
                                                         services_.upkeep.step_waits().For(run, warehouse))};
}

std::map<std::string, std::string> SessionState::StatementSettings() const {
  std::map<std::string, std::string> all = settings().all();
  if (temporary_schema_.name) all[sql::kTemporarySchemaSetting] = *temporary_schema_.name;
  return all;
}

std::vector<std::string> SessionState::SearchPath() const {
  return sql::SearchPathOf(StatementSettings(), sql::ClientFacts(user_.name));
}

void SessionState::NameTemporarySchema() {
  if (!temporary_schema_.name) UseTemporarySchema({services_.temporary_schemas.NewName()});
}

void SessionState::UseTemporarySchema(TemporarySchema schema) {
  temporary_schema_ = std::move(schema);
  guard_.set_temporary_schema(temporary_schema_.name ? *temporary_schema_.name : "");
}

void SessionState::NoteTemporarySchemaCommitted() {
  temporary_schema_.has_existed = temporary_schema_.name && work()->HasSchema(*temporary_schema_.name);
}

void SessionState::DiscardAll(const Call& call) {
  Set(sql::Set{.name = "all"}, call);
  settings_.Commit();  // A pool may send its next client's statement before the Sync, and that may fail.
  UseTemporarySchema({});
  discarded_schema_.reset();
}

void SessionState::DiscardTemporaryTables() {
  if (!transaction_->is_implicit() || guard_.has_written()) {
    throw Error(sqlstate::kActiveTransaction, "DISCARD TEMP cannot run after BEGIN or a write; commit first");
  }
  if (!discarded_schema_) discarded_schema_ = temporary_schema_;
  UseTemporarySchema({});
}

}  // namespace varve::coordinator
