#include "sql/run/execution.h"

#include <duckdb/execution/physical_plan_generator.hpp>
#include <duckdb/main/prepared_statement_data.hpp>
#include <duckdb/optimizer/optimizer.hpp>
#include <duckdb/parser/statement/select_statement.hpp>

#include "base/fallback.h"
#include "base/memory/nursery.h"
#include "base/text.h"
#include "sql/copies/swap_files.h"
#include "sql/derived/derived_use.h"
#include "sql/dialect/times/midnights.h"
#include "sql/followed_settings.h"
#include "sql/keys/contents.h"
#include "sql/keys/key_sets.h"
#include "sql/keys/open_ends.h"
#include "sql/keys/outer_joins.h"
#include "sql/keys/scattered_keys.h"
#include "sql/logical/conclusions.h"
#include "sql/logical/fallible_calls.h"
#include "sql/logical/statement_short_cuts.h"
#include "sql/partners/carry_filters.h"
#include "sql/partners/numbered_values.h"
#include "sql/prune/catalog_answers.h"
#include "sql/prune/implied_ranges.h"
#include "sql/prune/placement_groups.h"
#include "sql/prune/pruning.h"
#include "sql/row_rules/ruled_scans.h"
#include "sql/run/constant_subqueries.h"
#include "sql/run/lateral_unnest.h"
#include "sql/run/rewrites.h"
#include "sql/run/run_probes.h"
#include "sql/run/shared_rows.h"
#include "sql/run/zone_use.h"
#include "sql/split/early_look_ups.h"
#include "sql/split/result_reader.h"
#include "sql/split/splitter.h"
#include "sql/split/steps.h"
#include "sql/summary/prepare.h"

namespace varve::sql {
namespace {

constexpr int kMaxRestarts = 8;
// After this it reads rows, and leaves the remaining probes to later statements.
constexpr Duration kPatienceForProbes = 500ms;
constexpr size_t kMostHeldBytes = 16 << 20;

// A plan that runs on the calling thread. A connection runs one at a time.
class LocalRun {
 public:
  LocalRun(Workspace& workspace, duckdb::Binder& binder, OperatorPtr plan, duckdb::vector<std::string> names = {})
      : connection_(workspace.connection()) {
    PushJoinFiltersDown(binder, *plan);
    MarkFallibleCalls(*plan);
    const auto prepared =
        duckdb::make_shared_ptr<duckdb::PreparedStatementData>(duckdb::StatementType::SELECT_STATEMENT);
    prepared->properties.allow_stream_result = true;
    prepared->unbound_statement = duckdb::make_uniq<duckdb::SelectStatement>();  // Required, and never looked at.
    prepared->physical_plan = duckdb::PhysicalPlanGenerator(connection_).Plan(std::move(plan));
    prepared->types = prepared->physical_plan->Root().types;
    prepared->names = std::move(names);
    prepared->names.resize(prepared->types.size());

    duckdb::vector<duckdb::Value> no_values;
    pending_ = duckdb::PreparedStatement(connection_.shared_from_this(), prepared, "", {}).PendingQuery(no_values);
    if (pending_->HasError()) pending_->ThrowError();
    workspace.ThrowIfCanceled();  // Starting a query clears an earlier interrupt.
  }

  duckdb::unique_ptr<duckdb::DataChunk> Next() {
    if (finished_) return nullptr;
    const memory::ShortLived::Pause takes_blocks;
    if (!result_) result_ = pending_->Execute();
    auto chunk = result_->HasError() ? nullptr : result_->Fetch();
    if (result_->HasError()) result_->ThrowError();
    finished_ = !chunk;
    return chunk;
  }

