// In PostgreSQL each numeric has its own number of places, which shows when it becomes text. Here a type has one for
// all its values, but that of a quotient, or of a choice among decimals, can be read from the expression.

#include <duckdb/parser/postgres_dialect.hpp>
#include <duckdb/planner/expression/list.hpp>

#include "sql/dialect/numbers/numeric_calls.h"
#include "sql/dialect/numbers/operands.h"
#include "sql/dialect/numbers/parts.h"

namespace varve::sql::dialect {
namespace {

using duckdb::ExpressionType;
using duckdb::LogicalType;

bool HasPlacesByRow(const duckdb::Expression& value) {
  const ExpressionType type = value.GetExpressionType();
  return value.return_type.id() == duckdb::LogicalTypeId::DECIMAL &&
         (type == ExpressionType::CASE_EXPR || type == ExpressionType::OPERATOR_COALESCE ||
          AsQuotient(value) != nullptr);
}

Bound BindTextWithPlacesByRow(duckdb::ClientContext& connection, Bound value) {
  const duckdb::PostgresDialect also_for_inner_casts;
  const auto as_text = [&](Bound& choice) {
    auto* cast = dynamic_cast<duckdb::BoundCastExpression*>(choice.get());
    if (cast != nullptr && !IsWrittenCast(*cast) && IsExact(KindOf(cast->child)))
      choice = Bound(std::move(cast->child));
    CastInPlace(connection, choice, LogicalType::VARCHAR);
  };
  if (auto* quotient = dynamic_cast<duckdb::BoundFunctionExpression*>(value.get())) {
    return BindQuotientAsText(std::move(quotient->children[0]), std::move(quotient->children[1]));
  }
  if (auto* choice = dynamic_cast<duckdb::BoundCaseExpression*>(value.get())) {
    for (duckdb::BoundCaseCheck& check : choice->case_checks) as_text(check.then_expr);
    as_text(choice->else_expr);
  } else {
    std::ranges::for_each(value->Cast<duckdb::BoundOperatorExpression>().children, as_text);
  }
  value->return_type = LogicalType::VARCHAR;
  return value;
}

void BeforeCastToText(duckdb::ClientContext& connection, Bound& operand, const LogicalType& target, bool) {
  if (IsText(target) && HasPlacesByRow(*operand)) operand = BindTextWithPlacesByRow(connection, std::move(operand));
}

}  // namespace

void AddShownPlaces(Rules& rules) { rules.OnCast(BeforeCastToText); }

}  // namespace varve::sql::dialect
