// Operators that need equal rows to meet: aggregates, DISTINCT, windows and set operations.

#include <algorithm>

#include "sql/split/cardinality.h"
#include "sql/split/mobility.h"
#include "sql/split/partial_aggregate.h"
#include "sql/split/placer.h"

namespace varve::sql {
namespace {

using duckdb::LogicalAggregate;
using duckdb::LogicalOperator;

// Fewer groups than this cannot keep a warehouse busy.
constexpr double kTooFewToSpread = 1000;

Keys GroupsOfEverySet(const LogicalAggregate& aggregate) {
  Keys groups;
  for (size_t i = 0; i < aggregate.groups.size(); ++i) {
    const auto has_group = [&](const duckdb::GroupingSet& set) { return set.contains(i); };
    if (std::ranges::all_of(aggregate.grouping_sets, has_group)) groups.push_back(aggregate.groups[i].get());
  }
  return groups;
}

Keys PartitionsOfEveryWindow(const LogicalOperator& window) {
  Keys keys = KeysOf(window.expressions[0]->Cast<duckdb::BoundWindowExpression>().partitions);
  for (const ExpressionPtr& call : window.expressions) {
    const Expressions& partitions = call->Cast<duckdb::BoundWindowExpression>().partitions;
    std::erase_if(keys, [&](const auto* key) {
      return std::ranges::none_of(partitions, [&](const ExpressionPtr& other) { return other->Equals(*key); });
    });
  }
  return keys;
}

OperatorPtr DistinctOver(Expressions targets, uint64_t rows) {
  auto distinct = duckdb::make_uniq<duckdb::LogicalDistinct>(std::move(targets), duckdb::DistinctType::DISTINCT);
  distinct->SetEstimatedCardinality(rows);
  return distinct;
}

}  // namespace

Distribution Placer::PlaceAggregate(OperatorPtr& op) {
  auto& aggregate = op->Cast<LogicalAggregate>();
  OperatorPtr& child = aggregate.children[0];
  const Distribution input = PlaceChild(aggregate, 0);
  if (!input || MobilityOf(context_, aggregate) == Mobility::kCoordinatorOnly) return Gather(child, input);

  const double groups = EstimateGroups(context_, aggregate);
  aggregate.SetEstimatedCardinality(static_cast<uint64_t>(groups));
  if (input->FindIn(GroupsOfEverySet(aggregate))) return input->Renamed(aggregate.groups, aggregate.group_index);

  // Sets of integers suit few groups only: they cannot spill.
  const Distincts distincts = IsFew(groups) ? Distincts::kAsSets : Distincts::kAsGroups;
  const std::optional<Keys> extra_groups = FindExtraGroups(context_, aggregate, distincts);
  double partial_rows = groups;
  if (!extra_groups || !extra_groups->empty()) {
    partial_rows = static_cast<double>(child->estimated_cardinality);
    if (extra_groups) partial_rows = std::min(partial_rows, groups * EstimateGroups(context_, *child, *extra_groups));
    if (!IsFew(partial_rows) && groups < kTooFewToSpread && SpreadDistinctArguments(aggregate, *input)) {
      return Gather(child, input);
    }
  }
  if (extra_groups) AddPartialAggregate(binder_, aggregate, distincts);
  const Keys keys = WithoutVolatile(GroupsOfEverySet(aggregate));
  if (IsFew(partial_rows) || keys.empty()) return Gather(child, input);
  return BringTogether(child, {}, keys).Renamed(aggregate.groups, aggregate.group_index);
}

// Once equal arguments have met, each part can finish with its own, and only plain states are left to merge.
bool Placer::SpreadDistinctArguments(LogicalAggregate& aggregate, const Partitioning& input) {
  if (aggregate.grouping_sets.size() > 1 || !FindExtraGroups(context_, aggregate, Distincts::kDisjoint)) return false;
  const Expressions* arguments = nullptr;
  for (const ExpressionPtr& expression : aggregate.expressions) {
    const auto& call = expression->Cast<duckdb::BoundAggregateExpression>();
    if (!call.IsDistinct()) continue;
    if (arguments && !duckdb::Expression::ListEquals(*arguments, call.children)) return false;
    arguments = &call.children;
  }
  const Keys keys = arguments ? WithoutVolatile(KeysOf(*arguments)) : Keys();
  if (keys.empty()) return false;
  BringTogether(aggregate.children[0], input, keys);
  AddPartialAggregate(binder_, aggregate, Distincts::kDisjoint);
  return true;
}

Distribution Placer::PlaceDistinct(duckdb::LogicalDistinct& distinct) {
  OperatorPtr& child = distinct.children[0];
  const Distribution input = PlaceChild(distinct, 0);
  if (!input || MobilityOf(context_, distinct) != Mobility::kRepeatable) return Gather(child, input);
  const Keys targets = KeysOf(distinct.distinct_targets);
  const double rows = EstimateGroups(context_, *child, targets);
  distinct.SetEstimatedCardinality(static_cast<uint64_t>(rows));
  if (input->FindIn(targets)) return input;

  auto reducer = duckdb::make_uniq<duckdb::LogicalDistinct>(distinct.distinct_type);
  for (const duckdb::Expression* target : targets) reducer->distinct_targets.push_back(target->Copy());
  if (distinct.order_by) reducer->order_by = distinct.order_by->Copy();
  reducer->SetEstimatedCardinality(distinct.estimated_cardinality);
  PutAbove(child, std::move(reducer));
  return IsFew(rows) ? Gather(child, input) : BringTogether(child, {}, targets);
}

Distribution Placer::PlaceWindow(LogicalOperator& window) {
  OperatorPtr& child = window.children[0];
  const Distribution input = PlaceChild(window, 0);
  if (!input || MobilityOf(context_, window) == Mobility::kCoordinatorOnly) return Gather(child, input);
  const Keys keys = WithoutVolatile(PartitionsOfEveryWindow(window));
  if (input->FindIn(keys)) return input;
  return keys.empty() || IsSurelySmall(*child) ? Gather(child, input) : BringTogether(child, *input, keys);
}

Distribution Placer::PlaceUnion(OperatorPtr& op) {
  auto& both = op->Cast<duckdb::LogicalSetOperation>();
  if (!both.setop_all) {
    both.setop_all = true;
    PutAbove(op, DistinctOver(ColumnsOf(both), both.estimated_cardinality));
    return Place(op);
  }
  std::vector<Distribution> inputs;
  for (OperatorPtr& child : both.children) inputs.push_back(PlaceKeepingOrder(child));
  const bool in_parts = std::ranges::all_of(inputs, &Distribution::has_value);
  for (size_t i = 0; i < inputs.size(); ++i) {
    OperatorPtr& child = both.children[i];
    if (in_parts) {
      PutProjectionAbove(child, both.table_index, ColumnsOf(*child));
    } else {
      Gather(child, inputs[i]);
    }
  }
  return in_parts ? Distribution(Partitioning()) : std::nullopt;
}

Distribution Placer::PlaceSetComparison(duckdb::LogicalSetOperation& comparison) {
  std::vector<Distribution> inputs;
  for (OperatorPtr& child : comparison.children) inputs.push_back(PlaceKeepingOrder(child));
  const bool spread = std::ranges::all_of(inputs, &Distribution::has_value) &&
                      !(IsSurelySmall(*comparison.children[0]) && IsSurelySmall(*comparison.children[1]));
  const std::vector<size_t> chosen = ChooseKeys(*comparison.children[0], KeysOf(ColumnsOf(*comparison.children[0])));
  for (size_t i = 0; i < inputs.size(); ++i) {
    OperatorPtr& child = comparison.children[i];
    if (inputs[i] && !comparison.setop_all)
      PutAbove(child, DistinctOver(ColumnsOf(*child), child->estimated_cardinality));
    if (spread) {
      Partition(child, *inputs[i], Pick(KeysOf(ColumnsOf(*child)), chosen));
    } else {
      Gather(child, inputs[i]);
    }
  }
  if (!spread) return std::nullopt;
  return Partitioning(Pick(KeysOf(ColumnsOf(comparison)), chosen));
}

}  // namespace varve::sql
