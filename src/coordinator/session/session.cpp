#include "coordinator/session/session.h"

#include <ranges>

#include "base/hash.h"
#include "base/overloaded.h"
#include "base/text.h"
#include "catalog/limits.h"
#include "catalog/names.h"
#include "coordinator/services/warehouse_exchange.h"
#include "coordinator/session/error_kinds.h"
#include "coordinator/session/traced_rows.h"
#include "coordinator/settings/option_values.h"
#include "coordinator/settings/setting_defaults.h"
#include "coordinator/system/system_tables.h"
#include "coordinator/write/compaction.h"
#include "coordinator/write/definition_writer.h"
#include "coordinator/write/early_load.h"
#include "coordinator/write/export.h"
#include "coordinator/write/rows_read.h"
#include "coordinator/write/stand_ins.h"
#include "pgtypes/oids.h"
#include "pgtypes/text_rows.h"
#include "sql/parse/clauses.h"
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

using pgwire::Outcome;
using pgwire::TransactionStatus;

constexpr const char* kVersionParameter = "varve.version";
constexpr const char* kReadOnlySetting = "transaction_read_only";
constexpr const char* kPlanColumn = "QUERY PLAN";
constexpr const char* kTemporaryTablesAreLeft =
    "the request had been committed before, and temporary tables that have its changes are left as they are";
// A statement that is its own transaction starts over after a conflict, this many times at most.
constexpr int kMostRestarts = 8;
// One that changes rows only catches up on what is new, so it can afford more.
constexpr int kMostCatchUps = 100;
// After so many lost tries it has other commits to its table wait: soon if it starts over, later if it catches up.
constexpr int kRestartsBeforeHold = 2;
constexpr int kCatchUpsBeforeHold = 20;
// They wait this long for a try, and a multiple of what the last one took.
constexpr Duration kLeastHold = 10s;
constexpr int kHoldFactor = 4;
constexpr size_t kMaxSavepoints = 1000;
// Outside BEGIN, so many writes may be only a part of a batch: JDBC sends a Sync of its own after about 255.
constexpr size_t kWritesOfSplitBatch = 100;

// The query whose parameters are the statement's.
const sql::Query* QueryOf(const sql::Statement& statement) {
  return std::visit<const sql::Query*>(
      Overloaded{
          [](const sql::Query& query) { return &query; }, [](const sql::Explain& explain) { return &explain.query; },
          [](const sql::DeclareCursor& declare) { return &declare.query; },
          [](const sql::CopyOut& copy) { return &copy.query; }, [](const sql::Insert& insert) { return &insert.rows; },
          [](const sql::Change& change) { return &change.rows; },
          [](const sql::CreateTable& create) { return create.as ? &*create.as : nullptr; },
          [](const sql::Definition& definition) { return definition.query(); }, [](const auto&) { return nullptr; }},
      statement.body);
}

std::vector<std::string> ColumnsOf(const sql::Show& show) {
  if (show.name == "all") return {"name", "setting"};
  return {show.name};
}

bool CommitsOrRollsBack(const sql::Statement& statement) {
  const auto* savepoint = std::get_if<sql::Savepoint>(&statement.body);
  return std::holds_alternative<sql::Commit>(statement.body) || std::holds_alternative<sql::Rollback>(statement.body) ||
         (savepoint && savepoint->verb == sql::Savepoint::Verb::kRollBackTo);
}

bool Writes(const sql::Statement& statement) {
  return std::visit(
      []<typename Body>(const Body&) { return WritingStatement<Body> || std::same_as<Body, sql::Definition>; },
      statement.body);
}

bool IsQuery(const sql::Statement& statement) { return QueryOf(statement) && !Writes(statement); }

Error FailedAtFirst(const std::string& code, const std::string& request_id) {
  return {code, "this statement failed when request_id \"{}\" was first run, so it fails in the repeat too",
          request_id};
}

bool DeclaresAll(const sql::Query& query, std::span<const pgtypes::TypeOid> types) {
  return types.size() >= sql::CountParameters(query) && !std::ranges::contains(types, 0U);
}

struct NewTable {
  std::string name;
  bool or_replace = false;
};

// The one that it creates.
std::optional<NewTable> TemporaryTableOf(const sql::Statement& statement) {
  const auto of = [](const auto* create) -> std::optional<NewTable> {
    if (!create || !catalog::IsTemporary(create->table.schema)) return std::nullopt;
    return NewTable{create->table.name, create->or_replace};
  };
  const auto* definition = std::get_if<sql::Definition>(&statement.body);
  return definition ? of(std::get_if<sql::CloneTable>(&definition->action))
                    : of(std::get_if<sql::CreateTable>(&statement.body));
}

// Whether their number depends on more than its text and parameters.
bool CountsRows(const sql::Statement& statement) {
  const auto* create = std::get_if<sql::CreateTable>(&statement.body);
  return (create && create->as) || std::holds_alternative<sql::Change>(statement.body) ||
         std::holds_alternative<sql::CopyIn>(statement.body) ||
         (std::holds_alternative<sql::Insert>(statement.body) && !sql::InsertsOnlyValues(statement));
}

bool ChangesWhatHasNoPast(const sql::Statement& statement) {
  const auto* definition = std::get_if<sql::Definition>(&statement.body);
  if (!definition) return std::holds_alternative<sql::WarehouseChange>(statement.body);
  return std::holds_alternative<sql::ChangeUser>(definition->action) ||
         std::holds_alternative<sql::ChangeGrants>(definition->action) ||
         std::holds_alternative<sql::ChangeRoles>(definition->action);
}

// A commit waits for this query, so a larger table is known by its bounds alone.
constexpr uint64_t kMostHashedRows = 1'000'000;

uint64_t HashOfTry(const std::string& request_id, catalog::Version read_at) {
  return HashBytes(fmt::format("{}:{}", read_at, request_id));
}

// The user may have been changed or replaced while the client was proving its password.
catalog::Principal Identify(meta::Client& meta, const pgwire::Login& login) {
  if (login.user == catalog::kAdminUser) return {login.user};
  const auto users = meta.Pin("login", meta::PinScope::kTablesRead, Cancellation())->users();
  const catalog::pb::User* user = users->Find(login.user);
  if (!user || user->verifier() != login.verifier) throw pgwire::WrongPassword(login.user);
  return {login.user, user->id()};
}

}  // namespace

Session::Session(const Services& services, const pgwire::Login& login)
    : services_(services),
      user_(Identify(services.meta, login)),
      process_id_(login.process_id),
      settings_(Settings(services.engine, login.user)) {
  Settings initial = settings();
  for (const auto& [name, value] : DefaultsAtLogin(services.meta, login.user)) initial.Set(name, value);
  QueryRun run(services.queries, {});
  for (const auto& [name, value] : login.settings) {
    if (name == "request_id") {
      request_id_ = initial_request_id_ = value;
    } else {
      initial.Set(name, Resolve(name, value, run));
    }
  }
  settings_ = SessionSettings(initial);
}

pgtypes::Description Session::Describe(const sql::Statement& statement,
                                       std::span<const pgtypes::TypeOid> parameter_types) {
  RefuseIfFailed(statement);
  pgtypes::Description description{.parameters = {parameter_types.begin(), parameter_types.end()}};
  if (const sql::Query* query = QueryOf(statement)) {
    const auto run = services_.queries.BeginUnlisted(settings().warehouse());
    TimeBudget budget{settings().statement_timeout()};
    // The version that a description was made at is nobody's result.
    const auto reported = std::pair(version_, version_changed_);
    WorkFor(run, current_run_, budget, [&] {
      Traced(statement, {}, /*only_describes=*/true, [&] {
        HeedRevocationsBefore(statement, *run);
        StageHeldRowsBefore(statement, *run);
        description = DescribeQuery(statement, *query, parameter_types, run);
      });
    });
    run->End();
    std::tie(version_, version_changed_) = reported;
  }
  if (!std::holds_alternative<sql::Query>(statement.body)) description.columns.reset();
  if (std::holds_alternative<sql::Explain>(statement.body)) description.columns = pgtypes::TextColumns({kPlanColumn});
  if (const auto* show = std::get_if<sql::Show>(&statement.body))
    description.columns = pgtypes::TextColumns(ColumnsOf(*show));
  return description;
}

