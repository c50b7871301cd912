#include "coordinator/session/session.h"

#include <absl/cleanup/cleanup.h>

#include <ranges>

#include "base/units.h"
#include "coordinator/erase/report.h"
#include "coordinator/session/recorded_text.h"
#include "coordinator/session/statement_kinds.h"
#include "coordinator/settings/option_values.h"
#include "coordinator/upkeep/upkeep.h"
#include "coordinator/write/export.h"
#include "coordinator/write/rows_read.h"
#include "coordinator/write/writes.h"
#include "pgtypes/oids.h"
#include "pgtypes/text_rows.h"
#include "pgwire/control.h"
#include "sql/parse/clauses.h"
#include "sql/reuse/wait_for_equal.h"
#include "sql/setting_names.h"

namespace varve::coordinator {
namespace {

using pgwire::Outcome;
using pgwire::TransactionStatus;

constexpr const char* kPlanColumn = "QUERY PLAN";

std::vector<std::string> ColumnsOf(const sql::Show& show, sql::Dialect dialect) {
  if (show.name == "all") return {"name", "setting"};
  return {dialect == sql::Dialect::kPostgres ? sql::WithCapitals(show.name) : show.name};
}

bool DeclaresAll(const sql::Statement& statement, std::span<const pgtypes::TypeOid> types) {
  return types.size() >= sql::CountParameters(statement) && !std::ranges::contains(types, 0U);
}

// Whether it could be that the statement was written for the tables of another version.
bool MissesItsTables(const Error& error) {
  const std::string& code = error.code();
  return (code.starts_with("42") && code != sqlstate::kNotAllowed) || code == sqlstate::kUndefinedSchema ||
         code == sqlstate::kVersionExpired;
}

// Drivers roll back before they raise an error, and would raise a lost connection in its place. So a session that must
// end after kAlreadyCommitted does so at its first statement that is no part of a rollback.
void RefuseIfFailed(TransactionStatus status, const RequestGuard& guard, const sql::Statement& statement) {
  if (guard.must_disconnect() && !std::holds_alternative<sql::Rollback>(statement.body) &&
      !std::holds_alternative<sql::Savepoint>(statement.body)) {
    throw Error(sqlstate::kConnectionFailure,
                "the connection is closed, since a repeat left its temporary tables in doubt");
  }
  if (status != TransactionStatus::kFailed || CommitsOrRollsBack(statement)) return;
  throw Error(sqlstate::kFailedTransaction,
              "current transaction is aborted, commands ignored until end of transaction block");
}

// A read under row policies conflicts if a time in it names a version after its pin. The next pin has that version.
auto Repinning(SessionState& state, const auto& read) {
  constexpr int kMostTries = 3;  // For now(), the second try has another time than the first.
  for (int tries = 1;; ++tries) {
    try {
      return read();
    } catch (const Error& error) {
      if (error.code() != sqlstate::kWriteConflict || state.work() || tries == kMostTries) throw;
    }
    state.transaction().StartClock();
  }
}

class RecordedStatement : public pgwire::OwnStatement {
 public:
  explicit RecordedStatement(std::shared_ptr<QueryRun> run) : run_(std::move(run)) {}
  ~RecordedStatement() override { run_->End(); }

  void Fail(const Error& error) override { run_->End(error.code()); }

