#include "coordinator/session/write_runner.h"

#include <ranges>

#include "coordinator/compaction/optimize.h"
#include "coordinator/erase/vacuum.h"
#include "coordinator/services/warehouse_exchange.h"
#include "coordinator/session/recorded_text.h"
#include "coordinator/session/statement_kinds.h"
#include "coordinator/system/query_tables.h"
#include "coordinator/upkeep/upkeep.h"
#include "coordinator/write/early_load.h"
#include "coordinator/write/read_check.h"
#include "coordinator/write/writes.h"

namespace varve::coordinator {
namespace {

using Verdict = RequestGuard::Verdict;

// A statement that is its own transaction starts over after a conflict, this many times at most.
constexpr int kMostRestarts = 8;
// One that changes rows only catches up on what is new, so it can afford more.
constexpr int kMostCatchUps = 100;
// After so many lost tries it has other commits to its table wait.
constexpr int kRestartsBeforeHold = 2;
// One that catches up spares them that for as long as its tries are cheap: so many, in so much time after the first.
constexpr int kCatchUpsBeforeHold = 20;
constexpr Duration kCatchingUpBeforeHold = 10s;
// A transaction has them wait once it has cleared its reads so many times in vain.
constexpr int kLooksBeforeHold = 5;
// They wait this long for a try, and a multiple of what the last one took.
constexpr Duration kLeastHold = 10s;
constexpr int kHoldFactor = 4;

bool LostARace(const Error& error) {
  using namespace sqlstate;
  return std::ranges::contains(std::array{kWriteConflict, kDuplicateTable, kUndefinedTable, kDuplicateSchema},
                               error.code());
}

// Returns the number of rows. If `may_start_over`, it returns nothing for a COPY whose own version has expired, as
// after a pause that outlasted the lease. A repeated ONLY_NEW load must not seem to have failed for that.
std::optional<uint64_t> Stage(StatementWriter writer, const sql::Statement& statement, RequestGuard& guard,
                              bool may_start_over) try {
  uint64_t rows = 0;
  std::visit(
      [&]<typename Body>(const Body& body) {
        if constexpr (WritingStatement<Body>) rows = writer.Stage(body);
      },
      statement.body);
  return rows;
} catch (...) {
  const Error error = CurrentError();
  if (may_start_over && std::holds_alternative<sql::CopyIn>(statement.body) &&
      error.code() == sqlstate::kVersionExpired)
    return std::nullopt;
  guard.NoteFailure(error);
  throw;
}

}  // namespace

std::string WriteRunner::Write(const Call& call) {
  RefuseIfReadOnly();
  call.run->ticket().MarkAsWrite();
  state_.transaction().writes().copy_fields.reset();
  std::shared_ptr<CopySpool> spool;
  if (const auto* copy = std::get_if<sql::CopyIn>(&call.statement.body)) {
    spool = std::make_shared<CopySpool>(*copy, state_.settings().all(), services_.spool_folders);
    Receive(*copy, call, *spool);
  }
  return Write(call, spool, nullptr);
}

std::string WriteRunner::Write(const Call& sent, const std::shared_ptr<CopySpool>& spool,
                               const std::string* reported_tag) {
  SessionTransaction& transaction = state_.transaction();
  const bool begins = transaction.is_implicit() && !transaction.work();
  const bool commits = transaction.is_implicit() && sent.last;
  const bool alone = begins && commits;
  const meta::PinScope scope = alone ? meta::PinScope::kTablesRead : meta::PinScope::kAllTables;
  Transaction& work = state_.OpenWork(*sent.run, scope);
  transaction.writes().has_begun = true;
  work.set_statement(TextOfCommit(sent.statement, state_.settings()));
  work.set_search_path(state_.SearchPath());
  const std::optional<sql::Statement> temporary = MadeTemporaryByPath(sent.statement, work);
  const Call call{temporary ? *temporary : sent.statement, sent.parameters, sent.copy, sent.last, sent.run};
  if (CreatesTemporaryTable(call.statement)) {
    state_.NameTemporarySchema();
    work.set_search_path(state_.SearchPath());
  }
  if (!alone) transaction.StartClock();
  Verdict verdict = Admit(call, work, spool.get());

  const Cancellation& cancel = *call.run->cancel();
  const WriteTools tools{services_, call.parameters, [&] { return state_.Context(call.run); },
                         state_.settings().warehouse(), notices_};
  const std::function<void()> rebase = [&] { work.Rebase(state_.Pin(*call.run, scope)); };
  const auto start_over = [&] {
    rebase();
    verdict = state_.guard().AdmitAgain(state_.FindFirstCommit(work.committed()));
  };
  RowChange change(tools, alone ? rebase : nullptr);
  const int most_restarts = std::holds_alternative<sql::Change>(call.statement.body) ? kMostCatchUps : kMostRestarts;
  Duration catching_up{};
  for (int restarts = 0;; ++restarts) {
    const Instant began = Now();
    notices_.clear();
    if (verdict == Verdict::kRun) RefuseIfColumnsChanged(call.statement, work);
    const std::optional<uint64_t> rows = verdict == Verdict::kRun
                                             ? Stage({work, tools, change, spool.get(), cancel}, call.statement,
                                                     state_.guard(), alone && restarts < most_restarts)
                                             : 0;
    if (!rows) {
      start_over();
      continue;
    }
    std::string tag = WriteTag(call.statement, *rows);
    if (verdict == Verdict::kRun && reported_tag && tag != *reported_tag) {
      throw Error(sqlstate::kWriteConflict,
                  "after another commit the statement gives {}, not the {} that was reported; nothing was committed",
                  tag, *reported_tag);
    }
    if (!commits) {
      if (begins)
        transaction.writes().lone = {call.statement, std::ranges::to<std::vector>(call.parameters), tag, spool};
      return tag;
    }
    try {
      Commit(call.run, /*catches_up=*/alone);
      return tag;
    } catch (const Error& error) {
      if (!alone || !LostARace(error) || restarts == most_restarts) throw;
    }
    const auto last_try = std::chrono::duration_cast<Duration>(Now() - began);
    if (restarts > 0) catching_up += last_try;
    const bool is_cheap = !change.starts_over() && catching_up < kCatchingUpBeforeHold;
    if (restarts + 1 >= (is_cheap ? kCatchUpsBeforeHold : kRestartsBeforeHold)) HoldTables(work, last_try, cancel);
    start_over();
  }
}

void WriteRunner::Receive(const sql::CopyIn& copy, const Call& call, CopySpool& spool) {
  const auto receive = [&] {
    std::optional<std::string> data;
    call.run->AwaitClient([&] { data = (*call.copy)(); });
    return data;
  };
  spool.Fill(receive, copy.location ? LocationsOfUser(*call.run) : CopyLocations(), *call.run->cancel(),
             EarlyLoad(services_, copy.table, state_.SearchPath(), *call.run->cancel()));
}

CopyLocations WriteRunner::LocationsOfUser(QueryRun& run) {
  if (state_.user().id == 0) return services_.copy_locations;
  const auto newest = services_.meta.Pin(run.id(), meta::PinScope::kTablesRead, *run.cancel());
  return services_.copy_locations.For({newest->users(), state_.user()});
}

// The data was made for the columns of the time when it was asked for, so starting over would not help.
void WriteRunner::RefuseIfColumnsChanged(const sql::Statement& statement, const Transaction& work) const {
  const auto& fields = state_.transaction().writes().copy_fields;
  if (!fields) return;
  const auto& copy = std::get<sql::CopyIn>(statement.body);
  if (const auto table = work.Find(copy.table); table && FieldsOf(copy, table->definition()) != *fields) {
    throw Error(sqlstate::kWriteConflict, "the columns of \"{}\" changed while the data was sent; nothing was loaded",
                copy.table.name);
  }
}

Verdict WriteRunner::Admit(const Call& call, const Transaction& work, const CopySpool* spool) {
  auto first = state_.FindFirstCommit(work.committed());
  Request::Write write{call.statement, call.parameters, state_.settings().all()};
  if (spool) write.files = spool->digest();
  if (spool && first && Request::IsOfEarlierRelease(*first)) {
    write.files_by_content = spool->DigestOfContent(*call.run->cancel());
  }
  return state_.guard().AdmitWrite(write, TargetsTemporary(call.statement, work), std::move(first));
}

void WriteRunner::HoldTables(const Transaction& work, Duration last_try, const Cancellation& cancel) {
  const std::set<catalog::TableId> tables = work.TablesChanged();
  auto& holds = state_.transaction().writes().holds;
  // All writers take their holds in one order, so none waits for another that waits for her.
  if (!std::ranges::includes(holds | std::views::keys, tables)) holds.clear();
  for (const catalog::TableId table : tables)
    holds.try_emplace(table, services_.table_holds, table)
        .first->second.BeginTry(kLeastHold + kHoldFactor * last_try, cancel);
}

void WriteRunner::Commit(const std::shared_ptr<QueryRun>& run, bool catches_up) {
  RequestGuard& guard = state_.guard();
  if (guard.BeginCommit())
    state_.NoteVersion(guard.is_repeat() ? guard.CommitRepeat() : SendCommit(run, catches_up), *run);
  state_.EndTransaction(/*committed=*/true);
}

catalog::Version WriteRunner::SendCommit(const std::shared_ptr<QueryRun>& run, bool catches_up) {
  Transaction& work = *state_.work();
  RequestGuard& guard = state_.guard();
  const Cancellation& cancel = *run->cancel();
  work.SetLastSavepoint({});  // None is rolled back to any more.
  StageHeldRows(work, services_.loader, cancel);
  StageCommitActions(work);
  std::shared_ptr<void> turn;
  // Other commits must not wait for a summary's step.
  if (state_.transaction().writes().holds.empty()) {
    turn = services_.upkeep.preparer().Prepare(work, run->deadline(), cancel);
    services_.table_holds.AwaitHolders(work.TablesChanged(), cancel);
  }
  const auto receipt = guard.Receipt(work.temporary_changes(), state_.transaction().began_at());
  meta::Committed committed;
  try {
    committed = catches_up ? work.Commit(state_.user().name, receipt, cancel) : CommitPastOtherRows(receipt, run);
  } catch (const Error& error) {
    if (error.code() == sqlstate::kOutcomeUnknown) guard.NoteUnknownOutcome();
    if (error.code() == sqlstate::kInvalidParameter) guard.NoteOvertaken();
    throw;
  }
  guard.NoteCommitted(committed);
  if (!committed.repeated) {
    state_.NoteTemporarySchemaCommitted();
    MergeAgain(run);
  }
  return committed.version;
}

// Each look covers only the commits since the last, so it is soon shorter than the gap between two loads.
meta::Committed WriteRunner::CommitPastOtherRows(const Transaction::Receipt& receipt,
                                                 const std::shared_ptr<QueryRun>& run) {
  Transaction& work = *state_.work();
  const Cancellation& cancel = *run->cancel();
  std::shared_ptr<catalog::Snapshot> checked;  // Its pin lets the catalog tell what came after that version.
  for (int looks = 0;; ++looks) {
    try {
      return work.Commit(state_.user().name, receipt, cancel);
    } catch (const Error& error) {
      if (error.code() != sqlstate::kWriteConflict || work.sent_reads().empty() || looks == kMostCatchUps) throw;
      if (looks >= kLooksBeforeHold) HoldTables(work, /*last_try=*/0s, cancel);
      sql::StatementContext context = state_.Context(run);
      context.snapshot = state_.Pin(*run, meta::PinScope::kAllTables);
      context.exchange = WarehouseExchange(services_, context.snapshot, state_.settings(), run);
      if (!ClearReadsByRows(services_, work, context)) throw;
      checked = context.snapshot;
    }
  }
}

// A write whose Sync came late is a single statement all the same, and catches up like one.
void WriteRunner::CommitAtSync(const std::shared_ptr<QueryRun>& run, std::string* unsent_tag) {
  const auto lone = std::exchange(state_.transaction().writes().lone, std::nullopt);
  try {
    Commit(run);
  } catch (const Error& error) {
    if (!lone || !LostARace(error)) throw;
    state_.transaction().Close();
    state_.guard().StartOver();
    run->ticket().MarkAsWrite();
    std::string tag =
        Write({lone->statement, lone->parameters, nullptr, true, run}, lone->files, unsent_tag ? nullptr : &lone->tag);
    if (unsent_tag) *unsent_tag = std::move(tag);
  }
}

void WriteRunner::Optimize(const sql::Optimize& optimize, const Call& call) {
  RefuseIfReadOnly();
  RefuseInsideTransaction("OPTIMIZE");
  SessionTransaction& transaction = state_.transaction();
  const bool follows_reads = transaction.work() != nullptr;  // The rest of the message shares their snapshot.
  Transaction& lookup = state_.OpenWork(*call.run, meta::PinScope::kTablesRead);
  lookup.set_search_path(state_.SearchPath());
  const catalog::TableDefinition table = lookup.Require(optimize.table);
  lookup.rights().Require(catalog::pb::WRITE, table);
  RequireWarehouse(*lookup.base(), state_.settings().warehouse());
  // A snapshot would keep all the table's old files until the last is replaced.
  const auto exchange = WarehouseExchange(services_, nullptr, state_.settings(), call.run);
  if (follows_reads) {
    transaction.writes().optimized[table.id] = table.name;
  } else {
    transaction.Close();
  }
  const auto listed = services_.optimized_tables.Add(table.id);
  state_.NoteVersion(Merge(table.name, *exchange, *call.run), *call.run);
  services_.upkeep.Complete(table.name, state_.settings().warehouse(), *call.run->cancel());
}

std::vector<std::vector<std::string>> WriteRunner::Vacuum(const sql::Vacuum& vacuum, const Call& call) {
  RefuseIfReadOnly();
  RefuseInsideTransaction("VACUUM");
  // The statements of one message share a snapshot, whose pin would keep all that this is to expire.
  if (state_.work()) throw Error(sqlstate::kActiveTransaction, "VACUUM cannot follow a query in one message");
  Transaction& lookup = state_.OpenWork(*call.run, meta::PinScope::kTablesRead);
  lookup.set_search_path(state_.SearchPath());
  const std::vector<catalog::TableName> candidates = lookup.Candidates(vacuum.table);
  RequireWarehouse(*lookup.base(), state_.settings().warehouse());
  state_.transaction().Close();
  const auto exchange = WarehouseExchange(services_, nullptr, state_.settings(), call.run);
  const VacuumTools tools{services_, state_.user(), state_.settings().warehouse(), *exchange, *call.run};
  auto [report, version] = RunVacuum(tools, vacuum, candidates);
  state_.NoteVersion(version, *call.run);
  return std::move(report);
}

uint64_t WriteRunner::DeleteHistory(const sql::DeleteHistory& removal, const Call& call) {
  RefuseIfReadOnly();
  RefuseInsideTransaction("DELETE FROM sys.query_history");
  sql::StatementContext context = state_.Context(call.run);
  catalog::Rights(context.snapshot->users(), state_.user()).RequireAdmin("delete from the query history");
  if (services_.archive.is_on())
    services_.archive.SweepAfter(services_.cluster.SaveQueryHistory(ClusterView::IfStoreIsFull::kFail));
  const auto statements = services_.engine.Execute(removal.statements, call.parameters, std::move(context));
  return DeleteFromArchive(services_.archive, services_.cluster, *statements);
}

catalog::Version WriteRunner::Merge(const catalog::TableName& table, sql::Exchange& exchange, QueryRun& run) {
  return coordinator::Optimize(services_, {table, state_.settings().warehouse(), state_.user().name, run.id()},
                               exchange, *run.cancel());
}

// A write wins over the merges that followed its snapshot, and so undoes those of its own message's OPTIMIZE too.
void WriteRunner::MergeAgain(const std::shared_ptr<QueryRun>& run) try {
  for (const auto& [id, name] : state_.transaction().writes().optimized) {
    const auto table = state_.work()->Find(name);
    if (table && table->definition().id == id && state_.work()->TablesChanged().contains(id)) {
      Merge(name, *state_.Context(run).exchange, *run);
    }
  }
} catch (const Error& error) {
  // An error would tell the client that nothing was committed.
  notices_.push_back(fmt::format("the writes are committed, but OPTIMIZE must be sent again: {}", error.what()));
}

void WriteRunner::RefuseInsideTransaction(std::string_view statement) const {
  if (state_.transaction().is_implicit() && !state_.guard().has_written()) return;
  throw Error(sqlstate::kActiveTransaction, "{} cannot run inside a transaction", statement);
}

void WriteRunner::RefuseIfReadOnly() const {
  const Settings& settings = state_.settings();
  if (settings.as_of()) throw Error(sqlstate::kReadOnly, "cannot write while as_of is set; RESET as_of first");
  if (settings.read_only()) throw Error(sqlstate::kReadOnly, "cannot write in a read-only transaction");
  settings.CheckModes();
}

}  // namespace varve::coordinator