pgtypes::Description Session::DescribeQuery(const sql::Statement& statement, const sql::Query& query,
                                            std::span<const pgtypes::TypeOid> declared,
                                            const std::shared_ptr<QueryRun>& run) {
  pgtypes::Description description{.parameters = {declared.begin(), declared.end()}};
  const bool may_repeat = Writes(statement) && !CurrentRequest().id().empty();
  const auto first = may_repeat ? FindFirstCommit(*Snapshot(*run)) : std::nullopt;
  const auto told = first ? RequestTrace::TypesIn(*first->trace, KeysOfTypes(statement)) : std::nullopt;
  try {
    Read(statement, run, /*alone=*/false, [&](sql::StatementContext context) {
      description = services_.engine.Describe(query, declared, std::move(context));
    });
  } catch (const Error& error) {
    // A repeat's write is only compared with the first, and so needs its tables for nothing but parameters' types.
    const bool lacks_tables =
        first && (error.code() == sqlstate::kVersionExpired || (request_ && request_->has_gaps()));
    if (FirstFailure() || IsFault(error) || !(told || (lacks_tables && DeclaresAll(query, declared)))) throw;
  }
  if (!told) return description;
  description.parameters.resize(std::max(description.parameters.size(), told->size()));
  for (const auto& [i, type] : std::views::enumerate(*told)) {
    pgtypes::TypeOid& described = description.parameters[i];
    if (type != 0 && (std::cmp_greater_equal(i, declared.size()) || pgtypes::oid::IsOpen(declared[i])))
      described = type;
    if (pgtypes::oid::IsOpen(described)) described = pgtypes::kTextOid;
  }
  return description;
}

// A prepared statement is described once, and an unnamed one each time.
RequestTrace::Keys Session::KeysOfTypes(const sql::Statement& statement) const {
  const Request request = CurrentRequest();
  return {Request(request.id(), user_).KeyOf(statement, {}, {}, settings().all()),
          request.KeyOf(statement, {}, {}, settings().all())};
}

RequestTrace::Keys Session::KeysOfAnyTurn(const sql::Statement& statement,
                                          std::span<const pgtypes::Parameter> parameters) const {
  if ((request_ ? request_->id() : request_id()).empty()) return {};
  // A query's rows may fail under a savepoint that is yet to be made.
  const bool may_recover =
      !savepoints_.empty() || (IsQuery(statement) && (request_ || status_ != TransactionStatus::kIdle));
  const bool is_in_request = request_ || Writes(statement) || QueryOf(statement);
  if (!may_recover || !is_in_request || CommitsOrRollsBack(statement)) return {};
  const Request before = CurrentRequest();
  RequestTrace::Keys keys = {before.KeyOf(statement, {}, {}, settings().all())};
  if (!parameters.empty()) keys.push_back(before.KeyOf(statement, parameters, {}, settings().all()));
  return keys;
}

void Session::Traced(const sql::Statement& statement, std::span<const pgtypes::Parameter> parameters,
                     bool only_describes, const std::function<void()>& work) {
  const RequestTrace::Keys of_any_turn = KeysOfAnyTurn(statement, parameters);
  traced_as_ = trace_->OfThisTurn(of_any_turn);
  if (traced_as_.empty()) return work();
  // A query before the first write may be no part of a repeat, but a look at what has become of the request.
  const bool may_be_a_look = !request_ && !Writes(statement);
  try {
    work();
    if (only_describes) return;
    trace_->NoteSuccess(traced_as_);
    if (IsQuery(statement)) trace_->EndTurn(of_any_turn);
  } catch (...) {
    const Error error = CurrentError();
    if (!may_be_a_look || IsFault(error)) trace_->NoteFailure(traced_as_, error);
    const auto first_failure = FirstFailure();
    if (!first_failure && IsFault(error)) trace_->NoteFault();
    if (!first_failure || first_failure == error.code() || error.code() == sqlstate::kShutdown) throw;
  }
  if (const auto code = FirstFailure()) throw FailedAtFirst(*code, CurrentRequest().id());
}

std::optional<RequestTrace::Failure> Session::FindFirstFailure() {
  if (traced_as_.empty() || !transaction_) return std::nullopt;
  const auto first = FindFirstCommit(transaction_->committed());
  const RequestTrace::Failure* failure = first ? RequestTrace::FailureIn(*first->trace, traced_as_) : nullptr;
  return failure ? std::optional(*failure) : std::nullopt;
}

std::optional<std::string> Session::FirstFailure() {
  const auto failure = FindFirstFailure();
  return failure && !failure->has_after_rows() ? std::optional(failure->sqlstate()) : std::nullopt;
}

// Writes that are acted out draw chance anew, and the first commit has later writes and others' commits too.
std::shared_ptr<catalog::Snapshot> Session::FindSideOfFirstAnswer(const Call& call) {
  const sql::Query* query = QueryOf(call.statement);
  const RequestTrace::Keys keys =
      IsQuery(call.statement) ? KeysOfAnyTurn(call.statement, call.parameters) : RequestTrace::Keys();
  if (keys.empty() || settings().as_of() || std::holds_alternative<sql::Explain>(call.statement.body)) return nullptr;
  // Drivers choose their writes by the catalogs. Only a SET says that this transaction is the request, and no reader's.
  const bool is_meant = request_id() != initial_request_id_ && (!abandoned_at_ || !open_tries_.empty());
  const auto looks_up_names = [&] { return !query->may_scan && Lowercase(call.statement.text).contains("to_reg"); };
  const bool chooses_writes = !request_ && is_meant && (query->asks_catalogs || looks_up_names());
  if (!chooses_writes && !(request_ && transaction_->is_rewound() && query->may_scan)) return nullptr;
  for (const bool is_first_choice : {true, false}) {
    const auto run = services_.queries.BeginUnlisted(settings().warehouse());
    const auto timeout = [this] { return settings().statement_timeout(); };
    TimeBudget budget{timeout()};
    std::shared_ptr<catalog::Snapshot> side;
    std::optional<RequestTrace::Answer> answer;
    try {
      std::unique_ptr<pgtypes::Rows> rows;
      WorkFor(run, current_run_, budget, [&] {
        HeedRevocationsBefore(call.statement, *run);
        const auto first = FindFirstCommit(OpenTransaction(*run, meta::PinScope::kAllTables).committed());
        answer = first ? RequestTrace::AnswerIn(*first->trace, trace_->OfThisTurn(keys).back()) : std::nullopt;
        if (!answer) return;
        StageHeldRowsBefore(call.statement, *run);
        if (chooses_writes) {
          side = is_first_choice ? transaction_->base() : AsFirstRead(*first, transaction_->base());
        } else {
          side = is_first_choice == request_->has_gaps() ? AsFirstCommitted(*first) : transaction_->snapshot();
        }
        rows = services_.engine.Execute(*query, call.parameters, Context(run, side));
      });
      if (rows && !GiveAnswer(*TrackRows(std::move(rows), run, current_run_, budget, timeout), *answer)) side = nullptr;
    } catch (const Error& error) {
      if (!IsFault(error)) continue;
      trace_->NoteFault();
      throw;
    }
    run->End();
    if (side || !answer) return side;
  }
  notices_.emplace_back("the request had been committed before, and this query gave other rows then");
  return nullptr;
}

