// NULL sorts as the greatest value, a table's row is NULL if all its columns are, and nullif has PostgreSQL's type.

#include "sql/dialect/nulls.h"

#include <duckdb/parser/expression/list.hpp>
#include <duckdb/planner/expression/list.hpp>

#include "sql/dialect/numbers/operands.h"
#include "sql/dialect/rules.h"
#include "sql/dialect/subjects.h"
#include "sql/dialect/text_output.h"

namespace varve::sql::dialect {
namespace {

using duckdb::ExpressionClass;
using duckdb::ExpressionType;

void SortNullsAsGreatest(duckdb::vector<duckdb::OrderByNode>& orders) {
  for (duckdb::OrderByNode& order : orders) {
    if (order.type == duckdb::OrderType::DESCENDING && order.null_order == duckdb::OrderByNullType::ORDER_DEFAULT) {
      order.null_order = duckdb::OrderByNullType::NULLS_FIRST;
    }
  }
}

const char* FunctionFor(ExpressionType test) {
  return test == ExpressionType::OPERATOR_IS_NULL ? "pg_is_null" : "pg_is_not_null";
}

// Only binding tells whether a name is a column's or a table's.
void TestNameLater(Syntax& expression) {
  const ExpressionType test = expression->GetExpressionType();
  if (test != ExpressionType::OPERATOR_IS_NULL && test != ExpressionType::OPERATOR_IS_NOT_NULL) return;
  Syntax& operand = expression->Cast<duckdb::OperatorExpression>().children.at(0);
  if (operand->GetExpressionClass() == ExpressionClass::COLUMN_REF)
    expression = MakeCall(FunctionFor(test), std::move(operand));
}

Bound ResolveTest(ExpressionType test, duckdb::ClientContext&, Arguments& arguments) {
  if (arguments.size() != 1) return nullptr;
  const Arguments* columns = ColumnsOfWholeRow(*arguments[0]);
  if (columns == nullptr) return BindTest(test, std::move(arguments[0]));
  Bound all = BindConstant(duckdb::Value::BOOLEAN(true));
  for (const Bound& column : *columns) {
    all = duckdb::make_uniq<duckdb::BoundConjunctionExpression>(ExpressionType::CONJUNCTION_AND, std::move(all),
                                                                BindTest(test, column->Copy()));
  }
  return all;
}

// pg_as_compared(a, b) is a, with the type that it has in a = b. Tools rely on that in n / nullif(m, 0.0).
Bound ResolveAsCompared(duckdb::ClientContext& connection, Arguments& arguments) {
  if (arguments.size() != 2) return nullptr;
  Bound& value = arguments[0];
  const Kind other = KindOf(arguments[1]);
  if (IsExact(KindOf(value)) && IsFloat(other)) {
    CastInPlace(connection, value, duckdb::LogicalType::DOUBLE);
  } else if (KindOf(value) == Kind::kInteger && other == Kind::kNumeric) {
    CastInPlace(connection, value, DecimalWith(DigitsOf(value->return_type)));
  }
  return std::move(value);
}

}  // namespace

void OrderNullsInCall(Syntax& expression) {
  if (expression->GetExpressionClass() == ExpressionClass::FUNCTION) {
    SortNullsAsGreatest(expression->Cast<duckdb::FunctionExpression>().order_bys->orders);
  } else if (expression->GetExpressionClass() == ExpressionClass::WINDOW) {
    SortNullsAsGreatest(expression->Cast<duckdb::WindowExpression>().orders);
    SortNullsAsGreatest(expression->Cast<duckdb::WindowExpression>().arg_orders);
  }
}

void OrderNullsInResult(duckdb::QueryNode& query) {
  for (const auto& modifier : query.modifiers) {
    if (auto* order = dynamic_cast<duckdb::OrderModifier*>(modifier.get())) SortNullsAsGreatest(order->orders);
  }
}

void AddNulls(Rules& rules) {
  rules.OnExpression(OrderNullsInCall);
  rules.OnQuery(OrderNullsInResult);
  rules.Add("pg_as_compared", ResolveAsCompared);
  rules.AddMacros(R"(CREATE MACRO "pg:nullif"(a, b) AS CASE WHEN a = b THEN NULL ELSE pg_as_compared(a, b) END)");
  rules.OnExpression(TestNameLater);
  for (const auto test : {ExpressionType::OPERATOR_IS_NULL, ExpressionType::OPERATOR_IS_NOT_NULL}) {
    rules.Add(FunctionFor(test), std::bind_front(ResolveTest, test));
  }
}

}  // namespace varve::sql::dialect
