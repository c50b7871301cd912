#include "sql/definition.h"

#include <duckdb/common/types/value.hpp>

#include <algorithm>
#include <array>

#include "embedded/column_default.h"
#include "embedded/column_type.h"

namespace varve::sql {

bool IsWidening(const std::string& from, const std::string& to) {
  using duckdb::DecimalType;
  using duckdb::LogicalTypeId;
  using duckdb::Value;
  const duckdb::LogicalType narrow = embedded::ParseType(from);
  const duckdb::LogicalType wide = embedded::ParseType(to);
  if (narrow == wide) return from == to;
  if (narrow.id() == LogicalTypeId::FLOAT) return wide.id() == LogicalTypeId::DOUBLE;
  // Statistics hold a decimal's digits without the point, so the scale must stay.
  const auto scale = [](const duckdb::LogicalType& type) -> std::optional<uint8_t> {
    if (type.id() == LogicalTypeId::DECIMAL) return DecimalType::GetScale(type);
    return type.IsIntegral() ? std::optional<uint8_t>(0) : std::nullopt;
  };
  if (!scale(narrow) || scale(narrow) != scale(wide) || narrow.id() == LogicalTypeId::UHUGEINT) return false;
  return std::ranges::all_of(std::array{Value::MinimumValue(narrow), Value::MaximumValue(narrow)},
                             [&](Value limit) { return limit.DefaultTryCastAs(wide); });
}

void SetColumnType(catalog::pb::Column& column, const std::string& type) { embedded::SetType(column, type); }

void SetAbsentToDefault(catalog::pb::Column& column) { embedded::SetAbsentToDefault(column); }

void SetColumnDefault(catalog::pb::Column& column, const catalog::pb::Column& source) {
  const auto expression = embedded::DefaultExpression(source);
  if (expression && embedded::SetClockDefault(column, *expression)) return;
  embedded::SetDefault(column, source.has_default_value() ? embedded::DefaultValue(source) : duckdb::Value());
  // Any other expression is pending, and the caller settles it in the column's type.
  column.set_default_expression(source.default_expression());
}

}  // namespace varve::sql