std::shared_ptr<const catalog::NamedTables> Session::TemporaryTablesBefore(const catalog::KnownRequest& first,
                                                                           catalog::Snapshot& present) const {
  return temporary_past_ ? temporary_past_->Before(HashOfTry(CurrentRequest().id(), first.read_at), present) : nullptr;
}

std::shared_ptr<catalog::Snapshot> Session::AsFirstRead(const catalog::KnownRequest& first,
                                                        const std::shared_ptr<catalog::Snapshot>& present) const {
  return catalog::WithTables(catalog::Rewound(present, first.read_at), TemporaryTablesBefore(first, *present));
}

std::shared_ptr<catalog::Snapshot> Session::AsFirstCommitted(const catalog::KnownRequest& first) const {
  const bool has_changes = RepeatsFromTemporaryPast() || lineage_.AnyHas(TryOf(first));
  return catalog::Rewound(has_changes ? transaction_->base() : transaction_->snapshot(), first.version);
}

Outcome Session::Execute(const sql::Statement& statement, std::span<const pgtypes::Parameter> parameters,
                         const pgwire::CopySource& copy, bool last) {
  RefuseIfFailed(statement);
  notices_.clear();
  Call call{statement, parameters, &copy, last};
  call.side = FindSideOfFirstAnswer(call);
  call.run = NewRun(statement.text);
  TimeBudget budget{settings().statement_timeout()};
  Outcome outcome;
  lone_write_.reset();
  follows_repeated_batch_ &= Writes(statement);
  tables_seen_ = savepoints_.empty() ? nullptr : std::make_shared<std::set<catalog::TableId>>();
  WorkFor(call.run, current_run_, budget, [&] {
    try {
      Traced(statement, parameters, /*only_describes=*/false, [&] {
        HeedRevocationsBefore(statement, *call.run);
        StageHeldRowsBefore(statement, *call.run);
        outcome = Dispatch(call);
      });
    } catch (...) {
      NoteFailedReads(call, CurrentError());
      throw;
    }
  });
  tables_seen_ = nullptr;
  outcome.notices = std::exchange(notices_, {});
  if (outcome.rows) {
    outcome.rows = TrackRows(std::move(outcome.rows), call.run, current_run_, budget,
                             [this] { return settings().statement_timeout(); });
    if (!traced_as_.empty() && IsQuery(statement)) {
      std::optional<CutShort> at_first;
      if (const auto failure = FindFirstFailure())
        at_first = {failure->after_rows(), FailedAtFirst(failure->sqlstate(), CurrentRequest().id())};
      outcome.rows = TraceRows(std::move(outcome.rows), trace_, traced_as_.back(), std::move(at_first));
    }
  } else {
    call.run->End();
  }
  return outcome;
}

Outcome Session::Dispatch(const Call& call) {
  const auto run = [&]<typename Body>(const Body& body) -> Outcome {
    if constexpr (WritingStatement<Body>) {
      return Write(call, [&](StatementWriter& writer) { return writer.Stage(body); });
    } else if constexpr (requires { this->Run(body, call); }) {
      return Run(body, call);
    } else {
      throw Error(sqlstate::kInternal, "the protocol passed on a statement that is its own to handle");
    }
  };
  return std::visit(run, call.statement.body);
}

Error Session::Explain(Error error) {
  try {
    if (error.code() != sqlstate::kMissingFile || !transaction_ || !transaction_->HasLostFiles()) return error;
  } catch (const Error& unavailable) {
    return unavailable;
  }
  return {sqlstate::kWriteConflict,
          "the transaction's files were given up while its coordinator was cut off; nothing was committed, so run it "
          "again"};
}

// An error can tell the client about rows, and after ROLLBACK TO it may act on that. One about names tells nothing.
void Session::NoteFailedReads(const Call& call, const Error& error) {
  const auto seen = std::exchange(tables_seen_, nullptr);
  if (!seen || seen->empty() || !transaction_ || MissesItsTables(error)) return;
  const std::vector tables(seen->begin(), seen->end());
  const sql::Query* query = QueryOf(call.statement);
  if (!query || Writes(call.statement)) return transaction_->NoteReads(tables);
  transaction_->NoteReads(tables, RowsReadBy(services_.engine, *query, call.parameters, Context(call.run)));
}

void Session::TakeSnapshot() {
  if (status_ != TransactionStatus::kOpen || transaction_) return;
  const auto run = services_.queries.BeginUnlisted(settings().warehouse());
  TimeBudget budget{settings().statement_timeout()};
  WorkFor(run, current_run_, budget, [&] { OpenTransaction(*run, meta::PinScope::kAllTables); });
  run->End();
}

std::optional<Error> Session::RefuseAtOnce(std::string_view text) {
  if (status_ != TransactionStatus::kIdle || transaction_) return std::nullopt;
  auto refusal =
      services_.queries.RefusalFor(text, settings().warehouse(), user_.id, settings().Show("result_reuse") != "off");
  if (refusal) NewRun(text)->End(refusal->code());
  return refusal;
}

size_t Session::CountColumns(const sql::CopyIn& copy) {
  if (!copy.columns.empty() || copy.format.kind == pgtypes::CopyFormat::Kind::kBundle) return copy.columns.size();
  // The statement takes its snapshot only once the data has arrived.
  std::optional<Transaction> own;
  const auto run = services_.queries.BeginUnlisted(settings().warehouse());
  Transaction& lookup =
      transaction_ ? *transaction_ : own.emplace(services_.meta, Pin(*run, meta::PinScope::kTablesRead), user_);
  lookup.set_search_path(sql::SearchPathOf(StatementSettings(), sql::ClientFacts(user_.name)));
  const auto table = lookup.Find(copy.table);
  run->End();
  return table ? table->definition().columns.size() : 0;
}

void Session::Sync() {
  if (status_ == TransactionStatus::kIdle && request_) {
    const auto run = NewRun("COMMIT");
    TimeBudget budget{settings().statement_timeout()};
    WorkFor(run, current_run_, budget, [&] { CommitAtSync(run); });
    run->End();
  } else if (status_ == TransactionStatus::kIdle) {
    settings_.Commit();
    has_set_request_id_ = false;
    Rollback();
  }
  current_run_.Set(nullptr);
}

void Session::Fail(const Error& error) {
  // A client that kept its connection would not try another coordinator.
  if (error.code() == sqlstate::kUnavailable && services_.meta.IsCutOff()) throw Error(error);
  if (error.code() == sqlstate::kIoError && services_.sends_clients_away()) throw Error(error);
  const bool in_block = status_ != TransactionStatus::kIdle;
  if (!in_block || savepoints_.empty()) Rollback();
  if (in_block) status_ = TransactionStatus::kFailed;
}

std::map<std::string, std::string> Session::TakeChangedSettings() {
  auto changed = settings_.TakeChanged();
  if (std::exchange(reported_request_id_, request_id()) != request_id()) changed["request_id"] = request_id();
  if (std::exchange(version_changed_, false)) changed[kVersionParameter] = std::to_string(*version_);
  return changed;
}

Outcome Session::Run(const sql::Query& query, const Call& call) { return {"SELECT", StartQuery(query, call)}; }

Outcome Session::Run(const sql::CopyOut& copy, const Call& call) {
  return Export(services_, call.statement, [&] { return StartQuery(copy.query, call); }, notices_);
}

Outcome Session::Run(const sql::DeclareCursor& declare, const Call& call) {
  if (status_ != TransactionStatus::kOpen && !sql::IsWithHold(call.statement)) {
    throw Error(sqlstate::kNoTransaction, "DECLARE CURSOR needs BEGIN first");
  }
  auto cursor = StartQuery(declare.query, call);
  // No version that it could pin has the transaction's own files, and they may go as soon as that ends.
  if (sql::IsWithHold(call.statement) && transaction_ && transaction_->HasNewFilesIn(cursor->TablesRead())) {
    cursor->Materialize();
  }
  return {"DECLARE CURSOR", std::move(cursor)};
}

