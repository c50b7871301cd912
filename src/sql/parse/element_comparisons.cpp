#include "sql/parse/element_comparisons.h"

#include <duckdb/parser/expression/case_expression.hpp>
#include <duckdb/parser/expression/columnref_expression.hpp>
#include <duckdb/parser/expression/comparison_expression.hpp>
#include <duckdb/parser/expression/operator_expression.hpp>
#include <duckdb/parser/expression/subquery_expression.hpp>
#include <duckdb/parser/parsed_expression_iterator.hpp>

namespace varve::sql {

using dialect::MakeCall;
using duckdb::ExpressionType;
using duckdb::make_uniq;

void CompareWithElements(dialect::Syntax& expression, bool also_constants) {
  duckdb::ParsedExpressionIterator::EnumerateChildren(
      *expression, [&](dialect::Syntax& part) { CompareWithElements(part, also_constants); });
  dialect::Syntax* array = dialect::ArrayOfAny(*expression);
  if (array == nullptr || ((*array)->IsScalar() && !also_constants) || (*array)->HasSubquery()) return;
  auto& any = expression->Cast<duckdb::SubqueryExpression>();
  if (dialect::IsWrittenAsSubquery(any))
    *array = make_uniq<duckdb::OperatorExpression>(ExpressionType::OPERATOR_COALESCE, std::move(*array),
                                                   MakeCall("list_value"));
  // A lambda can hold no subquery, so one gets its value from outside.
  const std::string sought = "varve sought";
  dialect::Syntax outside =
      any.child->HasSubquery() ? std::exchange(any.child, make_uniq<duckdb::ColumnRefExpression>(sought)) : nullptr;
  const std::string element = "varve element";
  dialect::Syntax tests =
      dialect::MakeTransform(std::move(*array), element,
                             make_uniq<duckdb::ComparisonExpression>(any.comparison_type, std::move(any.child),
                                                                     make_uniq<duckdb::ColumnRefExpression>(element)));
  if (outside) {
    tests = MakeCall("list_extract",
                     dialect::MakeTransform(MakeCall("list_value", std::move(outside)), sought, std::move(tests)),
                     dialect::MakeConstant(duckdb::Value::BIGINT(1)));
  }
  const auto truth = [](bool value) { return dialect::MakeConstant(duckdb::Value::BOOLEAN(value)); };
  auto choice = make_uniq<duckdb::CaseExpression>();
  choice->case_checks.push_back({MakeCall("list_contains", tests->Copy(), truth(true)), truth(true)});
  choice->case_checks.push_back(
      {make_uniq<duckdb::ComparisonExpression>(ExpressionType::COMPARE_EQUAL, MakeCall("list_count", tests->Copy()),
                                               MakeCall("len", tests->Copy())),
       truth(false)});
  choice->else_expr = dialect::MakeConstant(duckdb::Value(duckdb::LogicalType::BOOLEAN));
  choice->SetAlias(expression->GetAlias());
  expression = std::move(choice);
}

}  // namespace varve::sql
