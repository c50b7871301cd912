// Operators that need equal rows to meet: aggregates, DISTINCT, windows and set operations.

#include <algorithm>
#include <ranges>

#include "sql/plan/pruning.h"
#include "sql/split/cardinality.h"
#include "sql/split/key_sources.h"
#include "sql/split/mobility.h"
#include "sql/split/partial_aggregate.h"
#include "sql/split/placer.h"

namespace varve::sql {
namespace {

using duckdb::LogicalAggregate;
using duckdb::LogicalOperator;

// Fewer groups than this cannot keep a warehouse busy.
constexpr double kTooFewToSpread = 1000;
constexpr double kMostGroupsForSets = 10'000;
// With this many groups, one run of a fragment rarely sees a group twice, unless its rows lie together.
constexpr double kTooManyToShrink = 1'000'000;

// Whether the keys come from scans, and none of those is clustered by them.
bool LieScattered(OperatorPtr& input, const Keys& keys) {
  std::vector<KeySource> sources;
  for (const duckdb::Expression* key : keys) sources.append_range(FindKeySources(input, *key));
  return !sources.empty() && std::ranges::none_of(sources, [](const KeySource& source) {
    return IsClusteredBy(*source.scan, source.column);
  });
}

Keys GroupsOfEverySet(const LogicalAggregate& aggregate) {
  Keys groups;
  for (size_t i = 0; i < aggregate.groups.size(); ++i) {
    const auto has_group = [&](const duckdb::GroupingSet& set) { return set.contains(i); };
    if (std::ranges::all_of(aggregate.grouping_sets, has_group)) groups.push_back(aggregate.groups[i].get());
  }
  return groups;
}

// Whether the parts can compute the grouping sets themselves, and mark each row with the set that it belongs to.
bool CanKeepSetsApart(const LogicalAggregate& aggregate) {
  constexpr size_t kMaxMarkedGroups = 62;
  const auto& sets = aggregate.grouping_sets;
  const auto is_repeated = [&](const duckdb::GroupingSet& set) { return std::ranges::count(sets, set) > 1; };
  const auto has_twin = [&](const ExpressionPtr& group) {
    return std::ranges::count_if(aggregate.groups, [&](const ExpressionPtr& other) { return other->Equals(*group); }) >
           1;
  };
  return sets.size() > 1 && aggregate.groups.size() <= kMaxMarkedGroups && std::ranges::none_of(sets, is_repeated) &&
         std::ranges::none_of(aggregate.groups, has_twin) && ToleratesEmptyParts(aggregate);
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

  if (groups >= kTooManyToShrink && !IsFew(groups)) {
    const Keys keys = WithoutVolatile(GroupsOfEverySet(aggregate));
    if (keys.size() == aggregate.groups.size() && LieScattered(child, keys)) {
      return BringTogether(child, *input, keys).Renamed(aggregate.groups, aggregate.group_index);
    }
  }

  // Sets of integers suit few groups only: they cannot spill, and the coordinator unites them one by one.
  const Distincts distincts = IsFew(groups) && groups <= kMostGroupsForSets ? Distincts::kAsSets : Distincts::kAsGroups;
  const std::optional<Keys> extra_groups = FindExtraGroups(context_, aggregate, distincts);
  double partial_rows = groups;
  if (!extra_groups || !extra_groups->empty()) {
    partial_rows = static_cast<double>(child->estimated_cardinality);
    if (extra_groups) partial_rows = std::min(partial_rows, groups * EstimateGroups(context_, *child, *extra_groups));
    if (!IsFew(partial_rows) && groups < kTooFewToSpread && SpreadDistinctArguments(aggregate, *input)) {
      return Gather(child, input);
    }
  }
  const bool sets_apart = CanKeepSetsApart(aggregate);
  if (extra_groups) AddPartialAggregate(binder_, aggregate, distincts);
  const Keys keys = WithoutVolatile(GroupsOfEverySet(aggregate));
  if (IsFew(partial_rows)) return Gather(child, input);
  if (keys.empty())
    return extra_groups && extra_groups->empty() && sets_apart ? SpreadGroupingSets(op) : Gather(child, input);
  return BringTogether(child, {}, keys).Renamed(aggregate.groups, aggregate.group_index);
}

// For sets that share no group. `op` is in two halves, of which the first groups by all the groups.
Distribution Placer::SpreadGroupingSets(OperatorPtr& op) {
  auto& merge = op->Cast<LogicalAggregate>();
  OperatorPtr& child = merge.children[0];
  auto& partial = child->Cast<LogicalAggregate>();
  const size_t groups = merge.groups.size();
  partial.grouping_sets = merge.grouping_sets;
  partial.groupings_index = binder_.GenerateTableIndex();
  partial.grouping_functions = merge.grouping_functions;
  std::ranges::copy(std::views::iota(size_t{0}, groups), std::back_inserter(partial.grouping_functions.emplace_back()));
  partial.group_stats.clear();
  Expressions marks = ColumnsOf(partial);
  marks.erase(marks.begin(), marks.end() - std::ssize(partial.grouping_functions));

  Partitioning spread = Partition(child, {}, KeysOf(merge.groups));
  // Where no part has run, the empty set lacks its row.
  if (child->estimated_cardinality == 0) return Gather(child, spread);

  Bindings bindings = merge.GetColumnBindings();
  std::vector<uint32_t> positions;
  const auto add_positions = [&](size_t first, size_t count) {
    positions.append_range(std::views::iota(static_cast<uint32_t>(first), static_cast<uint32_t>(first + count)));
  };
  add_positions(0, groups);
  add_positions(groups + marks.size(), merge.expressions.size());
  add_positions(groups, merge.grouping_functions.size());
  for (ExpressionPtr& mark : marks) merge.groups.push_back(std::move(mark));
  merge.grouping_sets.clear();
  merge.grouping_functions.clear();
  merge.group_stats.clear();
  merge.SetEstimatedCardinality(child->estimated_cardinality);
  return Rebind(op, spread.Renamed(merge.groups, merge.group_index), positions, std::move(bindings));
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
  Distribution input = PlaceChild(distinct, 0);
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

Distribution Placer::PlaceWindow(OperatorPtr& op) {
  LogicalOperator& window = *op;
  OperatorPtr& child = window.children[0];
  Distribution input = PlaceChild(window, 0);
  if (!input || MobilityOf(context_, window) == Mobility::kCoordinatorOnly) return Gather(child, input);
  const Keys keys = WithoutVolatile(PartitionsOfEveryWindow(window));
  if (input->FindIn(keys)) return input;
  if (IsSurelySmall(*child)) return Gather(child, input);
  if (!keys.empty()) return BringTogether(child, *input, keys);

  const auto keys_of = [&](const ExpressionPtr& call) {
    return WithoutVolatile(KeysOf(call->Cast<duckdb::BoundWindowExpression>().partitions));
  };
  if (std::ranges::any_of(window.expressions, &Keys::empty, keys_of)) return Gather(child, input);
  Bindings bindings = window.GetColumnBindings();
  Partitioning spread = *input;
  for (ExpressionPtr& call : window.expressions) {
    spread = BringTogether(child, spread, keys_of(call));
    OperatorPtr single = duckdb::make_uniq<duckdb::LogicalWindow>(binder_.GenerateTableIndex());
    single->expressions.push_back(std::move(call));
    single->SetEstimatedCardinality(child->estimated_cardinality);
    PutAbove(child, std::move(single));
  }
  op = OperatorPtr(std::move(child));
  return Rebind(op, spread, FirstPositions(op->GetColumnBindings().size()), std::move(bindings));
}

// A small input on the coordinator must not draw a large one there.
std::array<Distribution, 2> Placer::PlaceSetInputs(LogicalOperator& op) {
  std::array inputs = {PlaceKeepingOrder(op.children[0]), PlaceKeepingOrder(op.children[1])};
  for (const size_t side : {0, 1}) {
    if (inputs[1 - side] && !IsSurelySmall(*op.children[1 - side]))
      inputs[side] = SendToWorkers(op.children[side], inputs[side]);
  }
  return inputs;
}

Distribution Placer::PlaceUnion(OperatorPtr& op) {
  auto& both = op->Cast<duckdb::LogicalSetOperation>();
  if (!both.setop_all) {
    both.setop_all = true;
    PutAbove(op, DistinctOver(ColumnsOf(both), both.estimated_cardinality));
    return Place(op);
  }
  const std::array inputs = PlaceSetInputs(both);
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
  const std::array inputs = PlaceSetInputs(comparison);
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
