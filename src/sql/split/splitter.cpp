#include "sql/split/splitter.h"

#include <duckdb/planner/operator/list.hpp>

#include <algorithm>
#include <optional>

#include "sql/split/estimates.h"
#include "sql/split/gather.h"
#include "sql/split/join_sides.h"
#include "sql/split/mobility.h"
#include "sql/split/partial_aggregate.h"

namespace varve::sql {
namespace {

using duckdb::LimitNodeType;
using duckdb::LogicalOperator;
using duckdb::LogicalOperatorType;

constexpr uint64_t kCostlyBuildRows = 20'000;

// A subplan that workers run in parts: its rows are the union of its results over the row groups of its leftmost scan.
// Any other subplan is whole, and runs on the coordinator.
struct Parts {
  // Whole subplans whose results travel with the fragment, and the operators that stand for them in it.
  duckdb::vector<OperatorPtr> inputs;
  std::vector<const LogicalOperator*> placeholders;
};
using Distribution = std::optional<Parts>;

// How a join's other side reaches the workers.
enum class Delivery { kNone, kComputedByEach, kSent };

duckdb::vector<duckdb::idx_t>* ProjectionMap(LogicalOperator& op, size_t child) {
  if (!op.HasProjectionMap()) return nullptr;
  if (op.type == LogicalOperatorType::LOGICAL_FILTER) return &op.Cast<duckdb::LogicalFilter>().projection_map;
  if (op.type == LogicalOperatorType::LOGICAL_ORDER_BY) return &op.Cast<duckdb::LogicalOrder>().projection_map;
  auto& join = op.Cast<duckdb::LogicalJoin>();
  return child == 0 ? &join.left_projection_map : &join.right_projection_map;
}

// The operator that drops, from any part of the input of `op`, rows that `op` would drop too. Null if there is none.
OperatorPtr MakeReducer(LogicalOperator& op) {
  if (op.type == LogicalOperatorType::LOGICAL_TOP_N) {
    const auto& top = op.Cast<duckdb::LogicalTopN>();
    duckdb::vector<duckdb::BoundOrderByNode> orders;
    for (const duckdb::BoundOrderByNode& order : top.orders) orders.push_back(order.Copy());
    return duckdb::make_uniq<duckdb::LogicalTopN>(std::move(orders), top.limit + top.offset, 0);
  }
  if (op.type == LogicalOperatorType::LOGICAL_LIMIT) {
    const auto& limit = op.Cast<duckdb::LogicalLimit>();
    const LimitNodeType offset = limit.offset_val.Type();
    if (limit.limit_val.Type() != LimitNodeType::CONSTANT_VALUE) return nullptr;
    if (offset != LimitNodeType::CONSTANT_VALUE && offset != LimitNodeType::UNSET) return nullptr;
    const duckdb::idx_t rows =
        limit.limit_val.GetConstantValue() + (offset == LimitNodeType::UNSET ? 0 : limit.offset_val.GetConstantValue());
    if (!std::in_range<int64_t>(rows)) return nullptr;
    return duckdb::make_uniq<duckdb::LogicalLimit>(duckdb::BoundLimitNode::ConstantValue(static_cast<int64_t>(rows)),
                                                   duckdb::BoundLimitNode());
  }
  if (op.type == LogicalOperatorType::LOGICAL_DISTINCT) {
    const auto& distinct = op.Cast<duckdb::LogicalDistinct>();
    auto copy = duckdb::make_uniq<duckdb::LogicalDistinct>(distinct.distinct_type);
    for (const ExpressionPtr& target : distinct.distinct_targets) copy->distinct_targets.push_back(target->Copy());
    if (distinct.order_by) copy->order_by = distinct.order_by->Copy();
    return copy;
  }
  return nullptr;
}

// Whether a large scan is expected to keep fewer rows than the `other_rows` that it is joined to. Then gathering both
// costs less than building the other side on every worker. Estimates above joins are too poor to risk that on.
bool IsFilteredBelow(LogicalOperator& driving, uint64_t other_rows) {
  bool has_join = false;
  ForEachOperator(driving, [&](LogicalOperator& op) { has_join |= op.children.size() > 1; });
  return !has_join && other_rows >= kCostlyBuildRows && driving.estimated_cardinality < other_rows;
}

class Splitter {
 public:
  Splitter(duckdb::Binder& binder, const SplitOptions& options)
      : binder_(binder), context_(binder.context), options_(options) {}

