// NULL sorts as the greatest value, and a table's row is NULL if all its columns are.

#include "sql/dialect/nulls.h"

#include <duckdb/parser/expression/list.hpp>
#include <duckdb/planner/expression/list.hpp>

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
  rules.OnExpression(TestNameLater);
  for (const auto test : {ExpressionType::OPERATOR_IS_NULL, ExpressionType::OPERATOR_IS_NOT_NULL}) {
    rules.Add(FunctionFor(test), std::bind_front(ResolveTest, test));
  }
}

}  // namespace varve::sql::dialect
