#include "sql/bind/fixed_literals.h"

#include <duckdb/common/type_visitor.hpp>
#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>

#include <algorithm>
#include <array>

#include "embedded/zoned_call.h"

namespace varve::sql {
namespace {

bool IsWrittenOut(const duckdb::Expression& part) {
  if (const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(&part))
    return cast->child->return_type.id() == duckdb::LogicalTypeId::SQLNULL;
  const auto* call = dynamic_cast<const duckdb::BoundFunctionExpression*>(&part);
  if (call == nullptr) return part.GetExpressionClass() == duckdb::ExpressionClass::BOUND_CONSTANT;
  return std::ranges::contains(std::array{"list_value", "array_value", "row", "struct_pack"}, call->function.name) &&
         std::ranges::all_of(call->children, [](const auto& child) { return IsWrittenOut(*child); });
}

}  // namespace

bool DependsOnZone(const duckdb::LogicalType& type) {
  return duckdb::TypeVisitor::Contains(type, duckdb::LogicalTypeId::TIMESTAMP_TZ) ||
         duckdb::TypeVisitor::Contains(type, duckdb::LogicalTypeId::TIME_TZ);
}

bool IsWrittenText(const duckdb::Expression& operand) {
  return duckdb::TypeVisitor::Contains(operand.return_type, duckdb::LogicalTypeId::VARCHAR) && IsWrittenOut(operand);
}

std::optional<std::string> ConstantNameOf(std::string_view reference, duckdb::ClientContext& connection,
                                          const duckdb::Expression& operand, const duckdb::LogicalType& target) {
  const bool is_constant_name = target.GetAlias() == reference &&
                                operand.return_type.id() == duckdb::LogicalTypeId::VARCHAR && operand.IsFoldable();
  duckdb::Value name;
  if (!is_constant_name || !duckdb::ExpressionExecutor::TryEvaluateScalar(connection, operand, name) || name.IsNull())
    return std::nullopt;
  return name.ToString();
}

void ReadInZone(duckdb::ClientContext& connection, const std::string& zone,
                duckdb::unique_ptr<duckdb::Expression>& literal, const duckdb::LogicalType& type) {
  if (embedded::TimeZoneOf(connection) == zone) return;
  // The cast comes back here, and then finds the zone already set.
  const embedded::ZoneScope scope(connection, zone);
  const auto cast = duckdb::BoundCastExpression::AddCastToType(connection, literal->Copy(), type);
  duckdb::Value value;
  if (!duckdb::ExpressionExecutor::TryEvaluateScalar(connection, *cast, value)) return;
  auto constant = duckdb::make_uniq<duckdb::BoundConstantExpression>(std::move(value));
  constant->SetAlias(literal->GetAlias());
  literal = std::move(constant);
}

void ShowEachName(duckdb::ClientContext& connection, duckdb::LiteralScope& scope,
                  duckdb::unique_ptr<duckdb::Expression>& operand, const duckdb::LogicalType& target, bool tries) {
  using duckdb::LogicalType;
  if (target.id() != duckdb::LogicalTypeId::LIST || !IsWrittenText(*operand)) return;
  const LogicalType& element = duckdb::ListType::GetChildType(target);
  if (element.GetAlias() != "regclass" && element.GetAlias() != "regrole" && element.GetAlias() != "regnamespace")
    return;
  const auto texts =
      duckdb::BoundCastExpression::AddCastToType(connection, operand->Copy(), LogicalType::LIST(LogicalType::VARCHAR));
  duckdb::Value written;
  if (!duckdb::ExpressionExecutor::TryEvaluateScalar(connection, *texts, written) || written.IsNull()) return;
  duckdb::vector<duckdb::Value> names;
  for (const duckdb::Value& name : duckdb::ListValue::GetChildren(written)) {
    duckdb::unique_ptr<duckdb::Expression> literal = duckdb::make_uniq<duckdb::BoundConstantExpression>(name);
    scope.BeforeCast(literal, element, tries);
    names.push_back(literal->Cast<duckdb::BoundConstantExpression>().value);
  }
  operand = duckdb::make_uniq<duckdb::BoundConstantExpression>(duckdb::Value::LIST(LogicalType::VARCHAR, names));
}

}  // namespace varve::sql
