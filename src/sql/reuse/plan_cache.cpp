#include "sql/reuse/plan_cache.h"

#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>

#include <algorithm>
#include <bit>
#include <mutex>
#include <set>

#include "base/metrics.h"
#include "sql/prune/pruning.h"
#include "sql/reuse/cube.h"
#include "sql/reuse/open_conditions.h"
#include "sql/reuse/reuse.h"
#include "sql/reuse/reuse_key.h"
#include "sql/reuse/table_reads.h"
#include "sql/split/look_ups.h"
#include "sql/split/splitter.h"

namespace varve::sql {
namespace {

using duckdb::LogicalOperator;
using duckdb::LogicalOperatorType;
using ConditionSet = QueryShape::ConditionSet;

// A plan serves one query at a time.
constexpr size_t kMostPlansOfAShape = 128;
// A cube costs more than a query, so it is made for a shape that has come with this many sets of constants.
constexpr size_t kConstantsWorthACube = 6;
constexpr size_t kBytesPerPlansOfShape = 512;
constexpr size_t kPlanBytesPerShapeByte = 16;
// Tables and views change, and with them what can be left open.
constexpr Duration kLongestRefusal = 60s;
// Without the constants the optimiser may choose a worse order of joins. That matters only among large tables.
constexpr uint64_t kSmallTableRows = 1'000'000;
constexpr uint64_t kLeastFactRatio = 8;

// The split chose for the rows that it saw. What suits those suits fewer, and a few more.
bool Suits(uint64_t planned_rows, uint64_t rows) {
  constexpr uint64_t kFewRows = 10'000;
  return rows <= planned_rows + planned_rows / 4 + kFewRows;
}

bool HasShortcut(const duckdb::LogicalAggregate& aggregate) {
  return aggregate.groups.empty() && std::ranges::all_of(aggregate.expressions, [](const ExpressionPtr& call) {
           const std::string& name = call->Cast<duckdb::BoundAggregateExpression>().function.name;
           return name == "count_star" || name == "min" || name == "max";
         });
}

bool ListTables(LogicalOperator& op, std::vector<uint64_t>& sizes) {
  switch (op.type) {
    using enum LogicalOperatorType;
    case LOGICAL_COMPARISON_JOIN:
      // `dimension LEFT JOIN facts` is rewritten.
      if (op.Cast<duckdb::LogicalJoin>().join_type == duckdb::JoinType::LEFT &&
          RowsOfLargestTable(*op.children[0]) * kLeastFactRatio < RowsOfLargestTable(*op.children[1])) {
        return false;
      }
      [[fallthrough]];
    case LOGICAL_PROJECTION:
    case LOGICAL_FILTER:
    case LOGICAL_CROSS_PRODUCT:
      return std::ranges::all_of(op.children, [&](OperatorPtr& child) { return ListTables(*child, sizes); });
    default:
      const TableScanData* data = AsTableScan(op);
      if (data && data->table) sizes.push_back(data->table->row_count());
      return data && data->table;
  }
}

// One aggregate over a table and its dimensions, for which the catalog has no shortcut.
bool IsStarAggregate(LogicalOperator& op) {
  switch (op.type) {
    using enum LogicalOperatorType;
    case LOGICAL_PROJECTION:
    case LOGICAL_FILTER:
    case LOGICAL_ORDER_BY:
    case LOGICAL_LIMIT:
      return IsStarAggregate(*op.children[0]);
    case LOGICAL_AGGREGATE_AND_GROUP_BY: {
      std::vector<uint64_t> sizes;
      if (!ListTables(*op.children[0], sizes)) return false;
      if (sizes.size() == 1) return !HasShortcut(op.Cast<duckdb::LogicalAggregate>());
      std::ranges::sort(sizes, std::greater());
      return sizes[1] <= std::max(kSmallTableRows, sizes[0] / kLeastFactRatio);
    }
    default:
      return false;
  }
}

// Leaves the constructor of an Execution.
struct Misfit {
  ConditionSet conditions;  // None if the query cannot be planned by its shape at all.
};

void ThrowIfAny(ConditionSet misfits) {
  if (misfits.any()) throw Misfit{misfits};
}

}  // namespace

struct PlanCache::KeptPlan {
  struct Scan {
    duckdb::LogicalGet* get = nullptr;
    uint64_t table_rows = 0;
    uint64_t planned_rows = 0;  // In its files.
    duckdb::idx_t estimated_rows = 0;
  };

