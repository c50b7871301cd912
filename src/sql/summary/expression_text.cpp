#include "sql/summary/expression_text.h"

#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/parser/keyword_helper.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>

#include <fmt/ranges.h>

#include <algorithm>
#include <array>

#include "catalog/stored_places.h"
#include "sql/dialect/numbers/names.h"
#include "sql/dialect/numbers/numeric_calls.h"
#include "sql/dialect/numbers/placed_numbers.h"
#include "sql/logical/expression_parts.h"
#include "sql/logical/plan_tree.h"

namespace varve::sql {
namespace {

using duckdb::Expression;
using duckdb::ExpressionClass;
using duckdb::ExpressionType;
using duckdb::LogicalType;

constexpr std::array kFunctions{"+",
                                "-",
                                "*",
                                "/",
                                "//",
                                "%",
                                "abs",
                                "round",
                                "trunc",
                                "floor",
                                "ceil",
                                "ceiling",
                                "sign",
                                "greatest",
                                "least",
                                dialect::kRoundHalfEven,
                                dialect::kPlacesOf,
                                dialect::kCheckedDivide,
                                dialect::kCheckedIntegerDivide,
                                dialect::kCheckedRemainder};

bool IsLocalTime(const LogicalType& type) { return type == LogicalType::DATE || type == LogicalType::TIMESTAMP; }

bool IsPlain(const LogicalType& type) {
  if (type.HasAlias()) return false;
  if (type.id() == duckdb::LogicalTypeId::VARCHAR) return duckdb::StringType::GetCollation(type).empty();
  return type.IsNumeric() || IsLocalTime(type) || type == LogicalType::BOOLEAN || type == LogicalType::SQLNULL;
}

struct Digits {
  uint8_t width = 0;
  uint8_t scale = 0;
};

std::optional<Digits> DigitsOf(const LogicalType& type) {
  Digits digits;
  if (!type.IsNumeric() || !type.GetDecimalProperties(digits.width, digits.scale)) return std::nullopt;
  return digits;
}

// The dialects round floats and read text in different ways.
bool IsAlikeInDialects(const duckdb::BoundCastExpression& cast) {
  const LogicalType& from = cast.child->return_type;
  const LogicalType& to = cast.return_type;
  if (cast.try_cast) return false;
  if (from == LogicalType::SQLNULL || (IsLocalTime(from) && IsLocalTime(to))) return true;
  if (from == LogicalType::BOOLEAN) return to.IsIntegral();
  if (to == LogicalType::DOUBLE) return from.IsNumeric();
  return DigitsOf(from) && DigitsOf(to);
}

std::optional<std::string> Combine(const Expression& expression, const std::vector<std::string>& parts) {
  const ExpressionType type = expression.GetExpressionType();
  switch (expression.GetExpressionClass()) {
    case ExpressionClass::BOUND_CONSTANT: {
      const duckdb::Value& value = expression.Cast<duckdb::BoundConstantExpression>().value;
      if (value.IsNull()) return "NULL";
      if (value.ToString().contains('\0')) return std::nullopt;
      return duckdb::KeywordHelper::WriteQuoted(value.ToString(), '\'');
    }
    case ExpressionClass::BOUND_CAST:
      return IsAlikeInDialects(expression.Cast<duckdb::BoundCastExpression>()) ? std::optional(parts[0]) : std::nullopt;
    case ExpressionClass::BOUND_FUNCTION:
      if (IsCallOf(expression, std::array{dialect::kNumericMultiply, dialect::kNumericDivide})) {
        return fmt::format("{}{}({}, {})", expression.Cast<duckdb::BoundFunctionExpression>().function.name,
                           dialect::kToPlaces, fmt::join(parts, ", "),
                           duckdb::DecimalType::GetScale(expression.return_type));
      }
      if (!IsCallOf(expression, kFunctions)) return std::nullopt;
      return fmt::format("\"{}\"({})", expression.Cast<duckdb::BoundFunctionExpression>().function.name,
                         fmt::join(parts, ", "));
    case ExpressionClass::BOUND_COMPARISON:
    case ExpressionClass::BOUND_CONJUNCTION:
      return fmt::format("({})", fmt::join(parts, " " + duckdb::ExpressionTypeToOperator(type) + " "));
    case ExpressionClass::BOUND_CASE: {
      std::string text = "CASE";
      for (size_t i = 0; i + 1 < parts.size(); i += 2) text += fmt::format(" WHEN {} THEN {}", parts[i], parts[i + 1]);
      return fmt::format("{} ELSE {} END", text, parts.back());
    }
    default:
      if (type == ExpressionType::OPERATOR_COALESCE) return fmt::format("coalesce({})", fmt::join(parts, ", "));
      if (type == ExpressionType::OPERATOR_NOT) return fmt::format("(NOT {})", parts[0]);
      if (type == ExpressionType::OPERATOR_IS_NULL) return fmt::format("({} IS NULL)", parts[0]);
      if (type == ExpressionType::OPERATOR_IS_NOT_NULL) return fmt::format("({} IS NOT NULL)", parts[0]);
      return std::nullopt;
  }
}

}  // namespace

std::string TextOfColumn(catalog::ColumnId column) { return fmt::format("\"#{}\"", column); }

std::optional<std::string> TextOf(const Expression& expression, duckdb::LogicalGet& scan) {
  if (expression.GetExpressionClass() == ExpressionClass::BOUND_COLUMN_REF) {
    const duckdb::ColumnBinding column = expression.Cast<duckdb::BoundColumnRefExpression>().binding;
    if (column.table_index != scan.table_index) return std::nullopt;
    const duckdb::ColumnIndex& index = scan.GetColumnIds()[column.column_index];
    if (index.IsVirtualColumn()) return std::nullopt;
    const catalog::ColumnId id = AsTableScan(scan)->scan.columns(static_cast<int>(index.GetPrimaryIndex())).id();
    const std::string listed = TextOfColumn(catalog::ListedId(id));
    return catalog::IsPlacesColumn(id) ? fmt::format("{}({})", dialect::kPlacesOf, listed) : listed;
  }
  bool has_text = IsPlain(expression.return_type);
  std::vector<std::string> parts;
  duckdb::ExpressionIterator::EnumerateChildren(expression, [&](const Expression& child) {
    const auto part = has_text && IsPlain(child.return_type) ? TextOf(child, scan) : std::nullopt;
    has_text = part.has_value();
    parts.push_back(part.value_or(""));
  });
  auto text = has_text ? Combine(expression, parts) : std::nullopt;
  if (text && expression.return_type != LogicalType::SQLNULL) *text += "::" + expression.return_type.ToString();
  return text;
}

std::optional<duckdb::Value> ConstantOf(duckdb::ClientContext& connection, const Expression& expression) {
  duckdb::Value value;
  const bool is_known =
      expression.IsFoldable() && duckdb::ExpressionExecutor::TryEvaluateScalar(connection, expression, value);
  return is_known ? std::optional(std::move(value)) : std::nullopt;
}

const Expression& WithoutWidening(const Expression& expression) {
  if (expression.GetExpressionClass() != ExpressionClass::BOUND_CAST) return expression;
  const Expression& operand = *expression.Cast<duckdb::BoundCastExpression>().child;
  const auto before = DigitsOf(operand.return_type);
  const auto after = DigitsOf(expression.return_type);
  const bool widens = before && after && after->scale == before->scale && after->width > before->width &&
                      !expression.return_type.IsUnsigned();
  return widens ? WithoutWidening(operand) : expression;
}

bool CompareAsTheyAre(const LogicalType& one, const LogicalType& other) {
  const auto digits = DigitsOf(one);
  const auto others = DigitsOf(other);
  // No integer type holds both this and a signed one.
  const bool is_too_wide = one == LogicalType::UHUGEINT || other == LogicalType::UHUGEINT;
  return digits && others && !is_too_wide ? digits->scale == others->scale : one.id() == other.id();
}

}  // namespace varve::sql