Outcome Session::Run(const sql::Explain& explain, const Call& call) {
  std::vector<std::vector<std::string>> rows;
  JoinTransaction(call);
  Read(call.statement, call.run, !transaction_ && status_ == TransactionStatus::kIdle,
       [&](sql::StatementContext context) {
         for (std::string& line : services_.engine.Explain(explain, call.parameters, std::move(context))) {
           rows.push_back({std::move(line)});
         }
       });
  return {"EXPLAIN", pgtypes::TextRows({kPlanColumn}, std::move(rows))};
}

Outcome Session::Run(const sql::Definition& definition, const Call& call) {
  return Write(call, [&](StatementWriter&) {
    DefinitionWriter(OpenTransaction(*call.run, meta::PinScope::kAllTables), services_.engine, call.parameters, [&] {
      return Context(call.run);
    }).Stage(definition);
    return 0;
  });
}

Outcome Session::Run(const sql::Set& set, const Call& call) {
  const bool was_read_only = settings().read_only();
  if (set.name == "request_id") {
    SetRequestId(set, call);
  } else if (set.name == "all" && !set.value) {
    settings_.ResetAll();
    SetRequestId({}, call);
  } else {
    settings_.Set(set.name, Resolve(set.name, set.value, *call.run), set.local);
  }
  if (status_ == TransactionStatus::kOpen && settings().read_only() != was_read_only) {
    // A default, or a RESET, is for later transactions.
    const bool is_meant = set.name == kReadOnlySetting && set.value;
    const bool is_late = was_read_only && (transaction_ || !savepoints_.empty());
    if (!is_meant || is_late) settings_.Set(kReadOnlySetting, was_read_only ? "on" : "off", true);
    if (is_meant && is_late) {
      throw Error(sqlstate::kActiveTransaction, "a transaction can become READ WRITE only before its first query");
    }
  }
  return {set.value ? "SET" : "RESET"};
}

void Session::SetRequestId(const sql::Set& set, const Call& call) {
  std::string id = set.value.value_or(initial_request_id_);
  const bool names_one = set.value && !id.empty();
  if (request_ && names_one && id != request_->id()) {
    throw Error(sqlstate::kActiveTransaction,
                "a transaction has one request_id, which must be set before its first write; commit first");
  }
  if (set.local && names_one && call.last && status_ == TransactionStatus::kIdle && !request_) {
    throw Error(sqlstate::kNoTransaction, "SET LOCAL request_id would cover no write here; BEGIN first, or use SET");
  }
  local_request_id_ = set.local ? std::optional(id) : std::nullopt;
  if (set.local) return;
  if (id != request_id_) open_tries_.clear();
  request_id_ = std::move(id);
  has_set_request_id_ = names_one;
  abandoned_at_.reset();
}

void Session::ForgetRequestId(const std::string& id) {
  if (initial_request_id_ == id) initial_request_id_.clear();
  if (request_id_ != id) return;
  request_id_.clear();
  abandoned_at_.reset();
  open_tries_.clear();
}

void Session::RefuseIfIdWasUsedElsewhere() {
  if (request_ || local_request_id_ || !abandoned_at_) return;
  const auto first = FindFirstCommit(transaction_->committed());
  if (!first || first->version <= *abandoned_at_) return;
  // After an unknown outcome, the commit may be this connection's own.
  const Timestamp began_at{Duration(first->trace->began_at_us())};
  if (!open_tries_.empty() && (began_at == Timestamp() || open_tries_.contains(began_at))) return;
  const std::string id = request_id_;
  ForgetRequestId(id);
  throw Error(
      sqlstate::kInvalidParameter,
      "request_id \"{}\" was left by a transaction that was rolled back, and another connection has committed it "
      "in version {}; it is now reset, so send this write again if it is a new one",
      id, first->version);
}

Outcome Session::Run(const sql::Show& show, const Call& call) {
  if (show.name == "all") {
    std::vector<std::vector<std::string>> rows;
    for (const auto& [name, value] : settings().all()) rows.push_back({name, value});
    return {"SHOW", pgtypes::TextRows(ColumnsOf(show), std::move(rows))};
  }
  std::string value;
  if (show.name == "request_id") {
    value = request_id();
  } else if (show.name == kVersionParameter) {
    JoinTransaction(call);
    const catalog::Version pinned = Snapshot(*call.run)->version();
    value = std::to_string(transaction_ ? transaction_->read_version() : pinned);
  } else {
    value = settings().Show(show.name);
  }
  return {"SHOW", pgtypes::TextRows(ColumnsOf(show), {{value}})};
}

Outcome Session::Run(const sql::Begin& begin, const Call& call) {
  if (!transaction_start_) transaction_start_ = WallNow();
  if (begin.read_only) Run(sql::Set{kReadOnlySetting, *begin.read_only ? "on" : "off", true}, call);
  status_ = TransactionStatus::kOpen;
  return {"BEGIN"};
}

Outcome Session::Run(const sql::Commit&, const Call& call) {
  if (status_ == TransactionStatus::kFailed) return Run(sql::Rollback(), call);
  status_ = TransactionStatus::kIdle;  // Also if the commit fails.
  Commit(call.run);
  follows_repeated_batch_ = false;
  return {"COMMIT"};
}

Outcome Session::Run(const sql::Rollback&, const Call&) {
  Rollback();
  return {"ROLLBACK"};
}

Outcome Session::Run(const sql::Savepoint& command, const Call&) {
  if (status_ == TransactionStatus::kIdle) throw Error(sqlstate::kNoTransaction, "a savepoint needs BEGIN first");
  const auto note_last = [&] {
    if (transaction_)
      transaction_->SetLastSavepoint(savepoints_.empty() ? Transaction::Mark() : savepoints_.back().staged);
  };
  if (command.verb == sql::Savepoint::Verb::kMake) {
    // JDBC sets one name before each statement and releases none. Those must not crowd out the user's own.
    if (savepoints_.size() == kMaxSavepoints) {
      std::map<std::string_view, size_t> uses = {{command.name, 1}};
      for (const Savepoint& savepoint : savepoints_) ++uses[savepoint.name];
      const auto oldest =
          std::ranges::max_element(savepoints_, {}, [&](const Savepoint& each) { return uses[each.name]; });
      if (uses[oldest->name] > 1) savepoints_.erase(oldest);
    }
    if (savepoints_.size() == kMaxSavepoints || command.name.size() > catalog::kMaxNameBytes) {
      throw Error(sqlstate::kLimitExceeded, "a transaction may keep {} savepoints, with names of up to {} bytes",
                  kMaxSavepoints, catalog::kMaxNameBytes);
    }
    savepoints_.push_back({command.name, ++savepoints_made_, transaction_ ? transaction_->mark() : Transaction::Mark(),
                           settings_.mark(), request_, local_request_id_, lineage_.staged()});
    note_last();
    return {"SAVEPOINT"};
  }
  const auto named = std::ranges::find_last(savepoints_, command.name, &Savepoint::name).begin();
  if (named == savepoints_.end()) throw Error("3B001", "savepoint \"{}\" does not exist", command.name);
  if (command.verb == sql::Savepoint::Verb::kRelease) {
    savepoints_.erase(named, savepoints_.end());
    note_last();
    return {"RELEASE"};
  }
  if (transaction_) transaction_->RollBackTo(named->staged);
  settings_.RollBackTo(named->settings);
  if (request_ && !named->request) id_of_undone_writes_ = request_->id();
  request_ = named->request;
  local_request_id_ = named->local_request_id;
  lineage_.RollBackTo(named->lineage);
  savepoints_.erase(named + 1, savepoints_.end());
  note_last();
  status_ = TransactionStatus::kOpen;
  return {"ROLLBACK"};
}

