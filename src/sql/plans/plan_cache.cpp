#include "sql/plans/plan_cache.h"

#include <absl/cleanup/cleanup.h>

#include <duckdb/planner/operator/logical_join.hpp>

#include <algorithm>

#include "base/crypto.h"
#include "base/fallback.h"
#include "base/memory/nursery.h"
#include "base/metrics.h"
#include "embedded/instance.h"
#include "sql/followed_settings.h"
#include "sql/logical/statement_short_cuts.h"
#include "sql/parse/trees.h"
#include "sql/plans/carried_conditions.h"
#include "sql/plans/filling.h"
#include "sql/plans/kept_plan.h"
#include "sql/reuse/reuse_key.h"
#include "sql/run/execution.h"
#include "sql/savings.h"
#include "sql/split/small_sides.h"

namespace varve::sql {
namespace {

using ConditionSet = QueryShape::ConditionSet;

constexpr size_t kPartsOfMemory = 16;  // One is for the conditions' forms.
constexpr size_t kBytesPerEntry = 1024;
// Tables and views change, and with them what can be left open.
constexpr Duration kLongestRefusal = 10min;
// Without the constants the optimiser may choose a worse order of joins. That matters only among large tables,
// and not for an outer join, which stays where it was written.
constexpr uint64_t kSmallTableRows = 1'000'000;
constexpr uint64_t kLeastFactRatio = 8;

// Returns the rows of the largest table that reach `op` ungrouped.
uint64_t FindJoinOfLargeTables(duckdb::LogicalOperator& op, bool& found) {
  if (const TableScanData* data = AsTableScan(op)) return data->table ? data->table->row_count() : 0;
  const auto* join = dynamic_cast<duckdb::LogicalJoin*>(&op);
  const bool is_fixed =
      op.type == duckdb::LogicalOperatorType::LOGICAL_UNION ||
      (join && (join->join_type == duckdb::JoinType::LEFT || join->join_type == duckdb::JoinType::RIGHT));
  uint64_t largest = 0;
  for (const OperatorPtr& child : op.children) {
    const uint64_t rows = FindJoinOfLargeTables(*child, found);
    found |=
        !is_fixed && std::min(rows, largest) > std::max(kSmallTableRows, std::max(rows, largest) / kLeastFactRatio);
    largest = std::max(rows, largest);
  }
  return op.type == duckdb::LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY ? 0 : largest;
}

// Two large tables have only one join, whose sides are chosen for each query by its own estimates.
bool NeedsConstantsToOrderJoins(duckdb::LogicalOperator& plan) {
  size_t large_scans = 0;
  ForEachOperator(plan, [&](duckdb::LogicalOperator& op) {
    const TableScanData* data = AsTableScan(op);
    large_scans += data != nullptr && data->table && !IsSmall(*data->table);
  });
  bool joins_large_tables = false;
  if (large_scans > 2) FindJoinOfLargeTables(plan, joins_large_tables);
  return joins_large_tables;
}

}  // namespace

// It has a plan, or else the conditions that must be closed first. With neither, no plan of the shape can be kept.
struct PlanCache::Entry {
  std::optional<KeptPlan> plan;
  ConditionSet misfits;
  Instant made = Now();
  FollowedSettings followed;
};

// For one statement.
class PlanCache::Planner {
 public:
  Planner(PlanCache& cache, Workspace& workspace, const Request& request)
      : cache_(cache),
        workspace_(workspace),
        request_(request),
        shape_(*request.query->shape),
        settings_(workspace.state(), request.wishes) {}

  std::optional<BoundQuery> Plan() {
    std::optional<BoundQuery> query;
    for (ConditionSet before = ~closed_; !query && before != closed_;) {
      before = closed_;
      query = PlanOrClose();
    }
    return query;
  }

 private:
  std::optional<BoundQuery> PlanOrClose() {
    static metrics::Counter reused("plans_reused_total", "Queries that ran a kept plan of their shape");
    const std::string text = shape_.Text(closed_);
    const std::string key = Sha256(settings_.digest() + text + '\0' + ParametersIn(text, request_.parameters));
    if (const auto known = cache_.by_shape_.Find(key);
        known && (known->plan || Now() - known->made < kLongestRefusal)) {
      const ConditionSet before = closed_;
      std::optional<BoundQuery> query = Use(*known);
      if (query) {
        reused.Add();
        NoteTaken("kept_plans");
        Savings::Note(Saving::kKeptPlan);
      }
      if (query || !known->plan || before != closed_) return query;
    }
    const auto made = std::make_shared<Entry>(Make(text));
    workspace_.ThrowIfCanceled();
    if (is_typical_) cache_.by_shape_.Insert(key, made, kBytesPerEntry + (made->plan ? made->plan->bytes() : 0));
    return as_written_ ? std::move(as_written_) : Use(*made);
  }