  std::vector<std::shared_ptr<Gather>> Run(OperatorPtr& plan) && {
    Distribution distribution = Place(*plan);
    const bool all_on_workers = distribution.has_value();
    MakeWhole(plan, std::move(distribution));
    if (all_on_workers) gathers_.back()->MarkAsResult();
    return std::move(gathers_);
  }

 private:
  // Rewrites the children of `op`, and tells where `op` itself runs.
  Distribution Place(LogicalOperator& op) {
    if (AsTableScan(op)) return Parts();
    if (DistributesOver(op, 0) || DistributesOver(op, 1)) return PlaceJoin(op);
    if (op.children.size() == 1) return PlaceUnary(op);
    for (size_t child = 0; child < op.children.size(); ++child) {
      const bool recursive = op.type == LogicalOperatorType::LOGICAL_RECURSIVE_CTE && child == 1;
      recursion_depth_ += recursive;
      MakeWhole(op.children[child], PlaceChild(op, child));
      recursion_depth_ -= recursive;
    }
    return std::nullopt;
  }

  // Projection maps name columns by position, and swapping a join's sides further down moves them.
  Distribution PlaceChild(LogicalOperator& op, size_t child) {
    duckdb::vector<duckdb::idx_t>* map = ProjectionMap(op, child);
    if (!map) return Place(*op.children[child]);
    const auto before = op.children[child]->GetColumnBindings();
    Distribution distribution = Place(*op.children[child]);
    const auto after = op.children[child]->GetColumnBindings();
    for (duckdb::idx_t& position : *map) position = std::ranges::find(after, before[position]) - after.begin();
    return distribution;
  }

  Distribution PlaceUnary(LogicalOperator& op) {
    Distribution distribution = PlaceChild(op, 0);
    if (!distribution) return std::nullopt;
    std::vector<pb::AggregateExport> exports;
    switch (op.type) {
      case LogicalOperatorType::LOGICAL_PROJECTION:
      case LogicalOperatorType::LOGICAL_FILTER:
      case LogicalOperatorType::LOGICAL_UNNEST:
        if (MobilityOf(context_, op) != Mobility::kCoordinatorOnly) return distribution;
        break;
      case LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY:
        exports = AddPartialAggregate(binder_, op.Cast<duckdb::LogicalAggregate>());
        break;
      default:
        if (OperatorPtr reducer = MakeReducer(op); reducer && MobilityOf(context_, op) == Mobility::kRepeatable) {
          reducer->SetEstimatedCardinality(op.estimated_cardinality);
          PutAbove(op.children[0], std::move(reducer));
        }
    }
    MakeWhole(op.children[0], std::move(distribution), exports);
    return std::nullopt;
  }

  Distribution PlaceJoin(LogicalOperator& join) {
    const size_t driving = ChooseDrivingSide(join);
    const size_t other = 1 - driving;
    const Delivery delivery = ChooseDelivery(join, driving);
    Distribution distribution = PlaceChild(join, driving);
    if (!distribution || delivery == Delivery::kNone) {
      MakeWhole(join.children[driving], std::move(distribution));
      MakeWhole(join.children[other], PlaceChild(join, other));
      return std::nullopt;
    }
    if (delivery == Delivery::kSent) {
      OperatorPtr& side = join.children[other];
      MakeWhole(side, PlaceChild(join, other));
      side->ResolveOperatorTypes();
      OperatorPtr placeholder = duckdb::make_uniq<duckdb::LogicalEmptyResult>(side->types, side->GetColumnBindings());
      placeholder->SetEstimatedCardinality(side->estimated_cardinality);
      distribution->placeholders.push_back(placeholder.get());
      distribution->inputs.push_back(std::exchange(side, std::move(placeholder)));
    }
    if (driving == 1) SwapSides(join);
    return distribution;
  }

