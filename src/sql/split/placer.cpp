#include "sql/split/placer.h"

#include <algorithm>
#include <ranges>

#include "sql/aggregates/mobility.h"
#include "sql/estimates/cardinality.h"
#include "sql/estimates/estimates.h"
#include "sql/estimates/key_filter.h"
#include "sql/logical/join_sides.h"
#include "sql/object_scan.h"

namespace varve::sql {
namespace {

using duckdb::LogicalOperator;
using duckdb::LogicalOperatorType;

// One key with this many values spreads rows well enough, and later steps can more often use its partitioning.
constexpr double kEnoughValues = 10'000;
// Rows that only need spreading are routed by this many of their columns.
constexpr size_t kMaxArbitraryKeys = 3;
// Scanning again is repaid only if the coordinator would otherwise merge tens of megabytes in its one thread.
constexpr size_t kMostSurprise = 32;
constexpr size_t kLeastExpectedBytes = 1 << 20;

// The operator that drops, from any part of the input of `op`, rows that `op` would drop too. Null if there is none.
OperatorPtr MakeReducer(LogicalOperator& op) {
  const std::optional<uint64_t> rows = RowsUpToLimit(op);
  if (!rows) return nullptr;
  if (op.type == LogicalOperatorType::LOGICAL_LIMIT) {
    return duckdb::make_uniq<duckdb::LogicalLimit>(duckdb::BoundLimitNode::ConstantValue(static_cast<int64_t>(*rows)),
                                                   duckdb::BoundLimitNode());
  }
  duckdb::vector<duckdb::BoundOrderByNode> orders;
  for (const duckdb::BoundOrderByNode& order : op.Cast<duckdb::LogicalTopN>().orders) orders.push_back(order.Copy());
  return duckdb::make_uniq<duckdb::LogicalTopN>(std::move(orders), *rows, 0);
}

Partitioning PartitioningOf(LogicalShuffled& leaf) {
  const Expressions columns = ColumnsOf(leaf);
  Keys keys;
  for (const uint32_t stored : leaf.stage().key_positions) {
    const auto position = std::ranges::find(leaf.positions(), stored);
    if (position == leaf.positions().end()) return {};
    keys.push_back(columns[position - leaf.positions().begin()].get());
  }
  return Partitioning(keys);
}

bool ReadsOnlyWithin(LogicalOperator& op, std::vector<duckdb::idx_t> tables, bool has_outer_keys) {
  switch (op.type) {
    case LogicalOperatorType::LOGICAL_CTE_REF:
      return std::ranges::contains(tables, op.Cast<duckdb::LogicalCTERef>().cte_index);
    case LogicalOperatorType::LOGICAL_DELIM_GET:
      return has_outer_keys;
    case LogicalOperatorType::LOGICAL_DELIM_JOIN: {
      const size_t outer = op.Cast<duckdb::LogicalComparisonJoin>().delim_flipped;
      return ReadsOnlyWithin(*op.children[outer], tables, has_outer_keys) &&
             ReadsOnlyWithin(*op.children[1 - outer], tables, true);
    }
    case LogicalOperatorType::LOGICAL_MATERIALIZED_CTE:
    case LogicalOperatorType::LOGICAL_RECURSIVE_CTE:
      tables.push_back(op.Cast<duckdb::LogicalCTE>().table_index);
      [[fallthrough]];
    default:
      return std::ranges::all_of(op.children,
                                 [&](OperatorPtr& child) { return ReadsOnlyWithin(*child, tables, has_outer_keys); });
  }
}

}  // namespace

bool InvolvesWorkers(LogicalOperator& plan) {
  return AsTableScan(plan) || AsObjectScan(plan) || dynamic_cast<LogicalShuffled*>(&plan) ||
         std::ranges::any_of(plan.children, [](OperatorPtr& child) { return InvolvesWorkers(*child); });
}

bool IsSelfContained(LogicalOperator& plan) { return ReadsOnlyWithin(plan, {}, false); }

void Placer::PlaceQuery(OperatorPtr& plan, std::span<const size_t> cluster_keys) {
  const Distribution rows = PlaceKeepingOrder(plan);
  if (!cluster_keys.empty()) return PlaceClustered(plan, rows, cluster_keys);
  if (rows) steps_.Gather(plan, Stage::Output::kResult);
}

Distribution Placer::Place(OperatorPtr& op) {
  if (!InvolvesWorkers(*op)) return std::nullopt;
  const uint64_t input_rows = op->children.size() == 1 ? op->children[0]->estimated_cardinality : 0;
  const LogicalOperator* before = op.get();
  path_.push_back(op.get());
  Distribution distribution = PlaceOperator(op);
  path_.pop_back();
  if (op.get() == before) ReviseEstimate(context_, *op, input_rows);
  return distribution;
}

Distribution Placer::PlaceOperator(OperatorPtr& op) {
  if (AsTableScan(*op) || AsObjectScan(*op) || dynamic_cast<LogicalKeyFilter*>(op.get())) return Partitioning();
  if (auto* leaf = dynamic_cast<LogicalShuffled*>(op.get())) return PartitioningOf(*leaf);
  switch (op->type) {
    using enum LogicalOperatorType;
    case LOGICAL_PROJECTION:
    case LOGICAL_FILTER:
    case LOGICAL_UNNEST:
      return PlaceRowByRow(*op);
    case LOGICAL_LIMIT:
    case LOGICAL_TOP_N:
      return PlaceLimit(*op);
    case LOGICAL_AGGREGATE_AND_GROUP_BY:
      return PlaceAggregate(op);
    case LOGICAL_DISTINCT:
      return PlaceDistinct(op->Cast<duckdb::LogicalDistinct>());
    case LOGICAL_WINDOW:
      return PlaceWindow(op);
    case LOGICAL_UNION:
      return PlaceUnion(op);
    case LOGICAL_EXCEPT:
    case LOGICAL_INTERSECT:
      return PlaceSetComparison(op->Cast<duckdb::LogicalSetOperation>());
    case LOGICAL_ORDER_BY:
      return PlaceSort(op);
    case LOGICAL_COMPARISON_JOIN:
    case LOGICAL_ANY_JOIN:
    case LOGICAL_ASOF_JOIN:
    case LOGICAL_CROSS_PRODUCT:
      return PlaceJoin(*op);
    case LOGICAL_DELIM_JOIN:
      return PlaceCorrelatedJoin(op->Cast<duckdb::LogicalComparisonJoin>());
    case LOGICAL_MATERIALIZED_CTE:
      return PlaceCommonTable(op);
    default:
      return PlaceOnCoordinator(*op);
  }
}

Distribution Placer::PlaceChild(LogicalOperator& op, size_t child) {
  Distribution distribution;
  KeepingProjection(op, child, [&] { distribution = Place(op.children[child]); });
  return distribution;
}

// For a reader that takes the columns by position. It may change their bindings.
Distribution Placer::PlaceKeepingOrder(OperatorPtr& op) {
  if (op->type == LogicalOperatorType::LOGICAL_PROJECTION) return Place(op);
  const Bindings before = op->GetColumnBindings();
  Expressions columns = ColumnsOf(*op);
  Distribution distribution = Place(op);
  if (op->GetColumnBindings() == before) return distribution;
  const duckdb::idx_t table_index = binder_.GenerateTableIndex();
  if (distribution) distribution = distribution->Renamed(KeysOf(columns), table_index);
  PutProjectionAbove(op, table_index, std::move(columns));
  return distribution;
}

Distribution Placer::PlaceOnCoordinator(LogicalOperator& op) {
  for (size_t child = 0; child < op.children.size(); ++child) {
    const bool recursive = op.type == LogicalOperatorType::LOGICAL_RECURSIVE_CTE && child == 1;
    recursion_depth_ += recursive;
    Gather(op.children[child], PlaceChild(op, child));
    recursion_depth_ -= recursive;
  }
  return std::nullopt;
}

Distribution Placer::PlaceRowByRow(LogicalOperator& op) {
  Distribution input = PlaceChild(op, 0);
  if (!input || MobilityOf(context_, op) == Mobility::kCoordinatorOnly) return Gather(op.children[0], input);
  if (op.type != LogicalOperatorType::LOGICAL_PROJECTION) return input;
  return input->Renamed(KeysOf(op.expressions), op.Cast<duckdb::LogicalProjection>().table_index);
}

Distribution Placer::PlaceLimit(LogicalOperator& op) {
  const Distribution input = PlaceChild(op, 0);
  if (!input) return std::nullopt;
  if (OperatorPtr reducer = MakeReducer(op); reducer && MobilityOf(context_, op) == Mobility::kRepeatable) {
    reducer->SetEstimatedCardinality(op.estimated_cardinality);
    PutAbove(op.children[0], std::move(reducer));
  }
  return Gather(op.children[0], input);
}

Distribution Placer::Gather(OperatorPtr& op, const Distribution& distribution) {
  if (distribution) steps_.Gather(op, Stage::Output::kGathered, recursion_depth_ > 0);
  return std::nullopt;
}

Distribution Placer::GatherGroups(OperatorPtr& op, const Distribution& distribution, double bytes) {
  Gather(op, distribution);
  if (const std::shared_ptr<Stage> stage = options_.shuffles_all_groups ? nullptr : GatheredStage(*op))
    stage->GiveUpAfter(kMostSurprise * std::max(static_cast<size_t>(bytes), kLeastExpectedBytes));
  return std::nullopt;
}

Partitioning Placer::Partition(OperatorPtr& op, const Partitioning& now, const Keys& keys,
                               const std::optional<pb::Folding>& folding) {
  if (now.IsBy(keys)) return now;
  steps_.ShuffleByHash(op, keys, folding);
  return Partitioning(keys);
}

Partitioning Placer::BringTogether(OperatorPtr& op, const Partitioning& now, const Keys& candidates,
                                   const std::optional<pb::Folding>& folding) {
  return now.FindIn(candidates) ? now : Partition(op, now, Pick(candidates, ChooseKeys(*op, candidates)), folding);
}

std::vector<size_t> Placer::ChooseKeys(LogicalOperator& op, const Keys& candidates) {
  auto all = std::views::iota(size_t{0}, candidates.size()) | std::ranges::to<std::vector>();
  if (all.size() < 2) return all;
  // Integers hash faster, and are what later joins use. Later groups and distinct counts seldom go by an exact time.
  // A UUID names one thing, so it spreads even few rows as well as all keys together would.
  const double enough = std::min(kEnoughValues, static_cast<double>(op.estimated_cardinality) / 2);
  const auto merit = [&](size_t index) {
    const double values = EstimateGroups(context_, op, {candidates[index]});
    const duckdb::LogicalType& type = candidates[index]->return_type;
    const bool is_enough = values >= (type == duckdb::LogicalType::UUID ? enough : kEnoughValues);
    return std::tuple(is_enough, is_enough && type.IsIntegral(), is_enough && !type.IsTemporal(), values);
  };
  const size_t best = std::ranges::max(all, {}, merit);
  return std::get<0>(merit(best)) ? std::vector{best} : all;
}

Distribution Placer::Materialize(OperatorPtr& op, const Distribution& distribution, const Keys& candidates) {
  if (dynamic_cast<LogicalEarlierResult*>(op.get())) return distribution;
  if (!distribution) {
    steps_.Compute(op);
    return std::nullopt;
  }
  const Expressions columns = ColumnsOf(*op);
  Keys possible = candidates.empty() ? KeysOf(columns) : candidates;
  Keys keys = Pick(possible, distribution->FindIn(possible).value_or(ChooseKeys(*op, possible)));
  if (candidates.empty() && keys.size() > kMaxArbitraryKeys) keys.resize(kMaxArbitraryKeys);
  return Partition(op, {}, keys);
}

Distribution Placer::SendToWorkers(OperatorPtr& op, const Distribution& distribution) {
  op->ResolveOperatorTypes();
  if (distribution || !IsSelfContained(*op) || EstimateResultBytes(*op) >= options_.sent_bytes) return distribution;
  Materialize(op, distribution, {});
  return FitsEveryWorker(*op) ? Distribution(Partitioning()) : std::nullopt;
}

Distribution Placer::Rebind(OperatorPtr& op, const Partitioning& now, const std::vector<uint32_t>& positions,
                            Bindings bindings) {
  Materialize(op, now, {});
  op = op->Cast<LogicalShuffled>().Select(positions, std::move(bindings));
  return Place(op);
}

// A key is evaluated once for the route and again by the operator that needs it.
Keys Placer::WithoutVolatile(Keys keys) {
  std::erase_if(keys, [&](const auto* key) { return MobilityOf(context_, *key) != Mobility::kRepeatable; });
  return keys;
}

bool Placer::IsSurelySmall(LogicalOperator& op) const {
  const std::optional<uint64_t> rows = BoundRows(op);
  op.ResolveOperatorTypes();
  return rows && IsFew(static_cast<double>(*rows)) && *rows * EstimateRowBytes(op.types) <= options_.sent_bytes;
}

}  // namespace varve::sql