  // The split may copy or replace operators.
  bool PointsInto(LogicalOperator& stage) const {
    size_t count = 0;
    bool known = true;
    ForEachOperator(stage, [&](LogicalOperator& op) {
      count += op.children.empty();
      known &= !op.children.empty() || std::ranges::contains(scans, &op, &Scan::get);
    });
    return known && count == scans.size() && conditions.HasListsIn(stage);
  }

  // It holds on to no snapshot while it is idle.
  void DropTables() const {
    for (const Scan& scan : scans) {
      TableScanData& data = *AsTableScan(*scan.get);
      data.table = nullptr;
      data.entry = nullptr;
      data.scan.clear_files();
    }
  }

  OpenConditions conditions;
  std::vector<Scan> scans;
  TableReads reads;  // All that the plan was built on, but for the files.
  bool follows_from_key = false;
  std::optional<int32_t> today;
  SplitPlan plan;
};

struct PlanCache::PlansOfShape {
  std::shared_ptr<KeptPlan> Take() const {
    const std::lock_guard lock(mutex);
    if (idle.empty()) return nullptr;
    std::shared_ptr<KeptPlan> plan = std::move(idle.back());
    idle.pop_back();
    return plan;
  }

  // The most groups that the shape has had, if it may be worth a cube.
  std::optional<uint64_t> GroupsIfVaried() const {
    const std::lock_guard lock(mutex);
    return constants.size() == kConstantsWorthACube && !cube_failed ? std::optional(most_groups) : std::nullopt;
  }

  // What an earlier attempt found.
  bool refused = false;
  ConditionSet closed;
  Instant made = Now();

  mutable std::mutex mutex;
  mutable std::vector<std::shared_ptr<KeptPlan>> idle;
  mutable size_t most_idle = 0;
  mutable std::set<size_t> constants;
  mutable uint64_t most_groups = 0;
  mutable std::atomic<bool> cube_failed = false;
};

// For one statement.
class PlanCache::Planner {
 public:
  Planner(PlanCache& cache, Workspace& workspace, const Request& request)
      : by_shape_(cache.by_shape_), workspace_(workspace), state_(workspace.state()), request_(request) {}

  // Null if it must be planned with its constants.
  std::unique_ptr<Execution> Plan() {
    const std::shared_ptr<catalog::Snapshot> unrecorded = state_.context.snapshot;
    ConditionSet closed;
    while (std::optional<QueryShape> shape = QueryShape::Of(*request_.statement, request_.parameters, closed)) {
      shape_ = std::make_shared<QueryShape>(std::move(*shape));
      const std::string bytes = shape_->Serialize() + request_.wishes;
      key_.emplace(state_, bytes);
      shape_bytes_ = bytes.size();
      std::shared_ptr<const PlansOfShape> plans = by_shape_.Find(key_->digest());
      if (plans && (plans->refused || plans->closed.any()) && Now() - plans->made > kLongestRefusal) plans = nullptr;
      if (!plans || (!plans->refused && plans->closed.none())) {
        try {
          return KeptOrNew(plans);
        } catch (const Misfit& misfit) {
          plans = NoteMisfit(misfit.conditions);
        } catch (const std::exception&) {
          break;  // The query's own text gives the better message.
        }
      }
      if (plans->refused) break;
      closed |= plans->closed;
    }
    state_.context.snapshot = unrecorded;
    return nullptr;
  }

 private:
  std::shared_ptr<const PlansOfShape> NoteMisfit(ConditionSet conditions) {
    auto plans = std::make_shared<PlansOfShape>(conditions.none(), conditions);
    // One odd constant must not cost all other queries of the shape their plans.
    if (!had_plan_) by_shape_.Insert(key_->digest(), plans, kBytesPerPlansOfShape);
    return plans;
  }