Outcome Session::Run(const sql::DiscardAll&, const Call& call) {
  if (status_ != TransactionStatus::kIdle)
    throw Error(sqlstate::kActiveTransaction, "DISCARD ALL cannot run after BEGIN");
  Run(sql::Set{.name = "all"}, call);
  temporary_schema_ = nullptr;
  had_temporary_schema_ = false;
  lineage_ = {};
  temporary_past_.reset();
  return {"DISCARD ALL"};
}

Outcome Session::Run(const sql::Optimize& optimize, const Call& call) {
  RefuseIfReadOnly();
  if (status_ != TransactionStatus::kIdle || request_) {
    throw Error(sqlstate::kActiveTransaction, "OPTIMIZE cannot run inside a transaction");
  }
  const bool follows_reads = transaction_.has_value();  // Of the same message, whose later ones share their snapshot.
  Transaction& lookup = OpenTransaction(*call.run, meta::PinScope::kTablesRead);
  lookup.set_search_path(sql::SearchPathOf(StatementSettings(), sql::ClientFacts(user_.name)));
  const catalog::TableDefinition table = lookup.Require(optimize.table);
  lookup.rights().Require(catalog::pb::WRITE, table);
  const auto exchange = Context(call.run).exchange;
  if (!follows_reads) transaction_.reset();
  const size_t at_once = RewritesAtOnce(services_, settings().warehouse());
  Compaction compaction{services_, *exchange, *call.run->cancel(), Effort::kComplete, at_once, user_.name};
  compaction.Complete(table.name, call.run->id());
  NoteVersion(compaction.newest_version, *call.run);
  return {"OPTIMIZE"};
}

Outcome Session::Write(const Call& call, const Stager& stage) {
  RefuseIfReadOnly();
  if (follows_repeated_batch_) {
    throw Error(sqlstate::kNoTransaction,
                "the batch before was a repeat, and this write may be the rest of it, which its request_id did not "
                "cover; send such batches inside BEGIN, or RESET request_id if this write is new");
  }
  const bool creates_temporary = TemporaryTableOf(call.statement).has_value();
  if (creates_temporary && !temporary_schema_) temporary_schema_ = services_.temporary_schemas.NewName();
  std::optional<CopySpool> spool;
  if (const auto* copy = std::get_if<sql::CopyIn>(&call.statement.body)) {
    spool.emplace(*copy, settings().all(), services_.spool_folders);
    const auto receive = [&] {
      std::optional<std::string> data;
      call.run->AwaitClient([&] { data = (*call.copy)(); });
      return data;
    };
    spool->Fill(receive, services_.copy_locations, *call.run->cancel(),
                EarlyLoad(services_, copy->table, sql::SearchPathOf(StatementSettings(), sql::ClientFacts(user_.name)),
                          *call.run->cancel()));
  }

  const bool begins = status_ == TransactionStatus::kIdle && !transaction_;
  const bool commits = call.last && status_ == TransactionStatus::kIdle;
  const bool alone = begins && commits;
  const meta::PinScope scope = alone ? meta::PinScope::kTablesRead : meta::PinScope::kAllTables;
  const int most_restarts = std::holds_alternative<sql::Change>(call.statement.body) ? kMostCatchUps : kMostRestarts;
  Transaction& transaction = OpenTransaction(*call.run, scope);
  transaction.set_search_path(sql::SearchPathOf(StatementSettings(), sql::ClientFacts(user_.name)));
  if (!alone && !transaction_start_) transaction_start_ = WallNow();
  RefuseIfIdWasUsedElsewhere();
  if (!request_) request_.emplace(request_id(), user_);
  Request::Files files;
  const auto known = FindFirstCommit(transaction.committed());
  if (spool) {
    files.digest = spool->digest();
    if (known && Request::IsOfEarlierRelease(*known)) files.of_content = spool->DigestOfContent(*call.run->cancel());
  }
  if (spool && !traced_as_.empty()) {
    traced_as_.push_back(request_->KeyOf(call.statement, call.parameters, files, settings().all()));
  }
  if (!call.parameters.empty() && !request_->id().empty())
    trace_->NoteTypes(KeysOfTypes(call.statement), call.parameters);
  request_->Add(call.statement, call.parameters, files, settings().all());
  if (creates_temporary && std::holds_alternative<sql::CreateTable>(call.statement.body))
    request_->NoteTemporaryTable();
  const WriteTools tools{services_, call.parameters, [&] { return Context(call.run); }, settings().warehouse(),
                         notices_};
  const std::function<void()> rebase = [&] { transaction.Rebase(Pin(*call.run, scope)); };
  const auto stage_with = [&](RowChange& change) {
    StatementWriter writer(transaction, tools, change, spool ? &*spool : nullptr, *call.run->cancel());
    return stage(writer);
  };
  RowChange change(tools, alone ? rebase : nullptr);
  if (temporary_schema_ && !tables_seen_) tables_seen_ = std::make_shared<std::set<catalog::TableId>>();
  for (int restarts = 0;; ++restarts) {
    const Instant began = Now();
    notices_.clear();
    const auto first = FindFirstCommit(transaction.committed());
    RowChange acted(tools, nullptr);
    const int first_operation = transaction.operations().size();
    const uint64_t rows = first ? ActOut(call, *first, [&] { return stage_with(acted); }) : stage_with(change);
    if (!first && temporary_schema_) lineage_.Note(transaction, {call.statement, first_operation, *tables_seen_});
    // A repeat counts the rows of VALUES by itself.
    if (!first && !alone && !request_->id().empty() && CountsRows(call.statement))
      trace_->NoteFigure(request_->key(), rows);
    std::string tag = WriteTag(call.statement, rows);
    if (!first && call.reported_tag && tag != *call.reported_tag) {
      throw Error(sqlstate::kWriteConflict,
                  "after another commit the statement gives {}, not the {} that was reported; nothing was committed",
                  tag, *call.reported_tag);
    }
    if (begins && !commits && !spool)
      lone_write_ = {call.statement, std::ranges::to<std::vector>(call.parameters), tag};
    try {
      if (commits) Commit(call.run);
      return {std::move(tag)};
    } catch (const Error& error) {
      if (!alone || !LostARace(error) || restarts == most_restarts) throw;
      const std::set<catalog::TableId> tables = transaction.TablesChanged();
      if (tables.size() == 1 && restarts + 1 >= (change.starts_over() ? kRestartsBeforeHold : kCatchUpsBeforeHold)) {
        if (!hold_) hold_.emplace(services_.table_holds, *tables.begin());
        hold_->BeginTry(kLeastHold + kHoldFactor * std::chrono::duration_cast<Duration>(Now() - began),
                        *call.run->cancel());
      }
      rebase();
    }
  }
}

