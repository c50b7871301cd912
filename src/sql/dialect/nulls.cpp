// NULL sorts as the greatest value, and a row is NULL if all its fields are.

#include "sql/dialect/nulls.h"

#include <duckdb/parser/expression/list.hpp>
#include <duckdb/parser/parsed_expression_iterator.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_binder.hpp>

#include "base/error.h"
#include "sql/dialect/results.h"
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

void HideRow(Syntax& value) {
  if (!AsCall(value, {"row"})) return;
  std::string alias = std::exchange(value->alias, {});
  value = duckdb::make_uniq<duckdb::OperatorExpression>(ExpressionType::OPERATOR_COALESCE, std::move(value));
  value->alias = std::move(alias);
}

const char* FunctionFor(ExpressionType test) {
  return test == ExpressionType::OPERATOR_IS_NULL ? "pg_is_null" : "pg_is_not_null";
}

// Only binding tells whether a value is a row. The binder itself tests the fields of ROW(...).
void TestLater(Syntax& expression) {
  const ExpressionType test = expression->GetExpressionType();
  if (test != ExpressionType::OPERATOR_IS_NULL && test != ExpressionType::OPERATOR_IS_NOT_NULL) return;
  Syntax& operand = expression->Cast<duckdb::OperatorExpression>().children.at(0);
  using enum ExpressionClass;
  const bool may_be_row = std::ranges::contains(std::array{COLUMN_REF, FUNCTION, OPERATOR, CASE, WINDOW, SUBQUERY},
                                                operand->GetExpressionClass());
  if (may_be_row && !AsCall(operand, {"row"})) expression = MakeCall(FunctionFor(test), std::move(operand));
}

// The binder compares bare row constructors field by field, which PostgreSQL does only for the outermost, and only
// under an operator that was written.
void KeepRowsWhole(Syntax& expression) {
  if (duckdb::FunctionExpression* call = AsCall(expression, {"row", "nullif", "num_nulls", "num_nonnulls"})) {
    std::ranges::for_each(call->children, HideRow);
  } else if (auto* cases = dynamic_cast<duckdb::CaseExpression*>(expression.get())) {
    for (const duckdb::CaseCheck& check : cases->case_checks) {
      auto* test = dynamic_cast<duckdb::ComparisonExpression*>(check.when_expr.get());
      if (test && !test->GetQueryLocation().IsValid()) HideRow(test->left);
    }
  }
}

Bound TestAll(ExpressionType test, const Arguments& values) {
  Bound all = BindConstant(duckdb::Value::BOOLEAN(true));
  for (const Bound& value : values) {
    all = duckdb::make_uniq<duckdb::BoundConjunctionExpression>(ExpressionType::CONJUNCTION_AND, std::move(all),
                                                                BindTest(test, value->Copy()));
  }
  return all;
}

Bound ResolveTest(ExpressionType test, duckdb::ClientContext& connection, Arguments& arguments) {
  if (arguments.size() != 1) return nullptr;
  const Arguments* columns = ColumnsOfWholeRow(*arguments[0]);
  if (IsRecord(arguments[0]->return_type)) return BindTestOfFields(connection, test, *arguments[0]);
  if (columns == nullptr) MarkPossibleRows(*arguments[0]);
  if (columns == nullptr) return BindTest(test, std::move(arguments[0]));
  return TestAll(test, *columns);
}

constexpr const char* kCompareFields = "pg_compare_fields";

// The binder compares ROW(...) field by field while it is syntax, when the fields of ROW(t.*) are not known yet.
void CompareFieldsLater(Syntax& expression) {
  using enum ExpressionType;
  const ExpressionType type = expression->GetExpressionType();
  const bool is_operator = expression->GetExpressionClass() == ExpressionClass::COMPARISON &&
                           expression->GetQueryLocation().IsValid() && type != COMPARE_DISTINCT_FROM &&
                           type != COMPARE_NOT_DISTINCT_FROM;
  if (!is_operator && type != COMPARE_IN && type != COMPARE_NOT_IN && type != COMPARE_BETWEEN) return;
  std::vector<const Syntax*> rows;
  duckdb::ParsedExpressionIterator::EnumerateChildren(*expression, [&](Syntax& row) { rows.push_back(&row); });
  const auto are_all = [&](std::initializer_list<std::string_view> names) {
    return std::ranges::all_of(rows, [&](const Syntax* row) { return AsCall(*row, names) != nullptr; });
  };
  if (!are_all({"row", "pg_row_of_columns"}) || are_all({"row"})) return;
  duckdb::vector<Syntax> tests;
  for (const Syntax* other : rows | std::views::drop(1)) {
    const std::string sign = is_operator               ? duckdb::ExpressionTypeToOperator(type)
                             : type == COMPARE_BETWEEN ? (tests.empty() ? ">=" : "<=")
                                                       : (type == COMPARE_IN ? "=" : "<>");
    tests.push_back(MakeCall(kCompareFields, (*rows[0])->Copy(), (*other)->Copy(), MakeConstant(sign)));
  }
  expression = tests.size() == 1 ? std::move(tests[0])
                                 : Syntax(duckdb::make_uniq<duckdb::ConjunctionExpression>(
                                       type == COMPARE_IN ? CONJUNCTION_OR : CONJUNCTION_AND, std::move(tests)));
}