  std::unique_ptr<Execution> KeptOrNew(std::shared_ptr<const PlansOfShape> plans) {
    static metrics::Counter reused("plans_reused_total", "Queries that ran a kept plan of their shape");
    snapshot_ = std::dynamic_pointer_cast<RecordingSnapshot>(state_.context.snapshot);
    if (!snapshot_) {
      state_.context.snapshot = snapshot_ = std::make_shared<RecordingSnapshot>(
          state_.context.snapshot, state_.context.as_of.has_value(), state_.stability.shows_bounds);
    }
    had_plan_ = plans != nullptr;
    if (!plans) plans = std::make_shared<PlansOfShape>();
    // The others of the shape are no better, and are replaced in their turn.
    if (const auto kept = request_.explained ? nullptr : plans->Take(); kept && Renew(*kept, *plans)) {
      reused.Add();
      if (!kept->conditions.lifted()) {
        return std::make_unique<Execution>(workspace_, std::move(kept->plan), Keeper(plans, kept));
      }
      static metrics::Counter cubes("cube_queries_total", "Those of them that read a cube");
      cubes.Add();
      // A cube also computes the rows that the query excludes, and may fail on those.
      return std::make_unique<Execution>(workspace_, std::move(kept->plan), Keeper(plans, kept),
                                         [plans, request = request_] {
                                           plans->cube_failed = true;
                                           return request.bind(*request.statement, request.parameters);
                                         });
    }
    const auto kept = std::make_shared<KeptPlan>();
    const auto keep = [keeper = Keeper(plans, kept), kept, snapshot = snapshot_,
                       &workspace = workspace_](SplitPlan plan) {
      if (!kept->follows_from_key || !snapshot->reads()) return;
      if (!kept->PointsInto(plan.stage->plan())) return;
      kept->reads = snapshot->reads()->WithoutFiles();
      if (workspace.state().stability.reads_today) kept->today = workspace.Today();
      keeper(std::move(plan));
    };
    return std::make_unique<Execution>(
        workspace_,
        [&workspace = workspace_, request = request_, shape = shape_, key = *key_, kept] {
          return Bind(workspace, request, shape, key, *kept);
        },
        request_.explained ? Execution::Keep() : keep);
  }

  static BoundQuery Bind(Workspace& workspace, const Request& request, const std::shared_ptr<QueryShape>& shape,
                         const ReuseKey& key, KeptPlan& kept) {
    workspace.ForgetBinding();
    BoundQuery query = request.bind(*shape->statement, shape->parameters);
    if (!IsStarAggregate(*query.plan) || workspace.state().stability.shows_bounds) throw Misfit{};
    kept = {};
    ThrowIfAny(kept.conditions.Hide(*shape, *query.plan));
    query.before_pruning = [&workspace, &kept, shape, key, parameters = request.parameters](OperatorPtr& plan) {
      kept.follows_from_key = key.CoversAllInputs();  // The open conditions are filled anew each time.
      ThrowIfAny(kept.conditions.Locate(plan));
      ThrowIfAny(kept.conditions.Fill(workspace.connection(), *shape, parameters));
      kept.conditions.ReviseEstimates(workspace.connection(), *plan);
    };
    query.instead_of_shortcuts = [&kept](LogicalOperator& plan) {
      ForEachOperator(plan, [&](LogicalOperator& op) {
        const TableScanData* data = AsTableScan(op);
        if (data == nullptr) return;
        kept.scans.push_back(
            {&op.Cast<duckdb::LogicalGet>(), data->table->row_count(), RowsInFiles(*data), op.estimated_cardinality});
      });
    };
    return query;
  }

