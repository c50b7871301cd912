#include "sql/aggregates/partial_aggregate.h"

#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>

#include <algorithm>
#include <optional>

#include "sql/aggregates/aggregate_export.h"
#include "sql/aggregates/best_text.h"
#include "sql/aggregates/distinct_count.h"
#include "sql/aggregates/mobility.h"
#include "sql/aggregates/quantiles.h"
#include "sql/aggregates/repeating_columns.h"
#include "sql/aggregates/round_trip.h"
#include "sql/aggregates/set_functions.h"
#include "sql/short_cuts.h"

namespace varve::sql {
namespace {

using duckdb::BoundAggregateExpression;
using duckdb::ColumnBinding;
using duckdb::LogicalAggregate;

bool KeepsNulls(const std::string& name) { return name == "first" || name == "arbitrary" || name == "last"; }

// Whether applying it to its own partial results gives its result.
bool MergesItself(const BoundAggregateExpression& aggregate, bool grouped) {
  const std::string& name = aggregate.function.name;
  if (name == kDistinctSet) return true;
  if (aggregate.children.size() != 1 || aggregate.children[0]->return_type != aggregate.return_type) return false;
  if (name == "min" || name == "max" || name == "any_value") return true;
  // These keep NULLs, so they must not see the NULL of a part that had no rows.
  return KeepsNulls(name) && grouped && !aggregate.filter;
}

// Nothing if the aggregate needs its rows.
std::optional<pb::AggregateExport> ChooseExport(duckdb::ClientContext& context, LogicalAggregate& op,
                                                const BoundAggregateExpression& aggregate, Distincts distincts) {
  pb::AggregateExport how;
  if (aggregate.order_bys) return std::nullopt;
  const bool counts_members = aggregate.function.name == kCountMembers;
  // Sets that differ may still share members.
  if (counts_members && distincts == Distincts::kDisjoint) return std::nullopt;
  if (aggregate.IsDistinct() && distincts != Distincts::kDisjoint) {
    if (distincts == Distincts::kAsGroups || (aggregate.function.name != "count" && !counts_members))
      return std::nullopt;
    const duckdb::Expression& value = *aggregate.children[0];
    const auto domain = FindDomain(context, value, *op.children[0]);
    if (!domain || (domain->size() == 0 && distincts == Distincts::kAsSets &&
                    !HashSetsFit(context, value.return_type, *op.children[0]))) {
      return std::nullopt;
    }
    *how.mutable_distinct_values() = *domain;
  } else if (distincts == Distincts::kAsSets && IsQuantileOfNumbers(aggregate)) {
    how.set_value_list(true);
  } else if (ChoosesText(aggregate)) {
    how.set_ranked_text(true);
  } else if (HasPlainState(aggregate)) {
    how.set_state(true);
  } else if (!MergesItself(aggregate, !op.groups.empty())) {
    return std::nullopt;
  }
  return how;
}

// Makes `expression` a group of `partial`, and leaves a reference to that group in its place.
void MoveToGroups(ExpressionPtr& expression, LogicalAggregate& partial) {
  const auto is_same = [&](const ExpressionPtr& group) { return !group->IsVolatile() && group->Equals(*expression); };
  const size_t index = std::ranges::find_if(partial.groups, is_same) - partial.groups.begin();
  auto reference = duckdb::make_uniq<duckdb::BoundColumnRefExpression>(expression->GetName(), expression->return_type,
                                                                       ColumnBinding(partial.group_index, index));
  if (index == partial.groups.size()) partial.groups.push_back(std::move(expression));
  expression = std::move(reference);
}

// Whatever the grouping sets are, the parts group by all their columns.
duckdb::unique_ptr<PartialAggregate> TakeGroups(duckdb::Binder& binder, LogicalAggregate& aggregate) {
  const duckdb::idx_t group_index = binder.GenerateTableIndex();
  auto partial = duckdb::make_uniq<PartialAggregate>(group_index, binder.GenerateTableIndex(), Expressions());
  partial->SetEstimatedCardinality(aggregate.estimated_cardinality);
  for (size_t i = 0; i < aggregate.groups.size(); ++i) {
    MoveToGroups(aggregate.groups[i], *partial);
    if (partial->group_stats.size() == partial->groups.size()) continue;
    const bool known = i < aggregate.group_stats.size() && aggregate.group_stats[i];
    partial->group_stats.push_back(known ? aggregate.group_stats[i]->ToUnique() : nullptr);
  }
  return partial;
}

}  // namespace

std::optional<Keys> FindExtraGroups(duckdb::ClientContext& context, LogicalAggregate& aggregate, Distincts distincts) {
  Keys groups;
  for (const ExpressionPtr& expression : aggregate.expressions) {
    const auto& call = expression->Cast<BoundAggregateExpression>();
    if (ChooseExport(context, aggregate, call, distincts)) continue;
    if (!call.IsDistinct() || call.children.empty() || distincts == Distincts::kDisjoint) return std::nullopt;
    duckdb::ExpressionIterator::EnumerateChildren(call,
                                                  [&](const duckdb::Expression& read) { groups.push_back(&read); });
  }
  return groups;
}

bool ToleratesEmptyParts(const LogicalAggregate& aggregate) {
  return std::ranges::none_of(aggregate.expressions, [](const ExpressionPtr& call) {
    return KeepsNulls(call->Cast<BoundAggregateExpression>().function.name);
  });
}

PartialAggregate& AddPartialAggregate(duckdb::Binder& binder, LogicalAggregate& aggregate, Distincts distincts,
                                      int part_bits) {
  duckdb::ClientContext& context = binder.context;
  std::vector<std::optional<pb::AggregateExport>> choices;
  for (const ExpressionPtr& expression : aggregate.expressions) {
    choices.push_back(ChooseExport(context, aggregate, expression->Cast<BoundAggregateExpression>(), distincts));
    if (choices.back() && choices.back()->has_distinct_values()) {
      choices.back()->mutable_distinct_values()->set_part_bits(part_bits);
      NoteTaken("distinct_sets");
    }
  }
  std::vector<uint32_t> repeating_columns = FindRepeatingColumns(context, aggregate);
  duckdb::unique_ptr<PartialAggregate> partial = TakeGroups(binder, aggregate);
  partial->repeating_columns = std::move(repeating_columns);
  for (size_t i = 0; i < choices.size(); ++i) {
    ExpressionPtr& expression = aggregate.expressions[i];
    if (!choices[i]) {
      // DISTINCT ignores repeats, so the parts drop them by grouping on all that the aggregate reads.
      duckdb::ExpressionIterator::EnumerateChildren(*expression,
                                                    [&](ExpressionPtr& child) { MoveToGroups(child, *partial); });
      continue;
    }
    // A state fits only the very function that made it, which is the one that the worker's deserialiser finds.
    ExpressionPtr part = AfterRoundTrip(context, *expression)->Copy();
    auto& call = part->Cast<BoundAggregateExpression>();
    if (distincts != Distincts::kDisjoint) call.aggr_type = duckdb::AggregateType::NON_DISTINCT;
    const ColumnBinding column(partial->aggregate_index, partial->expressions.size());
    expression = duckdb::make_uniq<AggregateHalf>(call, *choices[i], column);
    partial->expressions.push_back(duckdb::make_uniq<AggregateHalf>(call, *choices[i], std::nullopt));
  }
  partial->group_stats.resize(partial->groups.size());
  PutAbove(aggregate.children[0], std::move(partial));
  return static_cast<PartialAggregate&>(*aggregate.children[0]);
}

void AddEarlierMerge(duckdb::Binder& binder, LogicalAggregate& merge) {
  duckdb::unique_ptr<LogicalAggregate> earlier = TakeGroups(binder, merge);
  for (ExpressionPtr& expression : merge.expressions) {
    const auto& half = dynamic_cast<const AggregateHalf&>(*expression);
    const auto& plain = half.plain->Cast<BoundAggregateExpression>();
    auto passing = duckdb::make_uniq<AggregateHalf>(plain, half.how, half.merged_column, true);
    const ColumnBinding column(earlier->aggregate_index, earlier->expressions.size());
    expression = duckdb::make_uniq<AggregateHalf>(plain, *passing->sent, column);
    earlier->expressions.push_back(std::move(passing));
  }
  PutAbove(merge.children[0], std::move(earlier));
}

}  // namespace varve::sql