uint64_t Session::ActOut(const Call& call, const catalog::KnownRequest& first, const std::function<uint64_t()>& stage) {
  const auto first_rows = RequestTrace::FigureIn(*first.trace, request_->key());
  // No read can follow, and no temporary table can be meant.
  if (call.last && status_ == TransactionStatus::kIdle && !temporary_schema_) return first_rows.value_or(0);
  if (!transaction_->is_rewound()) {
    const auto temporary = TemporaryTablesBefore(first, transaction_->committed());
    transaction_->Rewind(first.read_at, temporary);
    if (temporary) request_->NoteTemporaryPast();
  }
  NoteVersion(first.read_at, *call.run);
  if (first.trace->began_at_us() != 0) transaction_start_ = Timestamp(Duration(first.trace->began_at_us()));
  if (!tables_seen_) tables_seen_ = std::make_shared<std::set<catalog::TableId>>();
  const bool has_no_past = ChangesWhatHasNoPast(call.statement);
  if (has_no_past) request_->NoteChangeWithoutPast();
  TemporaryLineage::Write write{call.statement, transaction_->operations().size(), *tables_seen_, TryOf(first)};
  uint64_t rows = 0;
  try {
    rows = stage();
    if (rows != first_rows.value_or(rows)) write.outcome = TemporaryLineage::Outcome::kOtherCount;
    const bool may_find_own_changes = lineage_.Knows(TryOf(first)) && !RepeatsFromTemporaryPast();
    if (may_find_own_changes && UsesTemporaryTableChangedSince(first.read_at, *tables_seen_)) request_->NoteGap();
  } catch (const Error& error) {
    call.run->cancel()->ThrowIfCanceled();
    // The client got this error the first time too, and what it sends next depends on it.
    if (FirstFailure()) throw;
    // So it did, by all signs, though the trace lacks it: that is bounded, and earlier releases kept none.
    if (!savepoints_.empty() && !request_->has_gaps() && !had_temporary_schema_ && FollowsFromTables(error)) throw;
    if (!has_no_past) {
      // Without this write, later queries would give other rows.
      if (IsFault(error)) throw;
      if (const auto table = TemporaryTableOf(call.statement)) {
        const bool is_own = lineage_.Has(Lowercase(table->name), TryOf(first));
        if (!is_own && error.code() == sqlstate::kDuplicateTable) throw;  // It has other rows under the name.
        StageStandIn(*transaction_, table->name, table->or_replace && !is_own);
      }
      write.outcome = TemporaryLineage::Outcome::kFailed;
    }
  }
  if (write.outcome != TemporaryLineage::Outcome::kSame) request_->NoteGap();
  lineage_.Note(*transaction_, write);
  notices_.clear();
  return first_rows.value_or(rows);
}

TemporaryLineage::Try Session::TryOf(const catalog::KnownRequest& first) const {
  return HashOfTry(request_->id(), first.read_at);
}

bool Session::UsesTemporaryTableChangedSince(catalog::Version version, std::set<catalog::TableId> read) {
  for (const sql::RowBuffer& rows : transaction_->held_rows()) read.insert(rows.table().id);
  if (const auto& staged = transaction_->operations(); !staged.empty() && !staged.rbegin()->has_drop_table()) {
    read.insert(staged.rbegin()->table().id());
  }
  catalog::Snapshot& present = transaction_->committed();
  return std::ranges::any_of(read, [&](catalog::TableId id) {
    const auto fate = present.FateOf(id, present.version());
    return fate && fate->dropped == catalog::kNever && catalog::IsTemporary(fate->name.schema) &&
           present.FindTableById(id, present.version())->last_change() > version;
  });
}

uint64_t Session::HashRowsOf(const std::string& name, const std::shared_ptr<QueryRun>& run) {
  const auto parsed = sql::Parse(QueryOfHash(transaction_->Require({catalog::kTemporarySchema, name})));
  sql::StatementContext context = Context(run);
  context.as_of.reset();
  std::string row;
  services_.engine.Execute(std::get<sql::Query>(parsed.front().body), {}, std::move(context))
      ->Encode(1, std::array{pgtypes::Format::kText}, row);
  return HashBytes(row);
}

void Session::NoteNewTemporaryTables(const std::shared_ptr<QueryRun>& run) {
  // Without a count, no write has run a query, and the commit must not need workers.
  const bool may_query = trace_->has_figures();
  for (const std::string& name : transaction_->NewTemporaryTables()) {
    const auto table = transaction_->Find({catalog::kTemporarySchema, name});
    if (table->definition().kind != catalog::pb::TABLE) continue;
    if (may_query && table->row_count() <= kMostHashedRows) {
      trace_->NoteFigure(HashBytes(name), HashRowsOf(name, run));
    } else if (const auto bounds = HashBoundsOf(*transaction_, name)) {
      trace_->NoteFigure(MixBits(HashBytes(name)), *bounds);
    }
  }
}

// Chance, or a LIMIT without an order, may have given a table other rows, and a doubtful write need not have.
RepeatedChange Session::CompareWithFirst(const std::string& name, RepeatedChange expected,
                                         const catalog::KnownRequest& first, const std::shared_ptr<QueryRun>& run) {
  if (transaction_->Find({catalog::kTemporarySchema, name})->definition().kind != catalog::pb::TABLE) return expected;
  if (const auto rows = RequestTrace::FigureIn(*first.trace, HashBytes(name))) {
    return rows == HashRowsOf(name, run) ? RepeatedChange::kKept : RepeatedChange::kDoubtful;
  }
  const auto bounds = RequestTrace::FigureIn(*first.trace, MixBits(HashBytes(name)));
  return bounds && bounds != HashBoundsOf(*transaction_, name) ? RepeatedChange::kDoubtful : expected;
}

std::optional<catalog::KnownRequest> Session::FindFirstCommit(catalog::Snapshot& snapshot) {
  if (request_) return request_->FindFirstCommit(snapshot);
  return request_id().empty() ? std::nullopt : snapshot.FindRequest(request_id());
}

void Session::Read(const sql::Statement& statement, const std::shared_ptr<QueryRun>& run, bool alone,
                   const Reader& read) {
  auto snapshot = Snapshot(*run);
  const auto first = alone || settings().as_of() ? std::nullopt : FindFirstCommit(*snapshot);
  if (!first) return read(Context(run, snapshot));
  // Until it writes, this may be no repeat at all, but a look at what has become of the request.
  std::vector sides = {snapshot, request_ ? transaction_->base() : AsFirstRead(*first, snapshot)};
  if (!request_ && Writes(statement)) std::swap(sides[0], sides[1]);
  // These have the very values that chance gave at first.
  if (RepeatsFromTemporaryPast() && request_->HasAllWritesOf(*first) && !Writes(statement))
    sides[0] = catalog::WithTables(snapshot, temporary_past_->After(transaction_->base()));
  // The writes that could not be acted out are in what the first try committed.
  if (request_ && request_->has_gaps() && !Writes(statement)) {
    sides = {AsFirstCommitted(*first), transaction_->base(), snapshot};
  }
  std::optional<Error> expired;
  for (const auto& side : sides) {
    try {
      return read(Context(run, side));
    } catch (const Error& error) {
      if (!MissesItsTables(error) || FirstFailure() == error.code()) throw;
      if (error.code() == sqlstate::kVersionExpired) expired = error;
      if (&side == &sides.back() && !expired) throw;
    }
  }
  throw Error(expired->code(), "request_id \"{}\" was committed in version {}, but {}", CurrentRequest().id(),
              first->version, expired->what());
}

// What only writes is checked at the commit.
void Session::HeedRevocationsBefore(const sql::Statement& statement, QueryRun& run) {
  is_demoted_ = false;
  const bool may_read = QueryOf(statement) || std::holds_alternative<sql::Definition>(statement.body);
  if (!transaction_ || user_.id == 0 || !may_read || sql::InsertsOnlyValues(statement)) return;
  const auto newest = services_.meta.Pin(run.id(), meta::PinScope::kTablesRead, *run.cancel());
  is_demoted_ = !catalog::Rights(newest->users(), user_).is_admin();
  transaction_->committed().HeedRevocations(*newest);
}

void Session::StageHeldRowsBefore(const sql::Statement& statement, QueryRun& run) {
  if (!transaction_ || transaction_->held_rows().empty()) return;
  // Drivers send these by themselves, and count on their success.
  const bool is_control = std::holds_alternative<sql::Savepoint>(statement.body) ||
                          std::holds_alternative<sql::Set>(statement.body) ||
                          std::holds_alternative<sql::Show>(statement.body);
  if (is_control || CommitsOrRollsBack(statement) || sql::InsertsOnlyValues(statement)) return;
  StageHeldRows(*transaction_, services_.loader, *run.cancel());
}

