#include "sql/run/zone_use.h"

#include <duckdb/planner/column_binding_map.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/logical_operator_visitor.hpp>
#include <duckdb/planner/operator/logical_get.hpp>
#include <duckdb/planner/operator/logical_projection.hpp>

#include <algorithm>
#include <array>

#include "sql/bind/fixed_literals.h"
#include "sql/logical/clock.h"
#include "sql/logical/expression_parts.h"
#include "sql/logical/open_conditions.h"

namespace varve::sql {
namespace {

using duckdb::Expression;
using duckdb::LogicalTypeId;
using enum duckdb::LogicalOperatorType;

constexpr auto kCallsWithoutZone = std::to_array<std::string_view>(
    {"array_extract", "epoch", "epoch_ms", "epoch_us", "get_current_timestamp", "greatest", "isfinite", "isinf",
     "least", "list_extract", "list_value", "now", "pg_in_utc", "row", "struct_extract", "struct_pack", "to_timestamp",
     "transaction_timestamp"});
// They pass on their inputs' columns by name, or have an expression for each that they read.
constexpr std::array kOperatorsThatNameColumns = {
    LOGICAL_FILTER,          LOGICAL_ORDER_BY,      LOGICAL_LIMIT,    LOGICAL_WINDOW,
    LOGICAL_COMPARISON_JOIN, LOGICAL_CROSS_PRODUCT, LOGICAL_ANY_JOIN, LOGICAL_AGGREGATE_AND_GROUP_BY};

bool HasZone(const Expression& part) { return DependsOnZone(part.return_type); }

// Days and months have their length from the calendar.
bool IsFixedSpan(const Expression& span) {
  if (IsCallOf(span, std::array{"to_hours", "to_minutes", "to_seconds"})) return true;
  const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(&span);
  const auto* constant = dynamic_cast<const duckdb::BoundConstantExpression*>(cast ? cast->child.get() : &span);
  if (constant == nullptr || span.return_type.id() != LogicalTypeId::INTERVAL) return false;
  duckdb::Value value = constant->value;
  if (!value.DefaultTryCastAs(duckdb::LogicalType::INTERVAL) || value.IsNull()) return false;
  const duckdb::interval_t interval = duckdb::IntervalValue::Get(value);
  return interval.months == 0 && interval.days == 0;
}

bool ConvertsItself(const Expression& part) {
  if (const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(&part)) {
    const Expression& operand = *cast->child;
    if (!HasZone(part) && !HasZone(operand)) return false;
    // As in PostgreSQL, a quoted time is read once, in the zone in which its query was opened.
    return operand.return_type != part.return_type && operand.return_type.id() != LogicalTypeId::SQLNULL &&
           !IsWrittenText(operand);
  }
  const auto* call = dynamic_cast<const duckdb::BoundFunctionExpression*>(&part);
  if (call == nullptr || IsCallOf(part, kCallsWithoutZone)) return false;
  if (AsOpenUse(part)) return false;  // The condition that takes its place is judged by itself.
  const auto& arguments = call->children;
  if (arguments.size() < 2 && IsClockFunction(call->function.name)) return true;
  if (arguments.size() == 2 && IsCallOf(part, std::array{"timezone"})) return false;  // It names its zone.
  if (IsCallOf(part, std::array{"+", "-"}) &&
      std::ranges::any_of(arguments, [](const auto& each) { return IsFixedSpan(*each); }))
    return false;
  return HasZone(part) || std::ranges::any_of(arguments, [](const auto& each) { return HasZone(*each); });
}

// `read` has the columns that the operators above name. With `reads_all`, they take the others too.
bool Converts(duckdb::LogicalOperator& op, duckdb::column_binding_set_t& read, bool reads_all) {
  const auto converts = [&](const Expression& expression) {
    return HasPart(expression, [&](const Expression& part) {
      if (part.GetExpressionClass() == duckdb::ExpressionClass::BOUND_COLUMN_REF)
        read.insert(part.Cast<duckdb::BoundColumnRefExpression>().binding);
      return ConvertsItself(part);
    });
  };
  bool found = false;
  if (op.type == LOGICAL_PROJECTION) {
    const duckdb::idx_t table = op.Cast<duckdb::LogicalProjection>().table_index;
    for (size_t i = 0; i < op.expressions.size() && !found; ++i)
      found = (reads_all || read.contains({table, i})) && converts(*op.expressions[i]);
    reads_all = false;
  } else {
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(
        op, [&](duckdb::unique_ptr<Expression>* expression) { found = found || converts(**expression); });
    reads_all |= !std::ranges::contains(kOperatorsThatNameColumns, op.type);
  }
  if (op.type == LOGICAL_GET) {
    // A table function's arguments are values by now.
    found |= std::ranges::any_of(op.Cast<duckdb::LogicalGet>().parameters, DependsOnZone, &duckdb::Value::type);
  }
  return found || std::ranges::any_of(op.children, [&](auto& child) { return Converts(*child, read, reads_all); });
}

}  // namespace

bool ConvertsByZone(const Expression& expression) { return HasPart(expression, ConvertsItself); }

bool ConvertsByZone(duckdb::LogicalOperator& plan) {
  duckdb::column_binding_set_t read;
  return Converts(plan, read, /*reads_all=*/true);
}

}  // namespace varve::sql
