// Joins. One side is computed by each worker, or else it is computed first, and its size decides between broadcasting
// it and shuffling both.

#include <algorithm>

#include "sql/aggregates/mobility.h"
#include "sql/estimates/cardinality.h"
#include "sql/estimates/estimates.h"
#include "sql/estimates/key_filter.h"
#include "sql/kernels/choice.h"
#include "sql/kernels/pipeline.h"
#include "sql/logical/join_sides.h"
#include "sql/logical/statement_state.h"
#include "sql/split/look_ups.h"
#include "sql/split/placer.h"

namespace varve::sql {
namespace {

using duckdb::JoinType;
using duckdb::LogicalOperator;
using duckdb::LogicalOperatorType;

// A side within this share of the limit is always worth repeating; a larger one only as a look-up.
constexpr uint64_t kSmallShare = 16;
// Building this many rows, on all workers together, costs about as much as one more stage.
constexpr uint64_t kRowsPerStage = 500'000;
// One thread builds a broadcast while its worker's others wait, so few large workers lose as much as this many small
// ones.
constexpr uint64_t kLeastWaitingThreads = 8;
// Shuffling a row costs about as much as building this many.
constexpr uint64_t kBuildsPerShuffledRow = 1;
// A bit for each key is this many times cheaper to make than a hash table.
constexpr uint64_t kKeysPerBuild = 8;
// A side whose keys can filter the other goes first even if it is this many times as large.
constexpr uint64_t kMaxFirstSideRatio = 4;

size_t ChooseFirstSide(LogicalOperator& join) {
  if (!DistributesOver(join, 1) && !MayFilter(join, 1)) return 1;
  if (dynamic_cast<LogicalEarlierResult*>(join.children[0].get()) && MayFilter(join, 1)) return 0;
  const bool only_left_filters = MayFilter(join, 1) && DropsRows(*join.children[0]) && !DropsRows(*join.children[1]);
  const uint64_t ratio = only_left_filters ? kMaxFirstSideRatio : 1;
  return join.children[0]->estimated_cardinality / ratio < join.children[1]->estimated_cardinality ? 0 : 1;
}

// Whether the join only asks if `side` has an integer, which the kernels answer from a bit for each key.
bool OnlyTestsKeys(LogicalOperator& join, size_t side) {
  if (join.type != LogicalOperatorType::LOGICAL_COMPARISON_JOIN) return false;
  const auto& test = join.Cast<duckdb::LogicalComparisonJoin>();
  return test.join_type == (side == 1 ? JoinType::SEMI : JoinType::RIGHT_SEMI) && !test.predicate &&
         test.conditions.size() == 1 && test.conditions[0].comparison == duckdb::ExpressionType::COMPARE_EQUAL &&
         kernels::IsNarrowInteger(test.conditions[0].left->return_type);
}

// The kernels sieve a scan by a semi join of the same fragment, so a filter by the same `keys` would only repeat that.
void DropKeyFilter(OperatorPtr& op, LogicalOperator& keys) {
  if (op->children.empty() || kernels::GroupsRows(*op)) return;
  if (!dynamic_cast<LogicalKeyFilter*>(op.get())) return DropKeyFilter(op->children[0], keys);
  const auto* own = dynamic_cast<LogicalShuffled*>(op->children[1]->children[0].get());
  const auto* joined = dynamic_cast<LogicalShuffled*>(&keys);
  if (own && joined && &own->stage() == &joined->stage() && joined->positions().size() == 1)
    op = OperatorPtr(std::move(op->children[0]));
}

// Rows that an outer join fills with NULLs are not where their keys would be.
Partitioning AfterJoin(JoinType type, Partitioning left, Partitioning right) {
  if (type == JoinType::INNER) left.AddAliases(right);
  if (type == JoinType::OUTER) return {};
  const bool keeps_right = type == JoinType::RIGHT || type == JoinType::RIGHT_SEMI || type == JoinType::RIGHT_ANTI;
  return keeps_right ? right : left;
}

}  // namespace

Distribution Placer::PlaceJoin(LogicalOperator& join) {
  if (!InvolvesWorkers(join) || MobilityOf(context_, join) == Mobility::kCoordinatorOnly)
    return PlaceOnCoordinator(join);
  if (const std::optional<size_t> side = FindRepeatedSide(join)) {
    PruneByRepeatedSide(join, *side);
    if (Distribution driving = PlaceChild(join, 1 - *side)) {
      // The other side may have turned out to need a shuffle, after which nothing is looked up.
      const bool is_large = EstimateWork(*join.children[*side]) >= options_.repeated_bytes;
      if (is_large && IsSelfContained(join) && !IsLookUp(context_, join, *side))
        return PlaceJoinInSteps(join, 1 - *side, driving);
      NoteTaken("repeated_sides");
      if (*side == 0) SwapSides(join);
      return driving;
    }
    return Gather(join.children[*side], PlaceChild(join, *side));
  }
  if (!IsSelfContained(join)) return PlaceOnCoordinator(join);
  const size_t first = ChooseFirstSide(join);
  return PlaceJoinInSteps(join, first, PlaceChild(join, first));
}

std::optional<size_t> Placer::FindRepeatedSide(LogicalOperator& join) {
  join.ResolveOperatorTypes();
  if (!short_cuts_.Allows("repeated_sides")) return std::nullopt;
  if ((BoundsClusteredScan(join, 0) || BoundsClusteredScan(join, 1)) && IsSelfContained(join)) return std::nullopt;
  const std::array work = {EstimateWork(*join.children[0]), EstimateWork(*join.children[1])};
  const auto may_repeat = [&](size_t side) {
    LogicalOperator& other = *join.children[1 - side];
    if (!DistributesOver(join, 1 - side) || !InvolvesWorkers(other) || options_.repeated_bytes == 0) return false;
    // A side that boils much input down to a few rows ends on the coordinator, however much it reads.
    const bool other_ends =
        IsSurelySmall(other) && *BoundRows(other) * EstimateRowBytes(other.types) < work[1 - side] / kSmallShare;
    return !other_ends && IsRepeatable(context_, *join.children[side]);
  };
  const auto is_small = [&](size_t side) { return work[side] <= options_.repeated_bytes / kSmallShare; };
  const auto is_cheap_look_up = [&](size_t side) {
    return IsCheapLookUp(context_, join, side, {CountWorkers(), RoomOnWorkers()});
  };

  const size_t smaller = work[0] < work[1] ? 0 : 1;
  const std::array rows = {RowsOfLargestTable(*join.children[0]), RowsOfLargestTable(*join.children[1])};
  const size_t dimension = rows[0] < rows[1] ? 0 : 1;
  if (rows[0] != rows[1] && rows[dimension] != 0 && may_repeat(dimension)) {
    const bool tries_look_up = short_cuts_.Forces("late_filters") || short_cuts_.Forces("turned_joins");
    if ((dimension == smaller && is_small(dimension) && !tries_look_up) || is_cheap_look_up(dimension))
      return dimension;
  }
  for (const size_t side : {smaller, 1 - smaller}) {
    if (work[side] >= options_.repeated_bytes || !may_repeat(side)) continue;
    // A few narrow columns of a large table are still many rows to index, in the one thread that a small table gets.
    const uint64_t other_rows = join.children[1 - side]->estimated_cardinality;
    const bool should_drive = rows[side] >= rows[1 - side] && DistributesOver(join, side) &&
                              join.children[side]->estimated_cardinality > std::max(kRowsPerStage, other_rows);
    if (should_drive) continue;
    if (is_small(side) || (side == smaller && rows[0] == rows[1] && is_cheap_look_up(side))) return side;
  }
  return std::nullopt;
}

Distribution Placer::PlaceJoinInSteps(LogicalOperator& join, size_t first, const Distribution& placed) {
  const size_t second = 1 - first;
  std::array<Keys, 2> keys = FindJoinKeys(join);
  if (MobilityOf(context_, join) != Mobility::kRepeatable) keys = {};
  std::array<Distribution, 2> inputs;
  const auto gather_both = [&] {
    Gather(join.children[0], inputs[0]);
    return Gather(join.children[1], inputs[1]);
  };
  // A few rows are better off inside the next plan than in a shuffle.
  const auto materialize = [&](size_t side) {
    OperatorPtr& child = join.children[side];
    if (dynamic_cast<LogicalEarlierResult*>(child.get())) return;
    if (DistributesOver(join, 1 - side) && IsSurelySmall(*child)) inputs[side] = Gather(child, inputs[side]);
    inputs[side] = Materialize(child, inputs[side], keys[side]);
  };

  inputs[first] = placed;
  const bool could_spread = DistributesOver(join, second) || !keys[first].empty();
  const bool small =
      !DistributesOver(join, second) && IsSurelySmall(*join.children[0]) && IsSurelySmall(*join.children[1]);
  if (could_spread && !small && InvolvesWorkers(*join.children[second])) {
    materialize(first);
    if (!std::ranges::contains(self_filtered_, &join)) FilterByKeys(join, first);
  }
  inputs[second] = PlaceChild(join, second);
  if (small || (!inputs[0] && !inputs[1])) return gather_both();

  for (const size_t side : {0, 1}) {
    const bool draws_other =
        !DistributesOver(join, 1 - side) && inputs[1 - side] && !IsSurelySmall(*join.children[1 - side]);
    if (draws_other && !keys[side].empty()) inputs[side] = SendToWorkers(join.children[side], inputs[side]);
  }
  const bool can_shuffle = inputs[0] && inputs[1] && !keys[0].empty();
  const auto partitioned_by = [&](size_t side) {
    return can_shuffle ? inputs[side]->FindIn(keys[side]) : std::nullopt;
  };
  if (inputs[second] && DistributesOver(join, second) && FitsEveryWorker(*join.children[first])) {
    const bool aligned = partitioned_by(first) && partitioned_by(first) == partitioned_by(second);
    const bool cheaper = !aligned && IsBroadcastCheaper(join, first);
    if (!can_shuffle || cheaper || options_.always_broadcast) return Broadcast(join, first, *inputs[second]);
  }
  if (!can_shuffle) {
    if (!inputs[first] || !DistributesOver(join, first)) return gather_both();
    if (!inputs[second] && (IsSurelySmall(*join.children[first]) ||
                            EstimateResultBytes(*join.children[second]) > options_.broadcast_bytes)) {
      return gather_both();
    }
    materialize(second);
    return FitsEveryWorker(*join.children[second]) ? Broadcast(join, second, *inputs[first]) : gather_both();
  }

  const size_t larger = join.children[1]->estimated_cardinality > join.children[0]->estimated_cardinality;
  std::optional<std::vector<size_t>> chosen =
      partitioned_by(larger).or_else([&] { return partitioned_by(1 - larger); });
  if (!chosen) chosen = ChooseKeys(*join.children[larger], keys[larger]);
  Partitioning left = Partition(join.children[0], *inputs[0], Pick(keys[0], *chosen));
  Partitioning right = Partition(join.children[1], *inputs[1], Pick(keys[1], *chosen));
  auto& comparison = join.Cast<duckdb::LogicalComparisonJoin>();
  Partitioning result = AfterJoin(comparison.join_type, std::move(left), std::move(right));
  if (NeedsNullWitness(comparison)) AddNullWitness(comparison);
  if (CanSwapSides(comparison) && join.children[0]->estimated_cardinality < join.children[1]->estimated_cardinality) {
    SwapSides(join);
  }
  return result;
}

bool Placer::FitsEveryWorker(LogicalOperator& op) const {
  const auto* rows = dynamic_cast<LogicalEarlierResult*>(&op);
  return rows && rows->bytes() < (dynamic_cast<LogicalShuffled*>(&op) ? options_.broadcast_bytes : options_.sent_bytes);
}

bool Placer::IsBroadcastCheaper(LogicalOperator& join, size_t side) {
  const LogicalOperator& other = *join.children[1 - side];
  const uint64_t builds = join.children[side]->estimated_cardinality / (OnlyTestsKeys(join, side) ? kKeysPerBuild : 1);
  const uint64_t repeated_builds = builds * (std::max(CountWorkers(), kLeastWaitingThreads) - 1);
  return options_.gathered_rows > 0 &&
         repeated_builds <= kRowsPerStage + other.estimated_cardinality * kBuildsPerShuffledRow;
}

Distribution Placer::Broadcast(LogicalOperator& join, size_t side, Partitioning other) {
  if (auto* leaf = dynamic_cast<LogicalShuffled*>(join.children[side].get())) leaf->whole = true;
  if (OnlyTestsKeys(join, side) && kernels::IsAllowed(context_))
    DropKeyFilter(join.children[1 - side], *join.children[side]);
  if (side == 0) SwapSides(join);
  return other;
}

// Without a match, `x IN (subquery)` depends on whether the subquery has any row, and any NULL. So every partition gets
// one more of its rows, which has a NULL if any has.
void Placer::AddNullWitness(duckdb::LogicalComparisonJoin& join) {
  OperatorPtr& rows = join.children[1];
  Materialize(rows, Partitioning(), FindJoinKeys(join)[1]);
  const auto project_keys = [&](OperatorPtr& op) {
    Expressions keys;
    for (const duckdb::JoinCondition& condition : join.conditions) keys.push_back(condition.right->Copy());
    PutProjectionAbove(op, binder_.GenerateTableIndex(), std::move(keys));
  };
  OperatorPtr witness = rows->Cast<LogicalShuffled>().Alias(rows->GetColumnBindings());
  project_keys(witness);
  project_keys(rows);

  duckdb::vector<duckdb::BoundOrderByNode> nulls_first;
  Expressions keys = ColumnsOf(*witness);
  for (size_t i = 0; i < keys.size(); ++i) {
    if (ComparesNulls(join.conditions[i])) continue;
    auto is_null = duckdb::make_uniq<duckdb::BoundOperatorExpression>(duckdb::ExpressionType::OPERATOR_IS_NULL,
                                                                      duckdb::LogicalType::BOOLEAN);
    is_null->children.push_back(std::move(keys[i]));
    nulls_first.emplace_back(duckdb::OrderType::DESCENDING, duckdb::OrderByNullType::NULLS_LAST, std::move(is_null));
  }
  PutAbove(witness, duckdb::make_uniq<duckdb::LogicalTopN>(std::move(nulls_first), 1, 0));
  witness->SetEstimatedCardinality(1);
  Materialize(witness, Place(witness), {});

  const uint64_t count = rows->estimated_cardinality;
  rows = duckdb::make_uniq<duckdb::LogicalSetOperation>(binder_.GenerateTableIndex(), keys.size(), std::move(rows),
                                                        std::move(witness), LogicalOperatorType::LOGICAL_UNION, true);
  rows->SetEstimatedCardinality(count);
  keys = ColumnsOf(*rows);
  for (size_t i = 0; i < keys.size(); ++i) join.conditions[i].right = std::move(keys[i]);
  join.right_projection_map.clear();
}

uint64_t Placer::RoomOnWorkers() const {
  constexpr uint64_t kAssumedBytes = 1 << 30;
  const auto& ask = StatementState::Find(context_)->context.operator_bytes;
  const uint64_t bytes = ask ? ask() : 0;
  return kernels::RoomForLookUps(bytes != 0 ? bytes : kAssumedBytes);
}

uint64_t Placer::CountWorkers() {
  if (workers_ > 0) return workers_;
  workers_ = 1;
  const StatementContext& session = StatementState::Find(context_)->context;
  const auto name = session.settings.find("warehouse");
  if (name == session.settings.end()) return workers_;
  for (const catalog::pb::Warehouse& warehouse : session.snapshot->Warehouses()) {
    if (warehouse.name() == name->second) workers_ = std::max<uint64_t>(warehouse.size(), 1);
  }
  return workers_;
}

}  // namespace varve::sql