 private:
  duckdb::ClientContext& connection_;
  duckdb::unique_ptr<duckdb::PendingQueryResult> pending_;
  duckdb::unique_ptr<duckdb::QueryResult> result_;
  bool finished_ = false;
};

}  // namespace

bool IsOptimizerOn(const std::map<std::string, std::string>& settings) {
  const auto setting = settings.find("optimizer");
  return setting == settings.end() || setting->second == "on";
}

void OptimizeQuery(Workspace& workspace, BoundQuery& query) {
  query.is_optimized = true;
  if (SettingsWatch::IsOn())
    SettingsWatch::Note({.converts_by_zone = workspace.state().stability.reads_today || ConvertsByZone(*query.plan)});
  UnnestInPlace(query.plan);  // This is no short cut, since it decides the order of an array's elements.
  if (!IsOptimizerOn(workspace.state().context.settings)) return;
  const ShortCuts short_cuts = ShortCutsOf(workspace.connection());
  if (short_cuts.Allows("constant_subqueries")) InlineConstantSubqueries(*query.plan);
  for (UniqueKey& key : DropUnusedJoins(workspace.connection(), query.plan)) {
    query.premises.emplace_back([key = std::move(key)](Workspace& later) { return key.Holds(later.connection()); });
  }
  FilterBeforeLargeJoins(query.plan, short_cuts);
  if (short_cuts.Allows("local_midnights")) dialect::CompareMidnightsLocally(workspace.connection(), *query.plan);
  RewriteForScans(*query.binder, query.plan);
  if (short_cuts.Allows("derived_files")) {
    query.premises.emplace_back([seen = PrepareForSummaries(*query.binder, query.plan)](Workspace& later) {
      return seen.Confirm(later.connection());
    });
  }
  query.plan = duckdb::Optimizer(*query.binder, workspace.connection()).Optimize(std::move(query.plan));
  KeepOnlyKeyStatistics(*query.plan);
  if (short_cuts.Allows("open_ends")) CompareWithOpenEnds(workspace.connection(), query.plan);
  if (short_cuts.Allows("inner_joins")) MakeJoinsInner(*query.plan);
}

struct Execution::Attempt {
  Attempt(Workspace& workspace, duckdb::Binder& binder, Exchange* exchange, bool described)
      : connection(workspace.connection()),
        steps(
            binder, exchange,
            [&workspace, &binder](OperatorPtr plan, duckdb::ColumnDataCollection& rows) {
              const memory::ShortLived::Pause takes_blocks;
              LocalRun run(workspace, binder, std::move(plan));
              while (const auto chunk = run.Next()) rows.Append(*chunk);
            },
            described) {}

  ~Attempt() {
    connection.Interrupt();  // Or DuckDB would finish the queued tasks before it drops them.
    connection.CancelTransaction();
  }

