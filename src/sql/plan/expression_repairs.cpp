#include "sql/plan/expression_repairs.h"

#include <duckdb/common/vector_operations/vector_operations.hpp>
#include <duckdb/function/lambda_functions.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/logical_operator_visitor.hpp>

#include <algorithm>
#include <array>
#include <string_view>

#include "sql/split/plan_tree.h"

namespace varve::sql {
namespace {

// Where DuckDB says that an overload of these cannot fail, it is right.
constexpr auto kTrustedFunctions = std::to_array<std::string_view>({
    "+",           "-",         "*",     "/",         "//",         "%",        "floor",         "ceil",
    "round",       "~~",        "!~~",   "~~*",       "!~~*",       "contains", "prefix",        "suffix",
    "starts_with", "ends_with", "||",    "concat",    "lower",      "upper",    "strip_accents", "length",
    "trim",        "ltrim",     "rtrim", "replace",   "split_part", "md5",      "year",          "quarter",
    "month",       "week",      "day",   "dayofweek", "isodow",     "hour",     "minute",        "monthname",
    "dayname",
});

constexpr auto kListSelections =
    std::to_array<std::string_view>({"list_select", "list_where", "array_select", "array_where"});

// A cast to the same type, so that `step` runs between an operand and its user.
void Interpose(ExpressionPtr& operand, duckdb::cast_function_t step) {
  const duckdb::LogicalType type = operand->return_type;
  operand = duckdb::make_uniq<duckdb::BoundCastExpression>(std::move(operand), type, step);
}

// A function is applied to a column's whole dictionary, with the values that a WHERE or CASE has set aside, unless it
// says that it can fail. Many that can, such as json_extract, do not say so.
void RepairCall(duckdb::ScalarFunction& function) {
  if (std::ranges::contains(kTrustedFunctions, function.name)) return;
  function.errors = duckdb::FunctionErrors::CAN_THROW_RUNTIME_ERROR;
}

// Parsing a constant vector of text into a struct leaves a NULL field with a mask for one row, and flattening the
// struct then writes past it. The scanner gives such vectors for row groups that hold one value.
void RepairCast(duckdb::BoundCastExpression& cast) {
  if (cast.child->return_type.id() != duckdb::LogicalTypeId::VARCHAR || !cast.return_type.IsNested()) return;
  Interpose(cast.child, [](duckdb::Vector& text, duckdb::Vector& flat, duckdb::idx_t count, duckdb::CastParameters&) {
    duckdb::VectorOperations::Copy(text, flat, count, 0, 0);
    return true;
  });
}

// Selecting past the end of a list reads the vector's first element in its place, which is garbage if all lists are
// empty. This puts one there that no list owns.
void RepairListSelection(duckdb::BoundFunctionExpression& call) {
  if (!std::ranges::contains(kListSelections, call.function.name)) return;
  if (call.children[0]->return_type.id() != duckdb::LogicalTypeId::LIST) return;
  Interpose(call.children[0],
            [](duckdb::Vector& lists, duckdb::Vector& padded, duckdb::idx_t count, duckdb::CastParameters&) {
              duckdb::VectorOperations::Copy(lists, padded, count, 0, 0);
              duckdb::ListVector::PushBack(padded, duckdb::Value(duckdb::ListType::GetChildType(lists.GetType())));
              return true;
            });
}

// The statistics of date_trunc say that it is never NULL, since they take that from its first argument.
void RepairTruncation(duckdb::ScalarFunction& function) {
  if (function.name == "date_trunc" || function.name == "datetrunc") function.statistics = nullptr;
}

// Children first, and into the bodies of lambdas.
void VisitTree(ExpressionPtr& expression, const auto& visit) {
  duckdb::ExpressionIterator::EnumerateChildren(*expression, [&](ExpressionPtr& child) { VisitTree(child, visit); });
  if (expression->GetExpressionClass() == duckdb::ExpressionClass::BOUND_FUNCTION) {
    auto& call = expression->Cast<duckdb::BoundFunctionExpression>();
    if (call.function.bind_lambda && call.bind_info) {
      ExpressionPtr& body = call.bind_info->Cast<duckdb::ListLambdaBindData>().lambda_expr;
      if (body) VisitTree(body, visit);
    }
  }
  visit(expression);
}

void ForEachExpression(duckdb::LogicalOperator& plan, const auto& visit) {
  ForEachOperator(plan, [&](duckdb::LogicalOperator& op) {
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(op, [&](ExpressionPtr* root) { VisitTree(*root, visit); });
  });
}

}  // namespace

void RepairForOptimizer(duckdb::LogicalOperator& plan) {
  ForEachExpression(plan, [&](ExpressionPtr& expression) {
    if (expression->GetExpressionClass() == duckdb::ExpressionClass::BOUND_FUNCTION) {
      RepairTruncation(expression->Cast<duckdb::BoundFunctionExpression>().function);
    }
  });
}

void RepairForEvaluation(duckdb::LogicalOperator& plan) {
  ForEachExpression(plan, [](ExpressionPtr& expression) {
    if (expression->GetExpressionClass() == duckdb::ExpressionClass::BOUND_CAST) {
      RepairCast(expression->Cast<duckdb::BoundCastExpression>());
    } else if (expression->GetExpressionClass() == duckdb::ExpressionClass::BOUND_FUNCTION) {
      RepairCall(expression->Cast<duckdb::BoundFunctionExpression>().function);
      RepairListSelection(expression->Cast<duckdb::BoundFunctionExpression>());
    }
  });
}

}  // namespace varve::sql