  // Gives the plan this statement's tables, constants and files. False if it does not hold for them.
  bool Renew(KeptPlan& kept, const PlansOfShape& plans) {
    if (kept.conditions.lifted() && plans.cube_failed) return false;
    if (kept.today && *kept.today != workspace_.Today()) return false;
    const auto tables = snapshot_->Confirm(kept.reads);
    if (!tables) return false;
    auto& bound = workspace_.connection().registered_state->GetOrCreate<BoundTables>(BoundTables::kKey)->tables;
    for (const KeptPlan::Scan& scan : kept.scans) {
      TableScanData& data = *AsTableScan(*scan.get);
      data.table = tables->at(data.scan.table_id());
      if (data.table->row_count() > MostRows(scan.table_rows)) return false;
      bound.resize(std::max<size_t>(bound.size(), data.slot + 1));
      bound[data.slot] = data.table;
      scan.get->estimated_cardinality = scan.estimated_rows;
    }
    FillAndPrune(kept);
    const auto suits = [](const KeptPlan::Scan& scan) {
      return Suits(scan.planned_rows, RowsInFiles(*AsTableScan(*scan.get)));
    };
    if (!std::ranges::all_of(kept.scans, suits)) return false;
    const auto groups = kept.conditions.lifted() ? std::nullopt : plans.GroupsIfVaried();
    if (groups && Reuse::IsAllowed(state_.context) &&
        CubePays(workspace_.connection(), kept.plan, kept.conditions, *groups)) {
      MakeCube(kept.plan, kept.conditions);
      FillAndPrune(kept);
    }
    state_.stability.reads_today |= kept.today.has_value();
    state_.tables_read.insert_range(kept.reads.TablesAt(snapshot_->version()));
    return true;
  }

  void FillAndPrune(KeptPlan& kept) {
    ThrowIfAny(kept.conditions.Fill(workspace_.connection(), *shape_, request_.parameters));
    for (const KeptPlan::Scan& scan : kept.scans) AsTableScan(*scan.get)->scan.clear_files();
    PruneScans(kept.plan.stage->plan(), WithSettings({}, state_.context.settings).pruning, std::nullopt);
    if (kept.conditions.lifted()) kept.conditions.Withdraw();
  }

  Execution::Keep Keeper(std::shared_ptr<const PlansOfShape> plans, std::shared_ptr<KeptPlan> kept) {
    return [&by_shape = by_shape_, key = key_->digest(), bytes = shape_bytes_, plans, kept](SplitPlan plan) {
      const memory::WorkingFor shared(memory::kNobody);
      kept->plan = std::move(plan);
      kept->DropTables();
      std::unique_lock lock(plans->mutex);
      if (!kept->conditions.lifted()) {
        if (plans->constants.size() < kConstantsWorthACube) plans->constants.insert(kept->conditions.fingerprint());
        plans->most_groups = std::max<uint64_t>(plans->most_groups, MergeOf(kept->plan).estimated_cardinality);
      }
      if (plans->idle.size() == kMostPlansOfAShape) return;
      plans->idle.push_back(kept);
      if (plans->idle.size() <= plans->most_idle) return;
      const size_t count = plans->most_idle = plans->idle.size();
      const size_t plan_bytes = kPlanBytesPerShapeByte * bytes + 2 * kept->reads.bytes();
      lock.unlock();
      by_shape.Insert(key, plans, kBytesPerPlansOfShape + count * plan_bytes);
    };
  }

  BoundedMap<std::string, PlansOfShape>& by_shape_;
  Workspace& workspace_;
  StatementState& state_;
  const Request& request_;
  std::shared_ptr<RecordingSnapshot> snapshot_;

  std::shared_ptr<QueryShape> shape_;
  std::optional<ReuseKey> key_;
  size_t shape_bytes_ = 0;
  bool had_plan_ = false;
};

PlanCache::PlanCache(size_t capacity_bytes) : by_shape_(capacity_bytes) {}

PlanCache::~PlanCache() = default;

std::unique_ptr<Execution> PlanCache::Plan(Workspace& workspace, const Request& request) {
  const StatementContext& context = workspace.state().context;
  if (context.exchange && !context.change && workspace.state().pivot_types.empty() && IsOptimizerOn(context.settings)) {
    if (auto execution = Planner(*this, workspace, request).Plan()) return execution;
    workspace.ForgetBinding();
  }
  return std::make_unique<Execution>(workspace,
                                     [request] { return request.bind(*request.statement, request.parameters); });
}

}  // namespace varve::sql