  duckdb::ClientContext& connection;
  Steps steps;
  std::vector<std::string> last_step = {"On the coordinator"};
  ChunkSource short_run;
  std::optional<ResultReader> result;  // If the workers give it as it is.
  std::shared_ptr<Stage> result_stage;
  std::optional<LocalRun> run;
  bool ended = false;
  std::deque<duckdb::unique_ptr<duckdb::DataChunk>> held;
};

Execution::Execution(Workspace& workspace, std::function<BoundQuery()> plan)
    : workspace_(workspace),
      plan_(std::move(plan)),
      options_(WithSettings(workspace.split(), workspace.state().context.settings)) {
  ChooseFiles();
}

Execution::~Execution() = default;

// These steps are taken for every run, on a plan that is the run's own.
void Execution::ChooseFiles() {
  query_ = branches_.Plan(workspace_.state(), plan_);
  if (!query_.is_optimized) OptimizeQuery(workspace_, query_);
  ApplyRowRules(workspace_.connection(), query_.plan);
  const memory::ShortLived parts_of_plan;
  if (query_.before_pruning) query_.before_pruning(query_);
  const ShortCuts short_cuts = ShortCutsOf(workspace_.connection());
  if (options_.pruning && short_cuts.Allows("shared_rows")) LeaveOutSharedRows(workspace_.connection(), *query_.plan);
  if (short_cuts.Allows("key_sets")) ApplyKeySets(workspace_.connection(), query_.plan);
  Probes probes_of_joins = ProbesFor(workspace_, kPatienceForProbes);
  options_.narrowed_joins = CarryFiltersToPartners(workspace_.connection(), probes_of_joins, *query_.plan);
  if (short_cuts.Allows("content_names")) NameContents(workspace_.connection(), *query_.plan);
  const ChangeScan* change = workspace_.state().context.change.get();
  PruneScans(workspace_.connection(), *query_.plan, options_.pruning,
             change ? std::optional(change->table->definition().id) : std::nullopt);
  if (options_.pruning && short_cuts.Allows("catalog_answers")) AnswerFromCatalog(*query_.binder, query_.plan);
  ListFiles(*query_.plan, options_.listed_files);
  Probes probes = ProbesFor(workspace_, kPatienceForProbes);
  reads_derived_files_ =
      short_cuts.Allows("derived_files") && UseDerivedFiles(workspace_.connection(), probes, *query_.plan);
  if (reads_derived_files_) NoteTaken("derived_files");
  FindPlacementGroups(*query_.plan, short_cuts);
  WidenScatteredKeySets(*query_.plan);
  if (short_cuts.Allows("implied_ranges")) PushImpliedRanges(*query_.plan);
  if (numbering_ != Numbering::kGivenUp && short_cuts.Allows("numbered_values"))
    numbering_ = NumberCountedValues(*query_.binder, probes, query_.plan) ? Numbering::kUsed : Numbering::kUnused;
}

void Execution::Split(Exchange* exchange) {
  attempt_ = std::make_unique<Attempt>(workspace_, *query_.binder, exchange, explained_);
  std::vector<size_t> cluster_keys;
  for (const std::string& name : workspace_.state().context.cluster_by) {
    const auto column = std::ranges::find(query_.names, name, Lowercase);
    if (column != query_.names.end()) cluster_keys.push_back(column - query_.names.begin());
  }
  sql::Split(*query_.binder, query_.plan, attempt_->steps, options_, cluster_keys);
  if (explained_) DescribeTree(*query_.plan, attempt_->last_step);
}

void Execution::StartAttempt() {
  const memory::ShortLived parts_of_plan;
  Exchange* exchange = workspace_.state().context.exchange.get();
  if (!exchange) throw Error(sqlstate::kNotSupported, "this PIVOT needs an IN list to be described before it runs");
  Split(exchange);
  if (std::shared_ptr<Stage> stage = GatheredStage(*query_.plan)) {
    attempt_->result_stage = stage;
    attempt_->result.emplace(workspace_.connection(), std::move(stage));
    return;
  }
  if (!MayBeShortRun(*query_.plan) || !ShortCutsOf(workspace_.connection()).Allows("short_runs"))
    attempt_->run.emplace(workspace_, *query_.binder, std::move(query_.plan), query_.names);
}

duckdb::unique_ptr<duckdb::DataChunk> Execution::NextOfAttempt() {
  Attempt& attempt = *attempt_;
  if (attempt.ended) return nullptr;
  if (attempt.result) return attempt.result->Next();
  if (!attempt.run && !attempt.short_run) {
    const memory::ShortLived operators;
    attempt.short_run = StartShortRun(workspace_.connection(), *query_.plan);
    if (!attempt.short_run) attempt.run.emplace(workspace_, *query_.binder, std::move(query_.plan), query_.names);
  }
  auto chunk = attempt.run ? attempt.run->Next() : attempt.short_run();
  if (chunk) return chunk;
  attempt.ended = true;
  attempt.short_run = nullptr;
  return nullptr;
}

// A statement can start again without a damaged derived file only while no row has left it.
void Execution::HoldRowsBack() {
  Attempt& attempt = *attempt_;
  if (attempt.result_stage) {
    attempt.result_stage->ReadAhead(kMostHeldBytes);
    return;
  }
  for (size_t bytes = 0; bytes < kMostHeldBytes && !attempt.short_run;
       bytes += attempt.held.back()->GetAllocationSize()) {
    auto chunk = NextOfAttempt();
    if (!chunk) return;
    attempt.held.push_back(std::move(chunk));
  }
}

// Only the last row shows which subqueries are needed. A result that is too large to hold until then is computed twice.
void Execution::FindNeededSubqueries() {
  size_t bytes = 0;
  while (const auto chunk = NextOfAttempt()) {
    workspace_.ThrowIfCanceled();
    if (bytes > kMostHeldBytes) continue;
    // A short run may use its vectors again.
    auto& copy = *attempt_->held.emplace_back(duckdb::make_uniq<duckdb::DataChunk>());
    copy.Initialize(workspace_.connection(), chunk->GetTypes());
    chunk->Copy(copy);
    bytes += std::max(copy.GetAllocationSize(), copy.ColumnCount() * copy.GetCapacity() * sizeof(duckdb::string_t));
  }
  branches_.Settle();
  if (bytes > kMostHeldBytes) throw Error(kRestartStatement, "the statement must start again to give its rows");
}

template <typename Function>
decltype(auto) Execution::WithRestarts(const Function& function) {
  for (bool again = false;; again = true) {
    try {
      if (again) {
        workspace_.state().context.exchange->Restart();
        attempt_.reset();
        // Scans are numbered as before, so that the exchange knows the fragments that it has already run.
        workspace_.ForgetBinding();
        ChooseFiles();
      }
      if (!attempt_) StartAttempt();
      return function();
    } catch (...) {
      workspace_.ThrowIfCanceled();
      const Error error = embedded::CurrentDuckDbError();
      // The file that numbers its values may be lost or damaged, and belongs to a table that the query does not name.
      const bool is_of_files = error.code().starts_with("58") || error.code().starts_with("XX");
      if (numbering_ == Numbering::kUsed && is_of_files && !gave_rows_) {
        numbering_ = Numbering::kGivenUp;
        failure_with_derived_files_ = error;
        continue;
      }
      if (const auto& derived = workspace_.state().context.derived; derived && derived->GiveUpAfter(error)) {
        failure_with_derived_files_ = error;
        if (!gave_rows_) continue;
      }
      if (gave_rows_) {
        branches_.HideStandIn(error);
        throw;
      }
      if (attempt_ && attempt_->steps.HasProvedLarge()) {
        options_.shuffles_all_groups = true;
        continue;
      }
      if (branches_.MayAvoid(error)) continue;
      if (error.code() != kRestartStatement || ++restarts_ > kMaxRestarts) throw;
    }
  }
}

void Execution::Start() {
  WithRestarts([] {});
}

duckdb::unique_ptr<duckdb::DataChunk> Execution::Next() {
  auto chunk = WithRestarts([&] {
    if (branches_.MayLackSubquery()) {
      FindNeededSubqueries();
    } else if (reads_derived_files_ && !gave_rows_) {
      HoldRowsBack();
      if (!attempt_->ended && attempt_->steps.MayYetReadDerivedFiles()) {
        workspace_.state().context.derived->GiveUp("the result is too large to hold back");
        throw Error(kRestartStatement, "the statement must start again without derived files");
      }
    }
    auto& held = attempt_->held;
    auto next = held.empty() ? NextOfAttempt() : std::move(held.front());
    if (!held.empty()) held.pop_front();
    if (next && !gave_rows_) attempt_->steps.AwaitHeldOutputs();
    return next;
  });
  gave_rows_ = true;
  // Only an answer shows that the fallback has hidden the error.
  if (const auto hidden = chunk ? std::nullopt : std::exchange(failure_with_derived_files_, std::nullopt))
    NoteFallback("reading derived files", *hidden, Expected::kFaults);
  return chunk;
}

std::vector<std::string> Execution::Explain(bool analyze) {
  explained_ = true;
  // Tools read it as they do PostgreSQL's, where a row costs a hundredth.
  double cost = 0;
  ForEachOperator(*query_.plan, [&](duckdb::LogicalOperator& op) {
    if (const TableScanData* data = AsTableScan(op)) cost += static_cast<double>(RowsInFiles(*data)) / 100;
  });
  uint64_t rows = 0;
  if (analyze) {
    while (const auto chunk = Next()) rows += chunk->size();
  } else {
    Split(nullptr);
  }
  std::vector<std::string> lines = attempt_->last_step;
  lines.front() += fmt::format("  (cost=0.00..{:.2f})", cost);
  lines.append_range(attempt_->steps.Describe());
  if (const auto& derived = workspace_.state().context.derived) lines.append_range(derived->Describe());
  if (analyze) lines.push_back(fmt::format("Rows: {}", rows));
  return lines;
}

}  // namespace varve::sql
