#include "sql/keys/open_ends.h"

#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/operator/list.hpp>

#include <algorithm>
#include <optional>

#include "sql/logical/join_sides.h"
#include "sql/short_cuts.h"

namespace varve::sql {
namespace {

using duckdb::Expression;
using duckdb::ExpressionType;
using duckdb::JoinType;
using duckdb::LogicalType;
using duckdb::Value;

bool IsDayOrTimestamp(const LogicalType& type) {
  return type == LogicalType::DATE || type == LogicalType::TIMESTAMP || type == LogicalType::TIMESTAMP_TZ;
}

// No value of the type is greater, or less. Empty for a type whose ends are not known here.
std::optional<Value> EndOf(const LogicalType& type, bool greatest) {
  if (IsDayOrTimestamp(type)) return greatest ? Value::Infinity(type) : Value::NegativeInfinity(type);
  if (type.IsIntegral()) return greatest ? Value::MaximumValue(type) : Value::MinimumValue(type);
  return std::nullopt;
}

// Whether the two are NULL for the same rows.
bool IsNullWith(const Expression& bound, const Expression& tested) {
  if (bound.Equals(tested)) return true;
  const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(&bound);
  return cast != nullptr && !cast->try_cast && cast->child->Equals(tested) &&
         (IsDayOrTimestamp(tested.return_type) || tested.return_type.IsIntegral());
}

ExpressionPtr IsNull(const Expression& value) {
  auto test =
      duckdb::make_uniq<duckdb::BoundOperatorExpression>(ExpressionType::OPERATOR_IS_NULL, LogicalType::BOOLEAN);
  test->children.push_back(value.Copy());
  return test;
}

ExpressionPtr OrElse(const Expression& value, const Value& otherwise) {
  auto choice =
      duckdb::make_uniq<duckdb::BoundOperatorExpression>(ExpressionType::OPERATOR_COALESCE, value.return_type);
  choice->children.push_back(value.Copy());
  choice->children.push_back(duckdb::make_uniq<duckdb::BoundConstantExpression>(otherwise));
  return choice;
}

// Two comparisons that hold together exactly where `x < end OR end IS NULL` does, or the same with <=, > or >=. The
// first takes NULL for the last value of the type, and the second tells those two apart. Empty for any other term.
Expressions ComparisonsFor(const Expression& term) {
  using enum ExpressionType;
  if (term.GetExpressionType() != CONJUNCTION_OR) return {};
  const Expressions& choices = term.Cast<duckdb::BoundConjunctionExpression>().children;
  const auto null_test = std::ranges::find(choices, OPERATOR_IS_NULL, &Expression::type);
  if (choices.size() != 2 || null_test == choices.end()) return {};
  const Expression& tested = *(*null_test)->Cast<duckdb::BoundOperatorExpression>().children[0];
  const auto* sides =
      dynamic_cast<const duckdb::BoundComparisonExpression*>(choices[null_test == choices.begin() ? 1 : 0].get());
  if (sides == nullptr) return {};
  const bool is_flipped = IsNullWith(*sides->left, tested);
  const Expression& value = is_flipped ? *sides->right : *sides->left;
  const Expression& end = is_flipped ? *sides->left : *sides->right;
  const ExpressionType test = is_flipped ? duckdb::FlipComparisonExpression(sides->type) : sides->type;
  const bool is_upper = test == COMPARE_LESSTHAN || test == COMPARE_LESSTHANOREQUALTO;
  const bool is_lower = test == COMPARE_GREATERTHAN || test == COMPARE_GREATERTHANOREQUALTO;
  const std::optional<Value> last = EndOf(end.return_type, is_upper);
  if (!last || (!is_upper && !is_lower) || !IsNullWith(end, tested) || value.return_type != end.return_type) return {};

  Expressions comparisons;
  const auto add = [&](ExpressionType comparison, ExpressionPtr left, ExpressionPtr right) {
    comparisons.push_back(
        duckdb::make_uniq<duckdb::BoundComparisonExpression>(comparison, std::move(left), std::move(right)));
  };
  add(is_upper ? COMPARE_LESSTHANOREQUALTO : COMPARE_GREATERTHANOREQUALTO, OrElse(value, *last), OrElse(end, *last));
  if (test == COMPARE_LESSTHAN || test == COMPARE_GREATERTHAN) {
    add(COMPARE_DISTINCT_FROM, OrElse(value, *last), end.Copy());
  } else {
    add(COMPARE_LESSTHANOREQUALTO, IsNull(value), IsNull(end));
  }
  return comparisons;
}

// Null unless all of its condition comes down to comparisons of its sides, among which is an equality.
OperatorPtr TakeAsComparisonJoin(duckdb::ClientContext& connection, duckdb::LogicalAnyJoin& join) {
  const bool is_outer = std::ranges::contains(std::array{JoinType::LEFT, JoinType::RIGHT}, join.join_type);
  if (!is_outer || join.condition->IsVolatile()) return nullptr;
  Expressions written = ListOf(join.condition->Copy());
  duckdb::LogicalFilter::SplitPredicates(written);
  Expressions terms;
  for (ExpressionPtr& term : written) {
    Expressions comparisons = ComparisonsFor(*term);
    if (comparisons.empty()) comparisons.push_back(std::move(term));
    std::ranges::move(comparisons, std::back_inserter(terms));
  }
  auto keyed = duckdb::make_uniq<duckdb::LogicalComparisonJoin>(join.join_type);
  Expressions others;
  // It is told of a full join, for which it leaves both sides as they are.
  duckdb::LogicalComparisonJoin::ExtractJoinConditions(connection, JoinType::OUTER, duckdb::JoinRefType::REGULAR,
                                                       join.children[0], join.children[1], terms, keyed->conditions,
                                                       others);
  if (!others.empty() || std::ranges::none_of(keyed->conditions, IsEquality)) return nullptr;
  std::ranges::stable_partition(keyed->conditions, IsEquality);
  keyed->children = std::move(join.children);
  keyed->left_projection_map = join.left_projection_map;
  keyed->right_projection_map = join.right_projection_map;
  if (join.has_estimated_cardinality) keyed->SetEstimatedCardinality(join.estimated_cardinality);
  keyed->ResolveOperatorTypes();
  NoteTaken("open_ends");
  return keyed;
}

}  // namespace

void CompareWithOpenEnds(duckdb::ClientContext& connection, OperatorPtr& plan) {
  for (OperatorPtr& child : plan->children) CompareWithOpenEnds(connection, child);
  if (plan->type != duckdb::LogicalOperatorType::LOGICAL_ANY_JOIN) return;
  if (OperatorPtr keyed = TakeAsComparisonJoin(connection, plan->Cast<duckdb::LogicalAnyJoin>()))
    plan = std::move(keyed);
}

}  // namespace varve::sql