void Session::RefuseIfReadOnly() const {
  if (settings().as_of()) throw Error(sqlstate::kReadOnly, "cannot write while as_of is set; RESET as_of first");
  if (settings().read_only()) throw Error(sqlstate::kReadOnly, "cannot write in a read-only transaction");
}

void Session::RefuseIfFailed(const sql::Statement& statement) const {
  if (status_ != TransactionStatus::kFailed || CommitsOrRollsBack(statement)) return;
  throw Error(sqlstate::kFailedTransaction,
              "current transaction is aborted, commands ignored until end of transaction block");
}

std::optional<std::string> Session::Resolve(const std::string& setting, const std::optional<std::string>& value,
                                            QueryRun& run) {
  // SET is no query, so it does not take its transaction's snapshot.
  const auto newest = [&] { return transaction_ ? transaction_->snapshot() : Pin(run, meta::PinScope::kTablesRead); };
  if (value && setting == "warehouse") RequireWarehouse(*newest(), Lowercase(*value));
  if (!value || value->empty() || setting != "as_of") return value;
  const auto snapshot = newest();
  const std::optional<catalog::Version> version = AsCount(*value);
  // A recent time can mean a commit that was still under way when the snapshot was taken.
  if (!version) return std::to_string(snapshot->VersionAt(services_.engine.ParseTimestamp(*value, settings().all())));
  if (*version > snapshot->version()) {
    throw Error(sqlstate::kInvalidParameter, "version {} does not exist yet; the newest is {}", *version,
                snapshot->version());
  }
  return std::to_string(*version);
}

std::shared_ptr<catalog::Snapshot> Session::Pin(QueryRun& run, meta::PinScope scope) {
  auto snapshot = catalog::SeenBy(user_, services_.meta.Pin(run.id(), scope, *run.cancel()));
  if (!temporary_schema_) return snapshot;
  const bool exists = snapshot->FindTable(catalog::NameOfSchema(*temporary_schema_), snapshot->version()) != nullptr;
  // Their names would now find other tables.
  if (!exists && had_temporary_schema_) {
    throw Error(
        sqlstate::kUndefinedSchema,
        "this session's temporary tables were dropped while its coordinator was cut off; reconnect, or DISCARD ALL");
  }
  had_temporary_schema_ = exists;
  return snapshot;
}

std::shared_ptr<catalog::Snapshot> Session::Snapshot(QueryRun& run) {
  if (transaction_ || status_ == TransactionStatus::kOpen)
    return OpenTransaction(run, meta::PinScope::kAllTables).snapshot();
  // Until its look-ups: it may first wait in the queue, or for an equal query.
  auto snapshot = Pin(run, meta::PinScope::kAllTables);
  NoteVersion(snapshot->version(), run);
  return snapshot;
}

Transaction& Session::OpenTransaction(QueryRun& run, meta::PinScope scope) {
  if (!transaction_) {
    transaction_.emplace(services_.meta, Pin(run, scope), user_);
    // By the time that it changes rows, the inputs of a compaction that it must undo could be gone.
    if (scope == meta::PinScope::kAllTables && !settings().read_only()) transaction_->committed().ExpectRewrites();
  }
  NoteVersion(transaction_->read_version(), run);
  return *transaction_;
}

void Session::JoinTransaction(const Call& call) {
  if (call.last) return;
  OpenTransaction(*call.run, meta::PinScope::kAllTables);
  if (!transaction_start_) transaction_start_ = WallNow();
}

std::map<std::string, std::string> Session::StatementSettings() const {
  std::map<std::string, std::string> all = settings().all();
  if (temporary_schema_) all[sql::kTemporarySchemaSetting] = *temporary_schema_;
  return all;
}

sql::StatementContext Session::Context(const std::shared_ptr<QueryRun>& run,
                                       const std::shared_ptr<catalog::Snapshot>& snapshot) {
  const auto as_of = settings().as_of();
  const bool is_admin = !is_demoted_ && catalog::Rights(snapshot->users(), user_).is_admin();
  const auto only_user = is_admin ? std::nullopt : std::optional(user_.name);
  sql::SettingValues values = StatementSettings();
  sql::ClientFacts client(user_.name, process_id_);
  client.TakeFrom(values);
  return {.snapshot = snapshot,
          .as_of = as_of,
          .system_tables = SystemTables({services_.cluster, snapshot, as_of.value_or(snapshot->now()),
                                         settings().warehouse(), only_user, user_.id}),
          .exchange = WarehouseExchange(services_, snapshot, settings(), run),
          .cancel = run->cancel(),
          .client = std::move(client),
          .now = transaction_start_.value_or(WallNow()),
          .settings = std::move(values),
          .signal =
              [&signals = services_.signals, only_user](int32_t pid, bool terminate) {
                return signals.Send({.process_id = pid, .terminate = terminate, .user = only_user});
              },
          .count_reused =
              [run, snapshot, warehouse = settings().warehouse()](const sql::ScanCounters& counters) {
                RequireWarehouse(*snapshot, warehouse);
                run->CountReused(counters);
              },
          .after_waits = transaction_ ? std::function<void()>() : [snapshot] { snapshot->EndLookups(); },
          .tables_seen = tables_seen_,
          .operator_bytes = [&cluster = services_.cluster,
                             warehouse =
                                 settings().warehouse()] { return LeastOperatorBytes(*cluster.roster(), warehouse); }};
}

std::unique_ptr<sql::Cursor> Session::StartQuery(const sql::Query& query, const Call& call) {
  const bool is_plain = std::holds_alternative<sql::Query>(call.statement.body);
  // With reuse, a kept result is worth the snapshot that finding it takes.
  if (is_plain && query.may_scan && settings().Show("result_reuse") == "off") call.run->Approach();
  JoinTransaction(call);
  const auto start = [&](sql::StatementContext own) {
    if (!is_plain) return services_.engine.Execute(query, call.parameters, std::move(own));
    if (query.may_scan) own.before_planning = [&call] { call.run->Approach(); };
    auto answer = services_.engine.Answer(query, call.parameters, std::move(own));
    services_.queries.NoteMayBeKept(call.statement.text);
    return answer;
  };
  std::unique_ptr<sql::Cursor> cursor;
  const Reader read = [&](sql::StatementContext context) {
    cursor = start(context);
    if (!transaction_) return context.snapshot->EndLookups();  // A kept result is not planned.
    transaction_->NoteReads(cursor->TablesRead(),
                            RowsReadBy(services_.engine, query, call.parameters, std::move(context)));
  };
  if (call.side) {
    NoteVersion(transaction_->read_version(), *call.run);
    read(Context(call.run, call.side));
  } else {
    Read(call.statement, call.run, !transaction_ && status_ == TransactionStatus::kIdle, read);
  }
  return cursor;
}

// Reported each time, since a pooler may have given the last report to another client.
void Session::NoteVersion(catalog::Version version, QueryRun& run) {
  run.SetVersion(version);
  version_ = version;
  version_changed_ = true;
}

void Session::Commit(const std::shared_ptr<QueryRun>& run) {
  if (!request_ && !request_id().empty() && request_id() == id_of_undone_writes_) request_.emplace(request_id(), user_);
  if (request_) CommitWrites(run);
  settings_.Commit();
  has_set_request_id_ = false;
  Rollback();
}

