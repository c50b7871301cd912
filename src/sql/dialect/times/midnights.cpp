#include "sql/dialect/times/midnights.h"

#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/logical_operator_visitor.hpp>

#include "sql/short_cuts.h"

namespace varve::sql::dialect {
namespace {

using duckdb::ClientContext;
using duckdb::ExpressionClass;
using duckdb::LogicalType;
using duckdb::timestamp_t;
using duckdb::Value;

constexpr int64_t kDay = duckdb::Interval::MICROS_PER_DAY;
// Far from the infinities, and from every overflow.
constexpr int64_t kFarthest = 3'000'000 * kDay;

// A local time that lies among the local midnights as this constant does among their instants.
std::optional<Value> AmongMidnights(ClientContext& connection, const duckdb::Expression& constant) {
  Value value;
  if (!constant.IsFoldable() || !duckdb::ExpressionExecutor::TryEvaluateScalar(connection, constant, value) ||
      value.IsNull()) {
    return std::nullopt;
  }
  const auto instant = value.GetValueUnsafe<int64_t>();
  if (instant < -kFarthest || instant > kFarthest) return std::nullopt;
  const auto instant_of = [&](int64_t local) {
    return Value::TIMESTAMP(timestamp_t(local)).CastAs(connection, LogicalType::TIMESTAMP_TZ).GetValueUnsafe<int64_t>();
  };
  const int64_t midnight = duckdb::DateValue::Get(value.CastAs(connection, LogicalType::DATE)).days * kDay;
  // A zone may repeat a midnight, or skip a day.
  if (instant < instant_of(midnight) || instant <= instant_of(midnight - kDay)) return std::nullopt;
  return Value::TIMESTAMP(timestamp_t(instant == instant_of(midnight) ? midnight : midnight + kDay / 2));
}

void CompareLocally(ClientContext& connection, duckdb::Expression& expression) {
  duckdb::ExpressionIterator::EnumerateChildren(expression, [&](Bound& part) { CompareLocally(connection, *part); });
  if (expression.GetExpressionClass() != ExpressionClass::BOUND_COMPARISON) return;
  auto& comparison = expression.Cast<duckdb::BoundComparisonExpression>();
  const bool is_left = LocalMidnightOf(*comparison.left) != nullptr;
  Bound& midnight = is_left ? comparison.left : comparison.right;
  Bound& other = is_left ? comparison.right : comparison.left;
  Bound* local = LocalMidnightOf(*midnight);
  if (const auto limit = local ? AmongMidnights(connection, *other) : std::nullopt) {
    NoteTaken("local_midnights");
    midnight = std::move(*local);
    other = BindConstant(*limit);
  }
}

}  // namespace

Bound* LocalMidnightOf(duckdb::Expression& instant) {
  if (instant.GetExpressionClass() != ExpressionClass::BOUND_CAST || instant.return_type != LogicalType::TIMESTAMP_TZ) {
    return nullptr;
  }
  Bound& local = instant.Cast<duckdb::BoundCastExpression>().child;
  const auto* call = dynamic_cast<duckdb::BoundFunctionExpression*>(local.get());
  const bool fits = call && call->function.name == "date_trunc" && call->children[1]->return_type == LogicalType::DATE;
  return fits ? &local : nullptr;
}

void CompareMidnightsLocally(ClientContext& connection, duckdb::LogicalOperator& plan) {
  for (const auto& input : plan.children) CompareMidnightsLocally(connection, *input);
  duckdb::LogicalOperatorVisitor::EnumerateExpressions(plan, [&](Bound* root) { CompareLocally(connection, **root); });
}

}  // namespace varve::sql::dialect