  // Closes the conditions that do not fit, if there are any.
  std::optional<BoundQuery> Use(const Entry& entry) {
    closed_ |= entry.misfits;
    if (!entry.plan) return std::nullopt;
    std::vector<ConditionForm> forms;
    for (const OpenUse& use : entry.plan->uses()) {
      const QueryShape::Condition& condition = shape_.conditions().at(use.number);
      forms.push_back(cache_.forms_.Find(workspace_, settings_, condition, use, request_.parameters));
      if (!forms.back()) closed_.set(use.number);
    }
    if (std::ranges::contains(forms, nullptr)) return std::nullopt;
    const memory::ShortLived parts_of_plan;
    std::optional<BoundQuery> query = entry.plan->CopyFor(workspace_);
    if (query) SettingsWatch::Note(entry.followed);
    if (query) FillConditions(workspace_.connection(), query->plan, entry.plan->uses(), forms);
    return query;
  }

  Entry Make(const std::string& text) {
    StatementState& state = workspace_.state();
    const auto snapshot = std::make_shared<RecordingSnapshot>(state.context.snapshot, state.context.as_of.has_value(),
                                                              state.stability.shows_bounds);
    const absl::Cleanup restore = [&, own = std::exchange(state.context.snapshot, snapshot)] {
      state.context.snapshot = own;
    };
    const OwnInputs own(state.stability);
    SettingsWatch watch;
    state.stability.stable = is_stable_;
    const absl::Cleanup note = [&] { is_stable_ = state.stability.stable; };
    workspace_.ForgetBinding();
    const auto tree = ParseTree(text, request_.query->dialect)->Copy();
    ConditionOpener opener(shape_, closed_, *tree);
    if (opener.misfits().any()) return {.misfits = opener.misfits()};
    BoundQuery query = request_.bind(*tree);
    opener.NoteBound(*query.plan);
    if (opener.misfits().any()) return {.misfits = opener.misfits()};
    if (!settings_.CoversAllInputs()) return {};
    OptimizeQuery(workspace_, query);
    opener.NoteOptimized(*query.plan);
    if (opener.misfits().any()) return {.misfits = opener.misfits()};

    const bool is_open = !opener.uses().empty();
    if (is_open && NeedsConstantsToOrderJoins(*query.plan)) return {.misfits = ConditionSet().set()};
    if (is_open) CarryOverJoins(*query.plan, ShortCutsOf(workspace_.connection()));
    Entry entry{.followed = watch.followed};
    is_typical_ &= snapshot->reads().has_value();
    if (is_typical_ && settings_.CoversAllInputs()) {
      entry.plan = KeptPlan::Of(workspace_, query, *snapshot->reads(), opener.uses());
    }
    if (!entry.plan && !is_open) as_written_ = std::move(query);
    return entry;
  }

  PlanCache& cache_;
  Workspace& workspace_;
  const Request& request_;
  const QueryShape& shape_;
  const ReuseKey settings_;
  ConditionSet closed_;
  bool is_stable_ = workspace_.state().stability.stable;  // But for what the open conditions have read.
  // What it finds holds for the shape: it has seen no uncommitted changes, and had read no clock before it began.
  bool is_typical_ = is_stable_;
  std::optional<BoundQuery> as_written_;
};

PlanCache::PlanCache(size_t capacity_bytes)
    : by_shape_(capacity_bytes - capacity_bytes / kPartsOfMemory), forms_(capacity_bytes / kPartsOfMemory) {}

PlanCache::~PlanCache() = default;

BoundQuery PlanCache::Plan(Workspace& workspace, const Request& request) {
  const StatementContext& context = workspace.state().context;
  std::optional<Error> failure;
  if (request.query->shape && context.exchange && !context.change && IsOptimizerOn(context.settings) &&
      ShortCuts::Of(context.settings).Allows("kept_plans")) {
    try {
      if (std::optional<BoundQuery> query = Planner(*this, workspace, request).Plan()) return *std::move(query);
    } catch (const std::exception&) {
      workspace.ThrowIfCanceled();  // For any other error, the query's own text gives the better message.
      failure = embedded::CurrentDuckDbError();
    }
    workspace.ForgetBinding();
  }
  BoundQuery query = request.bind(*TreeOf(*request.query));
  if (failure && !IsFault(*failure) && !IsRefusal(*failure)) {
    OptimizeQuery(workspace, query);  // If this fails too, the client sees the bug.
    NoteFallback("keeping a plan", *failure, Expected::kFaultsAndRefusals);
  }
  return query;
}

}  // namespace varve::sql
