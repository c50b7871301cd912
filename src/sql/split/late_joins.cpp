#include "sql/split/late_joins.h"

#include <duckdb/planner/logical_operator_visitor.hpp>
#include <duckdb/planner/operator/list.hpp>

#include <algorithm>
#include <ranges>

#include "sql/aggregates/mobility.h"
#include "sql/estimates/cardinality.h"
#include "sql/kernels/pipeline.h"
#include "sql/logical/column_replacement.h"
#include "sql/logical/join_sides.h"
#include "sql/row_rules/ruled_scans.h"

namespace varve::sql {
namespace {

using duckdb::ColumnBinding;
using duckdb::JoinType;
using duckdb::LogicalComparisonJoin;
using duckdb::LogicalOperator;
using duckdb::LogicalOperatorType;

// Grouping before a join on ranges costs a further stage, so it must spare the join most of its rows.
constexpr double kFewestRowsPerRangeKey = 8;

void ForEachExpression(LogicalOperator& op, const auto& visit) {
  duckdb::LogicalOperatorVisitor::EnumerateExpressions(op, [&](ExpressionPtr* expression) { visit(*expression); });
}

bool Reads(const duckdb::Expression& expression, const Bindings& columns) {
  const Bindings used = ColumnsUsedBy(expression);
  return std::ranges::find_first_of(columns, used) != columns.end();
}

// Whether a join on its first input could as well be made above it.
bool LetsJoinsPass(duckdb::ClientContext& context, LogicalOperator& op) {
  constexpr std::array kTypes = {JoinType::INNER, JoinType::LEFT, JoinType::SEMI, JoinType::ANTI, JoinType::MARK};
  const bool is_join = op.type == LogicalOperatorType::LOGICAL_COMPARISON_JOIN &&
                       std::ranges::contains(kTypes, op.Cast<LogicalComparisonJoin>().join_type);
  return (is_join || op.type == LogicalOperatorType::LOGICAL_FILTER) &&
         MobilityOf(context, op) == Mobility::kRepeatable;
}

// Such a side is one that each worker computes for itself, and so can again.
bool ReadsOnlyTables(LogicalOperator& op) {
  if (op.children.empty()) return AsTableScan(op) != nullptr;
  return std::ranges::all_of(op.children, [](OperatorPtr& child) { return ReadsOnlyTables(*child); });
}

bool IsFilteredLate(LogicalOperator& side) {
  if (!side.children.empty()) return IsFilteredLate(*side.children[0]);
  return AsTableScan(side) != nullptr && AsTableScan(side)->scan.is_filtered_late();
}

bool IsPlainLookUp(LogicalComparisonJoin& join) {
  return (join.join_type == JoinType::INNER || join.join_type == JoinType::LEFT) && !join.predicate &&
         ReadsOnlyTables(*join.children[1]) && !IsFilteredLate(*join.children[1]) &&
         std::ranges::all_of(join.conditions, [](const auto& condition) {
           return condition.comparison == duckdb::ExpressionType::COMPARE_EQUAL &&
                  kernels::EqualsByBytes(condition.left->return_type);
         });
}

bool IsOnRanges(LogicalOperator& op) {
  if (op.type != LogicalOperatorType::LOGICAL_COMPARISON_JOIN) return false;
  const auto& join = op.Cast<LogicalComparisonJoin>();
  return join.join_type == JoinType::INNER && !join.predicate &&
         std::ranges::all_of(join.conditions, [](const duckdb::JoinCondition& condition) {
           return !IsEquality(condition) && kernels::EqualsByBytes(condition.left->return_type);
         });
}

LogicalOperator& UnderProjections(LogicalOperator& op) {
  LogicalOperator& child = *op.children[0];
  return child.type == LogicalOperatorType::LOGICAL_PROJECTION ? UnderProjections(child) : child;
}

// Whether rows that agree in the final `groups` agree in the condition's left side. The side's own key would unite all
// the rows that a left join finds no partner for.
bool IsRoutingKey(const Expressions& groups, const LogicalComparisonJoin& join,
                  const duckdb::JoinCondition& condition) {
  return std::ranges::any_of(groups, [&](const ExpressionPtr& group) {
    return group->Equals(*condition.left) ||
           (join.join_type == JoinType::INNER && IsEquality(condition) && group->Equals(*condition.right));
  });
}

// A projection would hide the joins' keys from the aggregate.
void InlineProjections(duckdb::LogicalAggregate& aggregate) {
  constexpr int kMostProjections = 3;
  OperatorPtr& child = aggregate.children[0];
  for (int i = 0; i < kMostProjections && child->type == LogicalOperatorType::LOGICAL_PROJECTION; ++i) {
    if (std::ranges::any_of(child->expressions, &duckdb::Expression::IsVolatile)) return;
    ForEachExpression(aggregate, [&](ExpressionPtr& expression) {
      ReplaceColumns(expression, [&](ColumnBinding column) { return child->expressions[column.column_index]->Copy(); });
    });
    child = OperatorPtr(std::move(child->children[0]));
  }
}

void ShowAllColumns(LogicalOperator& op) {
  if (op.type == LogicalOperatorType::LOGICAL_FILTER) return op.Cast<duckdb::LogicalFilter>().projection_map.clear();
  op.Cast<LogicalComparisonJoin>().left_projection_map.clear();
}

// Whether `op` is `a JOIN (b JOIN c)` on keys of `b`, which the kernels run as they would `(a JOIN b) JOIN c`.
bool HasJoinInSide(LogicalOperator& op) {
  const auto is_inner = [](LogicalOperator& join) {
    return join.type == LogicalOperatorType::LOGICAL_COMPARISON_JOIN &&
           join.Cast<LogicalComparisonJoin>().join_type == JoinType::INNER &&
           !join.Cast<LogicalComparisonJoin>().predicate;
  };
  if (!is_inner(op) || !is_inner(*op.children[1]) || !IsFilteredLate(*op.children[1])) return false;
  const Bindings further = op.children[1]->children[1]->GetColumnBindings();
  return std::ranges::none_of(op.Cast<LogicalComparisonJoin>().conditions,
                              [&](const auto& condition) { return Reads(*condition.right, further); });
}

// Makes it the latter, so that `c` can wait by itself.
void LiftJoinsOutOfSides(duckdb::ClientContext& context, OperatorPtr& op) {
  if (!LetsJoinsPass(context, *op)) return;
  if (HasJoinInSide(*op)) {
    OperatorPtr upper = std::move(op->children[1]);
    op->children[1] = std::move(upper->children[0]);
    for (LogicalOperator* join : {op.get(), upper.get()}) {
      join->Cast<LogicalComparisonJoin>().left_projection_map.clear();
      join->Cast<LogicalComparisonJoin>().right_projection_map.clear();
    }
    upper->SetEstimatedCardinality(op->estimated_cardinality);
    upper->children[0] = std::move(op);
    op = std::move(upper);
  }
  KeepingProjection(*op, 0, [&] { LiftJoinsOutOfSides(context, op->children[0]); });
}

OperatorPtr SemiJoinLike(duckdb::ClientContext& context, LogicalComparisonJoin& join, OperatorPtr rows) {
  auto semi = duckdb::make_uniq<LogicalComparisonJoin>(JoinType::SEMI);
  for (const duckdb::JoinCondition& condition : join.conditions) {
    duckdb::JoinCondition& copy = semi->conditions.emplace_back();
    copy.left = condition.left->Copy();
    copy.right = condition.right->Copy();
    copy.comparison = condition.comparison;
  }
  semi->children.push_back(std::move(rows));
  semi->children.push_back(join.children[1]->Copy(context));
  PrepareEstimates(context, *semi->children[1]);
  semi->children[1]->SetEstimatedCardinality(join.children[1]->estimated_cardinality);
  semi->SetEstimatedCardinality(join.estimated_cardinality);
  return semi;
}

}  // namespace

LateJoins::LateJoins(duckdb::Binder& binder, duckdb::LogicalAggregate& aggregate, double most_growth)
    : LateJoins(binder, aggregate) {
  if (!MayWait()) return;
  InlineProjections(aggregate);
  LiftJoinsOutOfSides(binder.context, aggregate.children[0]);

  Bindings needed;
  for (const ExpressionPtr& call : aggregate.expressions) needed.append_range(ColumnsUsedBy(*call));
  for (OperatorPtr* op = aggregate.children.data(); LetsJoinsPass(binder.context, **op); op = (*op)->children.data()) {
    if ((*op)->type == LogicalOperatorType::LOGICAL_COMPARISON_JOIN) Consider(*op, needed, most_growth);
    ForEachExpression(**op, [&](const ExpressionPtr& expression) { needed.append_range(ColumnsUsedBy(*expression)); });
  }
}

LateJoins LateJoins::OnRanges(duckdb::Binder& binder, duckdb::LogicalAggregate& aggregate) {
  LateJoins late(binder, aggregate);
  if (!IsOnRanges(UnderProjections(aggregate)) || !late.MayWait()) return late;
  InlineProjections(aggregate);
  OperatorPtr& child = aggregate.children[0];
  if (!IsOnRanges(*child)) return late;
  LogicalOperator& rows = *child->children[0];
  const Bindings columns = child->children[1]->GetColumnBindings();
  const std::optional<Keys> supplied = late.GroupsSuppliedBy(columns);
  if (!supplied) return late;

  Keys keys = KeysOf(aggregate.groups);
  std::erase_if(keys, [&](const duckdb::Expression* group) { return std::ranges::contains(*supplied, group); });
  // These will be computed also for rows that have no partner, which must raise no error.
  Keys early = keys;
  for (const ExpressionPtr& call : aggregate.expressions) {
    duckdb::ExpressionIterator::EnumerateChildren(*call,
                                                  [&](const duckdb::Expression& read) { early.push_back(&read); });
  }
  const auto needs_join = [&](const auto* value) { return Reads(*value, columns) || MayFail(*value); };
  if (std::ranges::any_of(early, needs_join)) return late;

  for (const duckdb::JoinCondition& condition : child->Cast<LogicalComparisonJoin>().conditions) {
    const auto is_same = [&](const duckdb::Expression* key) { return key->Equals(*condition.left); };
    if (std::ranges::none_of(keys, is_same)) keys.push_back(condition.left.get());
  }
  const double groups = EstimateGroups(binder.context, rows, keys);
  if (groups * kFewestRowsPerRangeKey <= static_cast<double>(rows.estimated_cardinality))
    late.joins_.push_back({.place = &child, .columns = columns});
  return late;
}

bool LateJoins::MayWait() const {
  return aggregate_.grouping_sets.size() <= 1 && aggregate_.grouping_functions.empty() &&
         MobilityOf(binder_.context, aggregate_) == Mobility::kRepeatable &&
         LetsJoinsPass(binder_.context, UnderProjections(aggregate_));
}

std::optional<Keys> LateJoins::GroupsSuppliedBy(const Bindings& columns) const {
  Keys supplied;
  for (const ExpressionPtr& group : aggregate_.groups) {
    if (!Reads(*group, columns)) continue;
    const auto is_own = [&](ColumnBinding column) { return std::ranges::contains(columns, column); };
    if (!std::ranges::all_of(ColumnsUsedBy(*group), is_own)) return std::nullopt;
    supplied.push_back(group.get());
  }
  return supplied;
}

void LateJoins::Consider(OperatorPtr& op, const Bindings& needed, double most_growth) {
  auto& join = op->Cast<LogicalComparisonJoin>();
  LogicalOperator& side = *join.children[1];
  const Bindings columns = side.GetColumnBindings();
  if (!IsPlainLookUp(join) || std::ranges::find_first_of(needed, columns) != needed.end()) return;
  Keys supplied = GroupsSuppliedBy(columns).value_or(Keys());
  if (supplied.empty()) return;

  Keys keys;
  Keys routing;
  for (const duckdb::JoinCondition& condition : join.conditions) {
    keys.push_back(condition.right.get());
    if (IsRoutingKey(aggregate_.groups, join, condition)) routing.push_back(condition.right.get());
  }
  supplied.append_range(routing);
  duckdb::ClientContext& context = binder_.context;
  const double growth = std::max(EstimateGroups(context, side, keys) / EstimateGroups(context, side, supplied), 1.0);
  if (growth_ * growth > most_growth) return;
  growth_ *= growth;
  joins_.push_back({.place = &op, .columns = columns, .routes = EstimateGroups(context, side, routing)});
}

bool LateJoins::IsSupplied(const duckdb::Expression& group) const {
  return std::ranges::any_of(joins_, [&](const Join& join) { return Reads(group, join.columns); });
}

double LateJoins::EstimateRoutes() const {
  Keys kept = KeysOf(aggregate_.groups);
  std::erase_if(kept, [&](const duckdb::Expression* group) { return IsSupplied(*group); });
  double routes = EstimateGroups(binder_.context, *aggregate_.children[0], kept);
  for (const Join& join : joins_) routes = std::max(routes, join.routes);
  return routes;
}

// The new groups are those that no join supplies, and then the keys of each join.
void LateJoins::Postpone() {
  own_groups_ = std::exchange(aggregate_.groups, {});
  own_statistics_ = TakeKeyStatistics(aggregate_);
  own_sets_ = std::exchange(aggregate_.grouping_sets, {});
  for (const ExpressionPtr& group : own_groups_) {
    if (IsSupplied(*group)) continue;
    routing_.push_back(aggregate_.groups.size());
    aggregate_.groups.push_back(group->Copy());
  }
  for (OperatorPtr* op = aggregate_.children.data(); op != joins_.back().place; op = (*op)->children.data()) {
    ShowAllColumns(**op);
  }
  for (Join& late : joins_ | std::views::reverse) {
    late.taken = std::move(*late.place);
    auto& join = late.taken->Cast<LogicalComparisonJoin>();
    for (const duckdb::JoinCondition& condition : join.conditions) {
      if (IsRoutingKey(own_groups_, join, condition)) routing_.push_back(aggregate_.groups.size());
      aggregate_.groups.push_back(condition.left->Copy());
    }
    OperatorPtr rows = std::move(join.children[0]);
    if (join.join_type == JoinType::INNER && !IsOnRanges(join))
      rows = SemiJoinLike(binder_.context, join, std::move(rows));
    *late.place = std::move(rows);
  }
}

Keys LateJoins::RoutingKeys() const { return Pick(KeysOf(aggregate_.groups), routing_); }

void LateJoins::Restore() {
  auto earlier = std::make_move_iterator(aggregate_.groups.begin());
  for (ExpressionPtr& group : own_groups_) {
    if (!IsSupplied(*group)) group = *earlier++;
  }
  OperatorPtr& child = aggregate_.children[0];
  for (Join& late : joins_ | std::views::reverse) {
    auto& join = late.taken->Cast<LogicalComparisonJoin>();
    for (duckdb::JoinCondition& condition : join.conditions) condition.left = *earlier++;
    join.left_projection_map.clear();
    join.right_projection_map.clear();
    join.SetEstimatedCardinality(child->estimated_cardinality);
    join.children[0] = std::move(child);
    child = std::move(late.taken);
  }
  aggregate_.groups = std::move(own_groups_);
  aggregate_.group_stats = std::move(own_statistics_);
  aggregate_.grouping_sets = std::move(own_sets_);
}

void DropUnreadColumns(duckdb::Binder& binder, duckdb::LogicalAggregate& aggregate) {
  OperatorPtr& child = aggregate.children[0];
  const Bindings all = child->GetColumnBindings();
  const Expressions columns = ColumnsOf(*child);
  const duckdb::idx_t table_index = binder.GenerateTableIndex();
  Expressions read;
  ForEachExpression(aggregate, [&](ExpressionPtr& expression) {
    ReplaceColumns(expression, [&](ColumnBinding binding) {
      const duckdb::Expression& column = *columns.at(std::ranges::find(all, binding) - all.begin());
      const size_t position =
          std::ranges::find_if(read, [&](const ExpressionPtr& known) { return known->Equals(column); }) - read.begin();
      if (position == read.size()) read.push_back(column.Copy());
      return duckdb::make_uniq<duckdb::BoundColumnRefExpression>(column.return_type,
                                                                 ColumnBinding(table_index, position));
    });
  });
  if (!read.empty()) PutProjectionAbove(child, table_index, std::move(read));
}

}  // namespace varve::sql
