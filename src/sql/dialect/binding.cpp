#include "sql/dialect/binding.h"

#include <duckdb/catalog/catalog.hpp>
#include <duckdb/catalog/catalog_entry/aggregate_function_catalog_entry.hpp>
#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/function/function_binder.hpp>
#include <duckdb/planner/expression/bound_aggregate_expression.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/expression/bound_operator_expression.hpp>
#include <duckdb/planner/quoted_numbers.hpp>

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>

#include "base/error.h"

namespace varve::sql::dialect {

Bound BindCall(duckdb::ClientContext& connection, const std::string& function, Arguments arguments) {
  // The binder does so for a call that is written.
  if (std::ranges::contains(std::array{"+", "-", "%", "least", "greatest", "list_value"}, function)) {
    duckdb::KeepQuotedDigits(connection, {arguments.begin(), arguments.end()});
  }
  const bool is_operator = std::ranges::none_of(function, absl::ascii_isalpha);
  duckdb::ErrorData error;
  Bound call = duckdb::FunctionBinder(connection)
                   .BindScalarFunction(DEFAULT_SCHEMA, function, std::move(arguments), error, is_operator);
  if (!call) error.Throw();
  return call;
}

Bound BindAggregate(duckdb::ClientContext& connection, const std::string& name, Arguments arguments, Bound filter) {
  auto& entry = duckdb::Catalog::GetSystemCatalog(connection)
                    .GetEntry<duckdb::AggregateFunctionCatalogEntry>(connection, DEFAULT_SCHEMA, name);
  duckdb::vector<duckdb::LogicalType> types;
  for (const Bound& argument : arguments) types.push_back(argument->return_type);
  return duckdb::FunctionBinder(connection)
      .BindAggregateFunction(entry.functions.GetFunctionByArguments(connection, types), std::move(arguments),
                             std::move(filter));
}

Bound BindUnlessCollated(const std::string& function, duckdb::ClientContext& connection, Arguments& arguments) {
  for (const Bound& argument : arguments) {
    const std::string collation = absl::AsciiStrToLower(duckdb::StringType::GetCollation(argument->return_type));
    if (collation.contains("nocase") || collation.contains("noaccent") || collation.contains("nfc")) return nullptr;
  }
  return BindCall(connection, function, std::move(arguments));
}

Bound BindCast(duckdb::ClientContext& connection, Bound value, const duckdb::LogicalType& type) {
  return duckdb::BoundCastExpression::AddCastToType(connection, std::move(value), type);
}

Bound BindBeside(duckdb::ClientContext& connection, Bound literal, const duckdb::LogicalType& type) {
  duckdb::KeepQuotedDigits(connection, literal, type);
  const bool has_no_type = IsText(literal->return_type) || literal->return_type == duckdb::LogicalType::SQLNULL;
  return has_no_type ? BindCast(connection, std::move(literal), type) : std::move(literal);
}

Bound BindConstant(duckdb::Value value) { return duckdb::make_uniq<duckdb::BoundConstantExpression>(std::move(value)); }

Bound BindTest(duckdb::ExpressionType test, Bound operand) {
  auto result = duckdb::make_uniq<duckdb::BoundOperatorExpression>(test, duckdb::LogicalType::BOOLEAN);
  result->children.push_back(std::move(operand));
  return result;
}

std::optional<duckdb::Value> ValueOf(duckdb::ClientContext& connection, const duckdb::Expression& expression) {
  duckdb::Value value;
  const bool is_known = expression.IsFoldable() && expression.IsConsistent() &&
                        duckdb::ExpressionExecutor::TryEvaluateScalar(connection, expression, value);
  return is_known ? std::optional(std::move(value)) : std::nullopt;
}

void RequireConstant(const duckdb::Expression& argument, std::string_view what) {
  // The statement is bound again once its parameters have values.
  if (argument.HasParameter() || (argument.IsFoldable() && argument.IsConsistent())) return;
  throw Error(sqlstate::kNotSupported, "{} must be a constant", what);
}

bool IsText(const duckdb::LogicalType& type) { return type.id() == duckdb::LogicalTypeId::VARCHAR && !type.HasAlias(); }

bool HaveSameParts(const duckdb::LogicalType& from, const duckdb::LogicalType& to) {
  using duckdb::StructType;
  if (from.id() == duckdb::LogicalTypeId::ARRAY && to == duckdb::ArrayType::ConvertToList(from)) return true;
  if (!from.IsNested() || from.id() != to.id()) return !to.IsNested() || from.id() == duckdb::LogicalTypeId::SQLNULL;
  if (from.id() == duckdb::LogicalTypeId::LIST)
    return HaveSameParts(duckdb::ListType::GetChildType(from), duckdb::ListType::GetChildType(to));
  if (from.id() != duckdb::LogicalTypeId::STRUCT) return from == to;
  const bool is_by_place = StructType::IsUnnamed(from) || StructType::IsUnnamed(to);
  return std::ranges::equal(
      StructType::GetChildTypes(from), StructType::GetChildTypes(to), [&](const auto& one, const auto& other) {
        return (is_by_place || one.first == other.first) && HaveSameParts(one.second, other.second);
      });
}

}  // namespace varve::sql::dialect
