#include "pgwire/statement_runner.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "pgtypes/changed_result.h"
#include "pgwire/control.h"
#include "pgwire/copy_out.h"
#include "pgwire/keeping.h"
#include "sql/parse/clauses.h"
#include "sql/parse/statement_facts.h"
#include "sql/setting_names.h"

namespace varve::pgwire {
namespace {

template <typename T>
void RemoveOneOrAll(Registry<T>& registry, const std::optional<std::string>& name) {
  if (!name) return registry.Clear();
  registry.Get(*name);
  registry.Remove(*name);
}

bool IsWaitingQuery(const Portal& portal) { return !portal.started && portal.prepared->As<sql::Query>(); }

// PostgreSQL has computed all rows of a cursor WITH HOLD once its transaction has committed.
bool IsBeingComputed(const Portal& portal) {
  const bool is_query = portal.prepared->As<sql::Query>() || portal.prepared->As<sql::DeclareCursor>();
  return is_query && portal.rows && !portal.has_given_all_rows && !portal.committed;
}

bool KeepsPromise(const pgtypes::ResultColumn& told, const pgtypes::ResultColumn& actual) {
  return told.name == actual.name && told.type == actual.type &&
         (told.modifier == -1 || told.modifier == actual.modifier);
}

void CheckPromises(const Portal& portal) {
  const auto check = [&](const std::optional<std::vector<pgtypes::ResultColumn>>& told) {
    if (told && !std::ranges::equal(*told, portal.rows->columns(), KeepsPromise)) throw pgtypes::ChangedResult();
  };
  if (portal.promised) return check(portal.promised->columns);
  if (portal.prepared->promised) check(portal.prepared->promised->columns);
  if (!portal.describes_itself) check(portal.prepared->portal_columns);
}

}  // namespace

void StatementRunner::AddPortal(const std::string& name, std::shared_ptr<Portal> portal) {
  // Not every client closes one that has failed.
  const auto old = portals_.Find(name);
  const bool is_full = portals_.size() >= kMaxPortals;
  if (old || is_full)
    portals_.RemoveIf([&](const Portal& other) { return other.failed && (is_full || &other == old.get()); });
  if (!name.empty()) KeepWithinMemory(*portal, portals_.bytes());
  if (IsWaitingQuery(*portal)) portal->savepoint = session_.savepoint();
  portals_.Add(name, std::move(portal));
}

void StatementRunner::KeepSnapshotFor(const std::string& portal_name) {
  const std::shared_ptr<Portal> portal = portals_.Find(portal_name);
  if (portal && IsWaitingQuery(*portal) && !session_.TakeSnapshot()) StartBoundQueries(/*for_control=*/false);
}

bool StatementRunner::IsQuick(const sql::Statement& statement) const {
  return IsControl(statement, session_) && !MayBlock(statement) && portals_.AllOf(std::not_fn(IsWaitingQuery));
}

void StatementRunner::BeginStatement(const sql::Statement& statement) try {
  IsControl(statement, session_) ? interrupt_.BeginControl() : interrupt_.BeginWork();
} catch (const Error& reason) {
  if (std::holds_alternative<sql::Commit>(statement.body)) session_.EndBlock();
  session_.NoteRefusal(statement.text, reason);
  throw;
}

Check StatementRunner::CheckStatement(const Prepared& prepared) {
  interrupt_.BeginWork();
  return session_.CheckStatement(prepared.statement.value(), prepared.declared_types);
}

pgtypes::Description StatementRunner::Describe(const Prepared& prepared,
                                               std::span<const pgtypes::TypeOid> parameter_types) {
  pgtypes::Description description{.parameters = {parameter_types.begin(), parameter_types.end()}};
  if (const auto* fetch = prepared.As<sql::Fetch>()) {
    const auto cursor = portals_.Find(fetch->cursor);
    if (cursor && cursor->rows && !fetch->move) description.columns = cursor->rows->columns();
  } else if (prepared.statement && !prepared.As<sql::CloseCursor>() && !prepared.As<sql::Deallocate>()) {
    if (sql::QueryOf(*prepared.statement)) interrupt_.BeginWork();
    description = session_.Describe(*prepared.statement, parameter_types);
    if (prepared.As<sql::DeclareCursor>()) description.columns.reset();
  }
  return description;
}

void StatementRunner::Start(Portal& portal, bool last) {
  const Prepared& prepared = *portal.prepared;
  if (!IsWaitingQuery(portal)) portal.savepoint = session_.savepoint();
  portal.started = portal.prepared->has_run = true;
  if (portal.early_error) {
    portal.Fail();
    throw Error(*portal.early_error);
  }
  if (!prepared.statement) return;
  BeginStatement(*prepared.statement);
  if (prepared.As<sql::Fetch>() || prepared.As<sql::CloseCursor>() || prepared.As<sql::Deallocate>())
    own_statement_ = session_.RecordOwn(*prepared.statement);
  if (const auto* fetch = prepared.As<sql::Fetch>()) {
    Fetch(portal, *fetch);
  } else if (const auto* close = prepared.As<sql::CloseCursor>()) {
    RefuseInFailedTransaction();
    RemoveOneOrAll(portals_, close->name);
    portal.tag = close->name ? "CLOSE CURSOR" : "CLOSE CURSOR ALL";
  } else if (const auto* deallocate = prepared.As<sql::Deallocate>()) {
    RefuseInFailedTransaction();
    RemoveOneOrAll(statements_, deallocate->name);
    portal.tag = deallocate->name ? "DEALLOCATE" : "DEALLOCATE ALL";
  } else if (const auto* declare = prepared.As<sql::DeclareCursor>()) {
    Declare(portal, *declare, last);
  } else if (prepared.As<sql::DiscardAll>()) {
    Discard(portal, last);
  } else {
    RunInSession(portal, last);
  }
  portal.rows ? CheckPromises(portal) : EndPart();
}

void StatementRunner::BeginPart(Portal& portal) {
  if (portal.changed_setting) {
    throw Error(
        sqlstate::kNotSupported,
        "this cursor's rows depend on {}, which has changed since it was opened; set that first, or open it again",
        sql::WithCapitals(*portal.changed_setting));
  }
  portal.rows->BeginPart();
}

void StatementRunner::Sync(std::string* unsent_tag) {
  const bool commits = session_.status() == TransactionStatus::kIdle;
  if (commits) portals_.RemoveIf([](const Portal& portal) { return !portal.with_hold; });
  unsynced_ = false;
  if (SyncIsWork()) interrupt_.BeginWork();
  session_.Sync(unsent_tag);
  if (commits) NoteCommit();
}

void StatementRunner::NoteCommit() {
  portals_.ForEach([](Portal& portal) { portal.committed = portal.with_hold; });
}

void StatementRunner::Fail(const Error& error, const pgtypes::Rows* being_sent) {
  if (const auto failed = std::move(own_statement_)) failed->Fail(error);
  // A rollback to the last savepoint brings those from before it back into use, unless they may have lost rows.
  const uint64_t savepoint = session_.status() == TransactionStatus::kIdle ? 0 : session_.savepoint();
  portals_.RemoveIf([&](const Portal& portal) {
    return !(portal.rows || portal.failed || IsWaitingQuery(portal)) ||
           !(portal.committed || portal.savepoint < savepoint);
  });
  portals_.ForEach([&](Portal& portal) {
    if (being_sent && portal.rows.get() == being_sent) portal.Fail();
  });
  session_.Fail(error);
}

void StatementRunner::RefuseInFailedTransaction() const {
  if (session_.status() != TransactionStatus::kFailed) return;
  throw Error(sqlstate::kFailedTransaction,
              "current transaction is aborted, commands ignored until end of transaction block");
}

void StatementRunner::RefuseInFailedTransaction(const Prepared& prepared) const {
  if (prepared.statement && !sql::CommitsOrRollsBack(*prepared.statement)) RefuseInFailedTransaction();
}

void StatementRunner::Fetch(Portal& portal, const sql::Fetch& fetch) {
  RefuseInFailedTransaction();
  const auto cursor = portals_.Get(fetch.cursor);
  cursor->RefuseIfFailed(fetch.cursor);
  if (!cursor->rows) throw Error(sqlstate::kUndefinedCursor, "cursor \"{}\" has no rows to fetch", fetch.cursor);
  if (fetch.count == 0 && !fetch.move) throw Error(sqlstate::kNotSupported, "a cursor cannot fetch a row again");
  BeginPart(*cursor);
  portal.rows_allowed = fetch.count.value_or(kAllRows);
  if (!fetch.move) {
    portal.tag = "FETCH";
    portal.rows = cursor->rows;
    if (portal.formats.empty()) portal.formats = cursor->formats;
    return;
  }
  // Every value has a text, but not a binary format.
  const std::vector formats(cursor->rows->columns().size(), pgtypes::Format::kText);
  uint64_t moved = 0;
  absl::Cleanup lose_place = [&] { cursor->Fail(); };
  for (std::string skipped; moved < portal.rows_allowed; skipped.clear()) {
    interrupt_.BeginWork();
    const size_t count = cursor->rows->Encode(portal.rows_allowed - moved, formats, skipped);
    if (count == 0) break;
    moved += count;
  }
  std::move(lose_place).Cancel();
  portal.tag = fmt::format("MOVE {}", moved);
}

void StatementRunner::Declare(Portal& portal, const sql::DeclareCursor& declare, bool last) {
  const bool with_hold = sql::IsWithHold(*portal.prepared->statement);
  const auto cursor = std::make_shared<Portal>(Portal{
      .prepared = portal.prepared,
      .parameters = portal.parameters,
      .formats = {declare.binary ? pgtypes::Format::kBinary : pgtypes::Format::kText},
      .started = true,
      .with_hold = with_hold,
      .savepoint = portal.savepoint,
      .tag = "SELECT",
  });
  try {
    if (last && session_.status() == TransactionStatus::kIdle && !with_hold)
      throw Error(sqlstate::kNoTransaction, "DECLARE CURSOR can only be used in transaction blocks");
    AddPortal(declare.name, cursor);
  } catch (const Error& reason) {
    session_.NoteRefusal(portal.prepared->statement->text, reason);
    throw;
  }
  RunInSession(portal, last);
  cursor->rows = std::move(portal.rows);
  cursor->followed = std::move(portal.followed);
  portal.tag = "DECLARE CURSOR";
}

void StatementRunner::Discard(Portal& portal, bool last) {
  portals_.Clear(&portal);
  RunInSession(portal, last);
  statements_.Clear();
}

// A portal reads what its Bind saw, so it must be planned before anything that could change that.
void StatementRunner::StartBoundQueries(bool for_control) {
  std::vector<Portal*> waiting;
  portals_.ForEach([&](Portal& portal) {
    if (IsWaitingQuery(portal) && !portal.early_error) waiting.push_back(&portal);
  });
  for (Portal* portal : waiting) {
    try {
      if (!for_control) interrupt_.BeginWork();
      unsynced_ = portal->started = true;
      Outcome outcome = session_.Plan(*portal->prepared->statement, portal->parameters);
      portal->tag = std::move(outcome.tag);
      portal->rows = std::move(outcome.rows);
      portal->followed = std::move(outcome.followed);
      if (portal->rows) CheckPromises(*portal);
    } catch (const Error& error) {
      // The client's statement is what was canceled, or took too long.
      if (!for_control && error.code().starts_with("57")) throw;
      portal->rows.reset();
      portal->started = false;
      portal->early_error = error;
    }
  }
}

void StatementRunner::RunInSession(Portal& portal, bool last) {
  const Prepared& prepared = *portal.prepared;
  const bool commits_implicitly = last && session_.status() == TransactionStatus::kIdle && !prepared.As<sql::Begin>();
  const bool commits = prepared.As<sql::Commit>() && session_.status() != TransactionStatus::kFailed;
  const bool rolls_back = prepared.As<sql::Rollback>() || (prepared.As<sql::Commit>() && !commits);
  if (commits_implicitly || commits || rolls_back) {
    portals_.RemoveIf(
        [&](const Portal& other) { return &other != &portal && !(rolls_back ? other.committed : other.with_hold); });
  }

  const auto* savepoint = prepared.As<sql::Savepoint>();
  const bool rolls_back_part = savepoint && savepoint->verb == sql::Savepoint::Verb::kRollBackTo;
  const auto* set = prepared.As<sql::Set>();
  const bool changes_no_answer =
      prepared.As<sql::Query>() || prepared.As<sql::Show>() || savepoint || (set && set->name == "statement_timeout");
  // In a failed transaction it is refused, or ends the portals too.
  if (!changes_no_answer && session_.status() != TransactionStatus::kFailed)
    StartBoundQueries(IsControl(*prepared.statement, session_));

  const bool changes_settings = set || rolls_back_part;
  if (changes_settings) {
    portals_.ForEach([&](Portal& other) {
      if (IsBeingComputed(other) && !other.first_settings) other.first_settings = session_.CopySettings();
    });
  }

  std::optional<CopyIn> copy;
  if (const auto* statement = prepared.As<sql::CopyIn>()) copy.emplace(*statement, session_, channel_, interrupt_);
  unsynced_ = true;
  Outcome outcome =
      session_.Execute(*prepared.statement, portal.parameters, [&copy] { return copy.value().Next(); }, last);
  if (copy) copy->SkipRest();
  if (commits) NoteCommit();
  if (changes_settings) {
    portals_.ForEach([&](Portal& other) {
      if (IsBeingComputed(other) && other.first_settings)
        other.changed_setting = other.followed.FindChanged(*other.first_settings, session_.CopySettings());
    });
  }
  for (const std::string& notice : outcome.notices) channel_.out.NoticeResponse(notice);
  if (rolls_back_part) {
    // Those opened since may be reading rows that have just been taken back.
    portals_.RemoveIf([&](const Portal& other) {
      return (other.rows || other.failed || IsWaitingQuery(other)) && other.savepoint >= session_.savepoint();
    });
  }
  // Parquet comes as such messages already.
  if (const auto* out = prepared.As<sql::CopyOut>();
      out && outcome.rows && out->format.kind != pgtypes::CopyFormat::Kind::kParquet) {
    const ClientEncoding encoding = out->format.encoding.empty() ? channel_.out.encoding() : ClientEncoding();
    pgtypes::CopyFormat format = out->format;
    format.null = encoding.Encode(format.null);
    outcome.rows = AsCopyData(encoding.Encoded(std::move(outcome.rows)), format);
  }
  portal.tag = std::move(outcome.tag);
  portal.rows = std::move(outcome.rows);
  portal.followed = std::move(outcome.followed);
}

}  // namespace varve::pgwire