void Session::CommitWrites(const std::shared_ptr<QueryRun>& run) {
  transaction_->SetLastSavepoint({});  // None is rolled back to any more.
  const std::string temporary_schema = temporary_schema_ ? *temporary_schema_ : "";
  const bool only_temporary =
      transaction_->ChangesOnlyTemporary() && !request_->has_change_without_past() && !request_->has_gaps();
  meta::Committed committed;
  if (const auto first = FindFirstCommit(transaction_->committed())) {
    RequireRepeats(*first, temporary_schema, only_temporary, *run);
    committed = {.version = first->version, .repeated = true};
  } else {
    StageHeldRows(*transaction_, services_.loader, *run->cancel());
    try {
      if (!request_->id().empty() && !only_temporary) NoteNewTemporaryTables(run);
    } catch (const Error&) {
      run->cancel()->ThrowIfCanceled();  // Only a repeat's check is lost, which is not worth the commit.
    }
    if (!hold_) services_.table_holds.AwaitHolders(transaction_->TablesChanged(), *run->cancel());
    // It is a repeat after all if its first try has committed since its snapshot.
    committed = SendCommit(
        {request_->id(), request_->Digest(temporary_schema, only_temporary), trace_->Saved(transaction_start_)},
        transaction_->version(), *run->cancel());
  }
  if (!committed.repeated) {
    had_temporary_schema_ = temporary_schema_ && transaction_->HasSchema(temporary_schema);
  } else if (RepeatsFromTemporaryPast()) {
    notices_.emplace_back(kTemporaryTablesAreLeft);
  } else if (!lineage_.staged().tables.empty()) {
    KeepTemporaryTablesOfRepeat(run);
  }
  NoteVersion(committed.version, *run);
  follows_repeated_batch_ = committed.repeated && request_->writes() >= kWritesOfSplitBatch;
  ForgetRequestId(request_->id());
}

void Session::RequireRepeats(const catalog::KnownRequest& first, const std::string& temporary_schema,
                             bool only_temporary, QueryRun& run) try {
  const auto history = [&] {
    return services_.meta.Pin(run.id(), meta::PinScope::kTablesRead, *run.cancel())->History();
  };
  if (!only_temporary && request_->RepeatsWithOldSchema(first, history)) return;
  request_->RequireRepeats(first, temporary_schema, only_temporary);
} catch (const Error& error) {
  if (error.code() != sqlstate::kInvalidParameter) throw;
  if (!trace_->has_met_fault()) {
    if (abandoned_at_) ForgetRequestId(request_->id());
    throw;
  }
  throw Error(sqlstate::kWriteConflict,
              "request_id \"{}\" was committed in version {}, but this try differs, perhaps since it recovered from a "
              "fault; repeat it with the same ID",
              request_->id(), first.version);
}

meta::Committed Session::SendCommit(const Transaction::Receipt& receipt, catalog::Version read_at,
                                    const Cancellation& cancel) {
  using Ending = TemporaryLineage::Ending;
  const auto own = request_->id().empty() ? std::nullopt : std::optional(HashOfTry(request_->id(), read_at));
  const bool changes_temporary = !lineage_.staged().tables.empty();
  std::optional<TemporaryPast> past;
  if (own && changes_temporary && !request_->has_gaps())
    past = TemporaryPast::Of(*transaction_, *temporary_schema_, lineage_.staged(), *own);
  const auto remember = [&](Ending ending) {
    if (!temporary_schema_) return;
    if (changes_temporary) temporary_past_ = ending == Ending::kRepeatOpen ? std::nullopt : std::move(past);
    lineage_.Commit(*transaction_, own, ending);
  };
  try {
    const meta::Committed committed = transaction_->Commit(user_.name, receipt, cancel);
    if (!committed.repeated) remember(Ending::kCommitted);
    return committed;
  } catch (const Error& error) {
    if (error.code() != sqlstate::kOutcomeUnknown) throw;
    remember(receipt.request_id.empty() && !request_->id().empty() ? Ending::kRepeatOpen : Ending::kRequestOpen);
    if (request_->id() == request_id_) open_tries_.insert(transaction_start_.value_or(Timestamp()));
    throw;
  }
}

void Session::KeepTemporaryTablesOfRepeat(const std::shared_ptr<QueryRun>& run) {
  const Cancellation& cancel = *run->cancel();
  const bool overlapped = !FindFirstCommit(transaction_->committed());
  const auto first = overlapped ? FindFirstCommit(*services_.meta.Pin(run->id(), meta::PinScope::kTablesRead, cancel))
                                : FindFirstCommit(transaction_->committed());
  const bool read_the_same = first && first->read_at == transaction_->read_version();
  // Such a request is nothing but its changes to this session's tables, which it must not make twice.
  const bool only_temporary = first && first->digest == request_->Digest(*temporary_schema_, true);
  std::map<std::string, RepeatedChange> fates;
  for (const auto& [name, rows] : lineage_.staged().tables) {
    const auto made = transaction_->Find({catalog::kTemporarySchema, name});
    const bool is_new = made && made->definition().id == 0;
    // After a commit with an unknown outcome, the lineage may have a table that the session has not.
    const bool exists =
        transaction_->committed().FindTable({*temporary_schema_, name}, transaction_->version()) != nullptr;
    const bool is_spent = only_temporary && !is_new && !lineage_.IsSetBack(name, TryOf(*first));
    const bool is_present = first && (exists || overlapped) && (lineage_.Has(name, TryOf(*first)) || is_spent);
    fates[name] = is_present         ? RepeatedChange::kPresent
                  : rows.is_doubtful ? RepeatedChange::kDoubtful
                                     : RepeatedChange::kKept;
  }
  const auto any_is = [&](RepeatedChange fate) { return std::ranges::contains(fates | std::views::values, fate); };
  if (any_is(RepeatedChange::kKept) || any_is(RepeatedChange::kDoubtful)) {
    StageHeldRows(*transaction_, services_.loader, cancel);
    for (const std::string& name : transaction_->NewTemporaryTables()) {
      RepeatedChange& fate = fates.at(Lowercase(name));
      if (read_the_same && fate != RepeatedChange::kPresent) fate = CompareWithFirst(name, fate, *first, run);
    }
    RestageTemporaryChanges(*transaction_, lineage_, fates);
    if (!transaction_->operations().empty() && !read_the_same) {
      throw Error(sqlstate::kWriteConflict,
                  "request_id \"{}\" was committed meanwhile, from other rows; repeat it with the same ID to get its "
                  "temporary tables",
                  request_->id());
    }
    if (read_the_same) SendCommit({}, first->read_at, cancel);
    had_temporary_schema_ = transaction_->HasSchema(*temporary_schema_);
  }
  if (any_is(RepeatedChange::kDoubtful)) {
    notices_.emplace_back("the request had been committed before, and its temporary tables cannot be made again");
  } else if (any_is(RepeatedChange::kPresent)) {
    notices_.emplace_back(kTemporaryTablesAreLeft);
  }
}

// A write whose Sync came late is a single statement all the same, and catches up like one.
void Session::CommitAtSync(const std::shared_ptr<QueryRun>& run) {
  const std::optional<LoneWrite> lone = std::exchange(lone_write_, std::nullopt);
  try {
    Commit(run);
  } catch (const Error& error) {
    if (!lone || !LostARace(error)) throw;
    transaction_.reset();
    request_.reset();
    Dispatch({lone->statement, lone->parameters, nullptr, true, run, &lone->tag});
  }
}

void Session::Rollback() {
  if (std::exchange(has_set_request_id_, false))
    abandoned_at_ = transaction_ ? transaction_->version() : version_.value_or(0);
  settings_.Rollback();
  transaction_.reset();
  request_.reset();
  id_of_undone_writes_.clear();
  lineage_.RollBackTo({});
  trace_ = std::make_shared<RequestTrace>();
  traced_as_.clear();
  local_request_id_.reset();
  lone_write_.reset();
  hold_.reset();
  transaction_start_.reset();
  savepoints_.clear();
  status_ = TransactionStatus::kIdle;
}

std::shared_ptr<QueryRun> Session::NewRun(std::string_view sql) const {
  return services_.queries.Begin(user_.name, process_id_, settings().warehouse(), sql, user_.id);
}

}  // namespace varve::coordinator