 private:
  const std::shared_ptr<QueryRun> run_;
};

}  // namespace

pgtypes::Description Session::Describe(const sql::Statement& statement,
                                       std::span<const pgtypes::TypeOid> parameter_types) {
  RefuseIfFailed(status(), state_.guard(), statement);
  pgtypes::Description description{.parameters = {parameter_types.begin(), parameter_types.end()}};
  if (const sql::Query* query = QueryOf(statement)) {
    const auto run = services_.queries.BeginUnlisted(settings().warehouse());
    // The version that a description was made at is nobody's result.
    const auto unreported = state_.unreported_version();
    Complete(run, [&] {
      description = Repinning(state_, [&] { return DescribeQuery(statement, *query, parameter_types, run); });
    });
    state_.unreported_version() = unreported;
  }
  if (!std::holds_alternative<sql::Query>(statement.body)) description.columns.reset();
  if (std::holds_alternative<sql::Explain>(statement.body)) description.columns = pgtypes::TextColumns({kPlanColumn});
  if (std::holds_alternative<sql::Vacuum>(statement.body)) description.columns = pgtypes::TextColumns(ReportColumns());
  if (const auto* show = std::get_if<sql::Show>(&statement.body))
    description.columns = pgtypes::TextColumns(ColumnsOf(*show, dialect()));
  return description;
}

pgtypes::Description Session::DescribeQuery(const sql::Statement& statement, const sql::Query& query,
                                            std::span<const pgtypes::TypeOid> declared,
                                            const std::shared_ptr<QueryRun>& run) {
  state_.CatchUpBefore(statement, *run);
  sql::StatementContext context = state_.Context(run);
  const auto first = state_.FindFirstCommit(*context.snapshot);
  RequestGuard& guard = state_.guard();
  const bool is_write = Writes(statement);
  const Request::Write write{statement, {}, settings().all()};
  is_write ? guard.AdmitDescription(write, first) : guard.NoteQueryDescribed();
  if (auto types = first ? guard.FirstTypesOf(write, *first) : std::nullopt) {
    for (auto [type, given] : std::views::zip(*types, declared)) type = pgtypes::oid::IsOpen(given) ? type : given;
    return {.parameters = *std::move(types)};
  }
  try {
    return services_.engine.Describe(query, declared, std::move(context));
  } catch (const Error& error) {
    if (is_write && !first) guard.NoteUndescribed(write, error);
    if (!MissesItsTables(error)) throw;
    // A repeat's write is only compared with the first, and so needs its tables for nothing but parameters' types.
    if (first && is_write && DeclaresAll(statement, declared))
      return {.parameters = {declared.begin(), declared.end()}};
    guard.RefuseUndescribed(is_write, first);
    throw;
  }
}

pgwire::Check Session::CheckStatement(const sql::Statement& statement,
                                      std::span<const pgtypes::TypeOid> parameter_types) {
  const sql::Query* query = QueryOf(statement);
  // A repeat may lack the tables of its first try, and must fail exactly where that did.
  if (!query || sql::FindsColumnsAsItRuns(*query) || !state_.guard().id_of_writes().empty()) return {};
  const auto run = services_.queries.BeginUnlisted(settings().warehouse());
  const auto unreported = state_.unreported_version();
  const absl::Cleanup report_none = [&] { state_.unreported_version() = unreported; };
  pgwire::Check check;
  Complete(run, [&] {
    sql::StatementContext context = state_.Context(run);
    try {
      check.columns = services_.engine.Describe(*query, parameter_types, std::move(context)).columns;
      if (!std::holds_alternative<sql::Query>(statement.body)) check.columns.reset();
    } catch (const Error& error) {
      // Any other error comes again when the statement runs.
      if (pgwire::MayBeFaultOfText(error)) check.fault = error;
      run->cancel()->ThrowIfCanceled();
    }
  });
  return check;
}

Outcome Session::Execute(const sql::Statement& statement, std::span<const pgtypes::Parameter> parameters,
                         const pgwire::CopySource& copy, bool last) {
  return Execute({statement, parameters, &copy, last});
}

Outcome Session::Plan(const sql::Statement& query, std::span<const pgtypes::Parameter> parameters) {
  return Execute({.statement = query, .parameters = parameters, .runs_later = true});
}

Outcome Session::Execute(Call call) {
  const sql::Statement& statement = call.statement;
  try {
    RefuseIfFailed(status(), state_.guard(), statement);
  } catch (const Error& reason) {
    NewRun(TextWithoutSecret(statement, settings()).value_or(statement.text))->End(reason.code());
    throw;
  }
  notices_.clear();
  transaction().writes().lone.reset();
  if (!Writes(statement)) return ExecuteWithinLimits(std::move(call));
  state_.guard().NoteWriteSent({statement, call.parameters, settings().all()});
  try {
    return ExecuteWithinLimits(std::move(call));
  } catch (...) {
    if (savepoint() != 0) state_.guard().NoteEarlyFailure({statement, {}, settings().all()}, CurrentError());
    throw;
  }
}

Outcome Session::ExecuteWithinLimits(Call call) {
  const sql::Statement& statement = call.statement;
  const std::optional<std::string> hidden = TextWithoutSecret(statement, settings());
  call.run = NewRun(hidden ? *hidden : statement.text);
  TimeBudget budget{.is_exempt = true};
  if (!pgwire::IsControl(statement, *this)) {
    call.run->NoteWaitForThread(wait_for_thread_);
    budget = BudgetAfter(std::exchange(wait_for_thread_, 0s));
  }
  // The block ends also if the commit fails.
  if (std::holds_alternative<sql::Commit>(statement.body) && status() == TransactionStatus::kOpen) EndBlock();
  const absl::Cleanup give_back_pass = [this] { pass_ = {}; };
  Outcome outcome;
  WorkFor(call.run, current_run_, budget, [&] {
    const uint64_t most = AsCount(settings().Show(catalog::kMaxStatementsSetting)).value_or(0);
    const sql::Query* query = QueryOf(statement);
    // A user at the limit can still roll back, look and cancel.
    if (most > 0 && (Writes(statement) || query))
      services_.queries.CountAgainst(most, *call.run, !Writes(statement) && !query->may_scan);
    state_.CatchUpBefore(statement, *call.run);
    outcome = savepoint() == 0 ? Dispatch(call) : DispatchUnderSavepoint(call);
  });
  outcome.notices = std::exchange(notices_, {});
  if (outcome.rows) {
    outcome.rows = TrackRows(std::move(outcome.rows), call.run, current_run_, budget,
                             [this] { return settings().statement_timeout(); });
  } else {
    call.run->End();
  }
  return outcome;
}

Outcome Session::Dispatch(const Call& call) {
  const auto run = [&]<typename Body>(const Body& body) -> Outcome {
    if constexpr (WritingStatement<Body>) {
      return {writes_.Write(call)};
    } else if constexpr (requires { this->Run(body, call); }) {
      state_.guard().NoteStatementThatIsNoWrite();
      if (!QueryOf(call.statement)) return Run(body, call);
      return Repinning(state_, [&] { return Run(body, call); });
    } else {
      throw Error(sqlstate::kInternal, "the protocol passed on a statement that is its own to handle");
    }
  };
  return std::visit(run, call.statement.body);
}

// An error can tell the client about rows, and after ROLLBACK TO it may act on that. One about names tells nothing.
Outcome Session::DispatchUnderSavepoint(const Call& call) {
  const auto seen = std::make_shared<std::set<catalog::TableId>>();
  try {
    state_.set_tables_seen(seen);
    const absl::Cleanup stop_seeing = [this] { state_.set_tables_seen(nullptr); };
    return Dispatch(call);
  } catch (...) {
    Transaction* work = state_.work();
    if (seen->empty() || !work || MissesItsTables(CurrentError())) throw;
    const std::vector tables(seen->begin(), seen->end());
    if (const sql::Query* query = QueryOf(call.statement); query && !Writes(call.statement)) {
      work->NoteReads(tables, RowsReadBy(services_.engine, *query, call.parameters, state_.Context(call.run)));
    } else {
      work->NoteReads(tables);
    }
    throw;
  }
}

Error Session::Explain(Error error) {
  try {
    if (error.code() != sqlstate::kMissingFile || !state_.work() || !state_.work()->HasLostFiles()) return error;
  } catch (const Error& unavailable) {
    return unavailable;
  }
  return {sqlstate::kWriteConflict,
          "the transaction's files were given up while its coordinator was cut off; nothing was committed, so run it "
          "again"};
}

bool Session::TakeSnapshot() {
  if (status() == TransactionStatus::kFailed || state_.work()) return true;
  const auto run = services_.queries.BeginUnlisted(settings().warehouse());
  Complete(run, [&] { state_.BeginReading(*run); });
  return state_.work() != nullptr;
}

std::unique_ptr<pgwire::OwnStatement> Session::RecordOwn(const sql::Statement& statement) {
  return std::make_unique<RecordedStatement>(NewRun(statement.text));
}

std::optional<Duration> Session::idle_limit() const {
  if (status() == TransactionStatus::kIdle) return std::nullopt;
  const Duration limit = ParseDuration(settings().Show("idle_in_transaction_session_timeout"));
  return limit > 0s ? std::optional(limit) : std::nullopt;
}

pgwire::Claim Session::ClaimFor(std::string_view text) {
  if (!transaction().is_implicit() || state_.work()) text = {};
  pgwire::Claim claim = services_.queries.ClaimFor(text, settings().warehouse(), state_.user().id,
                                                   settings().Show("result_reuse") != "off");
  claim.timeout = settings().statement_timeout();
  return claim;
}

void Session::NoteWaitForThread(Duration wait, pgwire::Pass pass) {
  wait_for_thread_ = wait;
  pass_ = std::move(pass);
}

void Session::NoteRefusal(std::string_view text, const Error& reason) {
  const auto run = NewRun(TextOfRefused(text, settings()));
  run->NoteWaitForThread(std::exchange(wait_for_thread_, 0s));
  run->End(reason.code());
}

size_t Session::CountColumns(const sql::CopyIn& copy) {
  const bool is_told = !copy.columns.empty() || copy.format.kind == pgtypes::CopyFormat::Kind::kBundle;
  if (is_told && !DependsOnColumns(copy)) return copy.columns.size();
  // The statement takes its snapshot only once the data has arrived.
  std::optional<Transaction> own;
  const auto run = services_.queries.BeginUnlisted(settings().warehouse());
  Transaction& lookup = state_.work()
                            ? *state_.work()
                            : own.emplace(services_.meta, state_.Pin(*run, meta::PinScope::kTablesRead), state_.user());
  lookup.set_search_path(state_.SearchPath());
  const auto table = lookup.Find(copy.table);
  run->End();
  if (table && DependsOnColumns(copy)) transaction().writes().copy_fields = FieldsOf(copy, table->definition());
  return table && !is_told ? table->definition().columns.size() : copy.columns.size();
}

void Session::Sync(std::string* unsent_tag) {
  if (transaction().is_implicit() && state_.guard().has_written()) {
    const auto run = NewRun("COMMIT");
    Complete(run, [&] { writes_.CommitAtSync(run, unsent_tag); });
  } else if (transaction().is_implicit()) {
    state_.EndTransaction(/*committed=*/true);
  } else if (status() == TransactionStatus::kOpen) {
    // A batch's items are whole transactions, with or without BEGIN.
    state_.guard().EndBatch();
  }
  current_run_.Set(nullptr);
}

void Session::Fail(const Error& error) {
  if (state_.guard().must_disconnect() && error.code() != kAlreadyCommitted) throw Error(error);
  // A client that kept its connection would not try another coordinator.
  if (error.code() == sqlstate::kUnavailable && services_.meta.IsCutOff()) throw Error(error);
  if (error.code() == sqlstate::kIoError && services_.sends_clients_away()) throw Error(error);
  const bool in_block = !transaction().is_implicit();
  if (!in_block || savepoint() == 0) state_.EndTransaction(/*committed=*/false);
  if (in_block) transaction().set_status(TransactionStatus::kFailed);
}

Outcome Session::Run(const sql::Query& query, const Call& call) {
  sql::SettingsWatch watch;
  auto rows = StartQuery(query, call);
  return {.tag = "SELECT", .rows = std::move(rows), .followed = watch.followed};
}

Outcome Session::Run(const sql::CopyOut& copy, const Call& call) {
  // A repeat would otherwise stop at the files of its first try.
  const bool is_to_store = sql::CopyDestination(call.statement).has_value();
  if (is_to_store) state_.guard().AdmitQuery(/*may_scan=*/true);
  const CopyLocations locations = is_to_store ? writes_.LocationsOfUser(*call.run) : CopyLocations();
  return Export(services_, locations, call.statement, [&] { return StartQuery(copy.query, call); }, notices_);
}

Outcome Session::Run(const sql::DeclareCursor& declare, const Call& call) {
  const bool is_held = sql::IsWithHold(call.statement);
  if (transaction().is_implicit() && !is_held)
    throw Error(sqlstate::kNoTransaction, "DECLARE CURSOR needs BEGIN first");
  sql::SettingsWatch watch;
  auto cursor = StartQuery(declare.query, call);
  // No version that it could pin has the transaction's own files, and they may go as soon as that ends.
  if (is_held && state_.work() && state_.work()->HasNewFilesIn(cursor->TablesRead())) cursor->Materialize();
  return {.tag = "DECLARE CURSOR", .rows = std::move(cursor), .followed = watch.followed};
}

Outcome Session::Run(const sql::Explain& explain, const Call& call) {
  std::vector<std::vector<std::string>> rows;
  for (std::string& line : services_.engine.Explain(explain, call.parameters, ContextOfQuery(call))) {
    rows.push_back({std::move(line)});
  }
  return {"EXPLAIN", pgtypes::TextRows({kPlanColumn}, std::move(rows))};
}

Outcome Session::Run(const sql::Set& set, const Call& call) {
  state_.Set(set, call);
  return {set.value ? "SET" : "RESET"};
}

Outcome Session::Run(const sql::SetTransaction& set, const Call& call) {
  state_.Set(set, call);
  return {"SET"};
}

Outcome Session::Run(const sql::Show& show, const Call& call) {
  std::vector<std::vector<std::string>> rows;
  if (show.name == "all") {
    for (const auto& [name, value] : settings().all()) rows.push_back({name, value});
  } else if (show.name == kVersionParameter) {
    state_.JoinTransaction(call);
    rows.push_back({std::to_string(state_.Snapshot(*call.run)->version())});
  } else {
    rows.push_back({show.name == kRequestIdSetting ? state_.guard().id() : settings().Show(show.name)});
  }
  return {"SHOW", pgtypes::TextRows(ColumnsOf(show, dialect()), std::move(rows))};
}

Outcome Session::Run(const sql::Begin& begin, const Call& call) {
  state_.guard().NoteBeginOrCommit();
  transaction().StartClock();
  state_.Set(sql::SetTransaction{begin.modes}, call);
  transaction().set_status(TransactionStatus::kOpen);
  return {"BEGIN"};
}

Outcome Session::Run(const sql::Commit&, const Call& call) {
  if (status() == TransactionStatus::kFailed) return Run(sql::Rollback(), call);
  writes_.Commit(call.run);
  state_.guard().NoteBeginOrCommit();
  return {"COMMIT"};
}

Outcome Session::Run(const sql::Rollback&, const Call&) {
  state_.EndTransaction(/*committed=*/false);
  return {"ROLLBACK"};
}

Outcome Session::Run(const sql::Savepoint& command, const Call&) {
  if (transaction().is_implicit()) throw Error(sqlstate::kNoTransaction, "a savepoint needs BEGIN first");
  switch (command.verb) {
    case sql::Savepoint::Verb::kMake:
      transaction().MakeSavepoint(command.name, ++savepoints_made_);
      return {"SAVEPOINT"};
    case sql::Savepoint::Verb::kRelease:
      transaction().Release(command.name);
      return {"RELEASE"};
    case sql::Savepoint::Verb::kRollBackTo:
      transaction().RollBackTo(command.name);
      return {"ROLLBACK"};
  }
  std::unreachable();
}

Outcome Session::Run(const sql::DiscardAll&, const Call& call) {
  if (!transaction().is_implicit()) throw Error(sqlstate::kActiveTransaction, "DISCARD ALL cannot run after BEGIN");
  state_.DiscardAll(call);
  return {"DISCARD ALL"};
}

// A session has no plans of its own, and there are no sequences.
Outcome Session::Run(const sql::DiscardPart& discard, const Call&) {
  using enum sql::DiscardPart::Part;
  if (discard.part != kTemporaryTables) return {discard.part == kPlans ? "DISCARD PLANS" : "DISCARD SEQUENCES"};
  state_.DiscardTemporaryTables();
  return {"DISCARD TEMP"};
}

Outcome Session::Run(const sql::Optimize& optimize, const Call& call) {
  writes_.Optimize(optimize, call);
  return {"OPTIMIZE"};
}

Outcome Session::Run(const sql::Vacuum& vacuum, const Call& call) {
  return {"VACUUM", pgtypes::TextRows(ReportColumns(), writes_.Vacuum(vacuum, call))};
}

Outcome Session::Run(const sql::DeleteHistory& removal, const Call& call) {
  return {fmt::format("DELETE {}", writes_.DeleteHistory(removal, call))};
}

sql::StatementContext Session::ContextOfQuery(const Call& call) {
  const auto* plain = std::get_if<sql::Query>(&call.statement.body);
  state_.guard().AdmitQuery(/*may_scan=*/!plain || plain->may_scan);
  state_.JoinTransaction(call);
  return state_.Context(call.run);
}

std::unique_ptr<sql::Cursor> Session::StartQuery(const sql::Query& query, const Call& call) {
  const bool is_plain = std::holds_alternative<sql::Query>(call.statement.body) && !call.runs_later;
  const auto give_back_pass = [this] { pass_ = {}; };
  const sql::OnWaitForEqual needs_no_place(give_back_pass);
  const auto approach = [this, &call] {
    call.run->Approach();
    pass_ = {};
  };
  // With reuse, a kept result is worth the snapshot that finding it takes.
  if (is_plain && query.may_scan && settings().Show("result_reuse") == "off") approach();
  const auto start = [&](sql::StatementContext context) {
    if (call.runs_later) return services_.engine.ExecuteOnDemand(query, call.parameters, std::move(context));
    if (!is_plain) return services_.engine.Execute(query, call.parameters, std::move(context));
    if (query.may_scan) context.before_planning = approach;
    const auto derived = context.derived;
    // A refused query counts too, or an overload would hide the queries that cause it.
    const absl::Cleanup offer = [&] {
      if (query.may_scan && derived)
        services_.upkeep.traffic().Offer(query, call.parameters, settings().all(), *derived, call.run);
    };
    auto answer = services_.engine.Answer(query, call.parameters, std::move(context));
    services_.queries.NoteMayBeKept(call.statement.text);
    return answer;
  };
  sql::StatementContext context = ContextOfQuery(call);
  if (Transaction* work = state_.work()) {
    auto cursor = start(context);
    if (!cursor->TablesRead().empty()) state_.guard().AdmitQuery(/*may_scan=*/true);
    work->NoteReads(cursor->TablesRead(), RowsReadBy(services_.engine, query, call.parameters, std::move(context)));
    return cursor;
  }
  const auto snapshot = context.snapshot;
  auto cursor = start(std::move(context));
  snapshot->EndLookups();  // A kept result is not planned.
  return cursor;
}

std::shared_ptr<QueryRun> Session::NewRun(std::string_view sql) const {
  return services_.queries.Begin(state_.user().name, state_.process_id(), settings().warehouse(), sql, state_.user().id,
                                 {settings().Show("application_name"), client_address_, settings().Show("query_tag")});
}

TimeBudget Session::BudgetAfter(Duration wait) const {
  const Duration timeout = settings().statement_timeout();
  if (timeout == 0s) return {};
  return {timeout > wait ? timeout - wait : -1us};
}

void Session::Complete(const std::shared_ptr<QueryRun>& run, const std::function<void()>& work) {
  TimeBudget budget = BudgetAfter(wait_for_thread_);
  WorkFor(run, current_run_, budget, work);
  run->End();
}

}  // namespace varve::coordinator