  size_t ChooseDrivingSide(LogicalOperator& join) const {
    if (!DistributesOver(join, 0)) return 1;
    if (!DistributesOver(join, 1)) return 0;
    // A side that boils much input down to a few rows ends on the coordinator, however much it reads.
    if (CanSend(*join.children[0]) != CanSend(*join.children[1])) return CanSend(*join.children[0]) ? 1 : 0;
    return EstimateWork(*join.children[1]) > EstimateWork(*join.children[0]) ? 1 : 0;
  }

  Delivery ChooseDelivery(LogicalOperator& join, size_t driving) const {
    if (MobilityOf(context_, join) == Mobility::kCoordinatorOnly) return Delivery::kNone;
    LogicalOperator& other = *join.children[1 - driving];
    if (IsFilteredBelow(*join.children[driving], other.estimated_cardinality)) return Delivery::kNone;
    const uint64_t work = EstimateWork(other);
    const bool worth_repeating =
        work <= options_.broadcast_bytes / kSmallShare ||
        (work <= options_.broadcast_bytes && work <= EstimateWork(*join.children[driving]) / kMinDrivingRatio);
    if (worth_repeating && IsRepeatable(context_, other)) return Delivery::kComputedByEach;
    return CanSend(other) ? Delivery::kSent : Delivery::kNone;
  }

  // In a recursion the side may differ from one round to the next, and a fragment runs once.
  bool CanSend(LogicalOperator& side) const {
    const std::optional<uint64_t> bytes = BoundResultBytes(side);
    return recursion_depth_ == 0 && bytes && *bytes <= options_.sent_bytes;
  }

  void MakeWhole(OperatorPtr& op, Distribution distribution, const std::vector<pb::AggregateExport>& exports = {}) {
    if (!distribution) return;
    gathers_.push_back(
        std::make_shared<Gather>(gathers_.size() + 1, context_, std::move(op), distribution->placeholders, exports));
    op = MakeGatherOperator(gathers_.back(), std::move(distribution->inputs), recursion_depth_ > 0);
  }

  // A side within this share of the limit is always worth repeating; a larger one only beside a much larger scan.
  static constexpr uint64_t kSmallShare = 16;
  static constexpr uint64_t kMinDrivingRatio = 4;

  duckdb::Binder& binder_;
  duckdb::ClientContext& context_;
  SplitOptions options_;
  int recursion_depth_ = 0;
  std::vector<std::shared_ptr<Gather>> gathers_;
};

}  // namespace

Fragments::Fragments(std::vector<std::shared_ptr<Gather>> gathers) : gathers_(std::move(gathers)) {}

Fragments::~Fragments() {
  for (const auto& gather : gathers_) gather->Close();
}

void Fragments::Start(Exchange& exchange) {
  for (const auto& gather : gathers_) gather->Connect(exchange);
}

std::vector<std::string> Fragments::Describe() const {
  std::vector<std::string> lines;
  for (const auto& gather : gathers_) gather->Describe(lines);
  return lines;
}

std::unique_ptr<Fragments> Split(duckdb::Binder& binder, OperatorPtr& plan, const SplitOptions& options) {
  plan->ResolveOperatorTypes();
  ForEachOperator(*plan,
                  [&](LogicalOperator& op) { op.SetEstimatedCardinality(op.EstimateCardinality(binder.context)); });
  auto fragments = std::make_unique<Fragments>(Splitter(binder, options).Run(plan));
  PushJoinFiltersDown(binder, *plan);
  plan->ResolveOperatorTypes();
  return fragments;
}

}  // namespace varve::sql