int64_t CountFields(const duckdb::Expression& row) {
  const bool is_row = row.return_type.id() == duckdb::LogicalTypeId::STRUCT;
  return is_row ? std::ssize(duckdb::StructType::GetChildTypes(row.return_type)) : 0;
}

// `place` counts from 1. A literal stays one.
Bound FieldOf(duckdb::ClientContext& connection, const duckdb::Expression& row, int64_t place) {
  const auto* call = dynamic_cast<const duckdb::BoundFunctionExpression*>(&row);
  if (call && call->function.name == "row") return call->children[place - 1]->Copy();
  return BindCall(connection, "struct_extract_at", row.Copy(), BindConstant(duckdb::Value::BIGINT(place)));
}

// pg_compare_fields(row, row, operator). The first pair that is unequal or has a NULL decides an order.
Bound ResolveComparison(duckdb::ClientContext& connection, Arguments& arguments) {
  using enum ExpressionType;
  const auto sign = arguments.size() == 3 ? ValueOf(connection, *arguments[2]) : std::nullopt;
  const ExpressionType type = sign ? duckdb::OperatorToExpressionType(sign->ToString()) : INVALID;
  if (type == INVALID || CountFields(*arguments[0]) == 0 || CountFields(*arguments[0]) != CountFields(*arguments[1]))
    throw Error(sqlstate::kSyntaxError, "only rows with equally many fields can be compared");
  const auto compare = [&](int64_t place, ExpressionType comparison) -> Bound {
    Arguments fields =
        ArgumentsOf(FieldOf(connection, *arguments[0], place), FieldOf(connection, *arguments[1], place));
    for (const size_t side : {0, 1}) {
      if (fields[side]->GetExpressionClass() == ExpressionClass::BOUND_CONSTANT)
        fields[side] = BindBeside(connection, std::move(fields[side]), fields[1 - side]->return_type);
    }
    const auto common = duckdb::BoundComparisonExpression::BindComparison(connection, fields[0]->return_type,
                                                                          fields[1]->return_type, comparison);
    for (Bound& field : fields) {
      field = BindCast(connection, std::move(field), common);
      duckdb::ExpressionBinder::PushCollation(connection, field, common);
    }
    return duckdb::make_uniq<duckdb::BoundComparisonExpression>(comparison, std::move(fields[0]), std::move(fields[1]));
  };
  const auto join = [](ExpressionType conjunction, Bound left, Bound right) -> Bound {
    return duckdb::make_uniq<duckdb::BoundConjunctionExpression>(conjunction, std::move(left), std::move(right));
  };
  int64_t place = CountFields(*arguments[0]);
  Bound result = compare(place, type);
  const bool is_less = type == COMPARE_LESSTHAN || type == COMPARE_LESSTHANOREQUALTO;
  while (--place > 0) {
    if (type == COMPARE_EQUAL || type == COMPARE_NOTEQUAL) {
      result = join(type == COMPARE_EQUAL ? CONJUNCTION_AND : CONJUNCTION_OR, compare(place, type), std::move(result));
    } else {
      result = join(CONJUNCTION_OR, compare(place, is_less ? COMPARE_LESSTHAN : COMPARE_GREATERTHAN),
                    join(CONJUNCTION_AND, compare(place, COMPARE_EQUAL), std::move(result)));
    }
  }
  return result;
}

}  // namespace

Bound BindTestOfFields(duckdb::ClientContext& connection, ExpressionType test, const duckdb::Expression& row) {
  Arguments fields;
  while (fields.size() < duckdb::StructType::GetChildCount(row.return_type)) {
    fields.push_back(BindCall(connection, "struct_extract_at", row.Copy(),
                              BindConstant(duckdb::Value::BIGINT(std::ssize(fields) + 1))));
  }
  return TestAll(test, fields);
}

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
  rules.OnExpression(TestLater);
  rules.OnExpression(KeepRowsWhole);
  rules.OnExpression(CompareFieldsLater);
  rules.Add(kCompareFields, ResolveComparison);
  for (const auto test : {ExpressionType::OPERATOR_IS_NULL, ExpressionType::OPERATOR_IS_NOT_NULL}) {
    rules.Add(FunctionFor(test), std::bind_front(ResolveTest, test));
  }
}

}  // namespace varve::sql::dialect
