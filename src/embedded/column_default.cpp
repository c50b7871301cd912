#include "embedded/column_default.h"

#include <duckdb/parser/expression/constant_expression.hpp>
#include <duckdb/parser/parser.hpp>

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <array>

#include "base/error.h"
#include "catalog/stored_places.h"
#include "embedded/column_type.h"
#include "embedded/instance.h"
#include "embedded/jsonb.h"
#include "embedded/numeric_type.h"
#include "embedded/time_places.h"

namespace varve::embedded {
namespace {

using catalog::pb::Column;
using duckdb::Value;

Value Read(bool is_set, const std::string& text, const Column& column) {
  const duckdb::LogicalType type = ParseType(column.type());
  return is_set ? Value(text).DefaultCastAs(type) : Value(type);
}

bool HasZone(const duckdb::LogicalType& type) {
  return type.id() == duckdb::LogicalTypeId::TIMESTAMP_TZ || type.id() == duckdb::LogicalTypeId::TIME_TZ;
}

// DuckDB's cast would read '\x00ff' as a zero and two letters.
Value WithPostgresBytes(const Value& value, const duckdb::LogicalType& wanted) {
  if (wanted != duckdb::LogicalType::BLOB || value.type() != duckdb::LogicalType::VARCHAR) return value;
  std::string_view digits = duckdb::StringValue::Get(value);
  std::string bytes;
  return absl::ConsumePrefix(&digits, "\\x") && absl::HexStringToBytes(digits, &bytes) ? Value::BLOB_RAW(bytes) : value;
}

Value WithPlacesOf(const std::string& written, const Value& decimal) {
  const int places = std::min<int>(catalog::PlacesOfText(written), duckdb::DecimalType::GetScale(decimal.type()));
  return decimal.DefaultCastAs(duckdb::LogicalType::DECIMAL(kMostDigits, places));
}

duckdb::unique_ptr<duckdb::ParsedExpression> ParseExpression(const std::string& text) {
  return std::move(duckdb::Parser::ParseExpressionList(text).at(0));
}

}  // namespace

Value DefaultValue(const Column& column) { return Read(column.has_default_value(), column.default_value(), column); }
Value AbsentValue(const Column& column) { return Read(column.has_absent_value(), column.absent_value(), column); }

void SetDefault(Column& column, const Value& value) {
  column.clear_default_value();
  column.clear_default_expression();
  if (value.IsNull()) return;
  const duckdb::LogicalType type = ParseType(column.type());
  if (type.IsNested() || HasZone(type) || HasZone(value.type())) {
    throw Error(sqlstate::kNotSupported, "column \"{}\": a default cannot be nested or have a time zone",
                column.name());
  }
  Value cast;
  std::string problem;
  if (!IntoDuckDb([&] { return WithPostgresBytes(value, type).DefaultTryCastAs(type, cast, &problem); })) {
    throw Error(sqlstate::kInvalidText, "the default of column \"{}\" does not fit {}", column.name(), column.type());
  }
  if (IsJsonb(type)) cast = AsJsonb(duckdb::StringValue::Get(cast));
  // It is stored as a wider type would hold it. Whoever reads it makes it fit the type of that time.
  if (const auto length = TextLength::Of(column); length.is_limited()) {
    const std::string fitted(length.Fit(duckdb::StringValue::Get(cast)));
    if (length.is_padded) cast = fitted;
  }
  if (type == duckdb::LogicalType::FLOAT)
    cast = (value.type().IsNumeric() ? value : cast).DefaultCastAs(duckdb::LogicalType::DOUBLE);
  if (column.keeps_places()) cast = WithPlacesOf(value.ToString(), cast);
  column.set_default_value(duckdb::StringValue::Get(cast.DefaultCastAs(duckdb::LogicalType::VARCHAR)));
}

bool SetClockDefault(Column& column, const duckdb::ParsedExpression& parsed) {
  using enum duckdb::LogicalTypeId;
  if (parsed.GetExpressionClass() == duckdb::ExpressionClass::CONSTANT) return false;
  for (const char* clock : {"now()", "CURRENT_TIMESTAMP", "CURRENT_DATE", "LOCALTIMESTAMP", "transaction_timestamp()",
                            "(now() AT TIME ZONE 'utc')", "(CURRENT_TIMESTAMP AT TIME ZONE 'utc')"}) {
    if (!absl::EqualsIgnoreCase(parsed.ToString(), ParseExpression(clock)->ToString())) continue;
    if (!std::ranges::contains(std::array{DATE, TIMESTAMP, TIMESTAMP_SEC, TIMESTAMP_MS, TIMESTAMP_TZ},
                               ParseType(column.type()).id())) {
      throw Error(sqlstate::kNotSupported, "column \"{}\": only a date or timestamp can have the default {}",
                  column.name(), clock);
    }
    column.clear_default_value();
    column.set_default_expression(clock);
    return true;
  }
  return false;
}

duckdb::unique_ptr<duckdb::ParsedExpression> DefaultExpression(const Column& column) {
  if (column.has_default_value()) {
    return duckdb::make_uniq<duckdb::ConstantExpression>(column.keeps_places() ? Value(column.default_value())
                                                                               : DefaultValue(column));
  }
  return column.default_expression().empty() ? nullptr : ParseExpression(column.default_expression());
}

std::string RoundedDefault(const Column& column) {
  if (!column.has_default_value() || !column.has_time_places()) return column.default_value();
  return RoundTime(DefaultValue(column), TimePlacesOf(column)).ToString();
}

void SetAbsentToDefault(Column& column) {
  if (!column.has_default_value()) return;
  const auto length = TextLength::Of(column);
  const std::string value = RoundedDefault(column);
  column.set_absent_value(std::string(length.is_limited() ? length.Fit(value) : value));
}

void SetType(Column& column, const std::string& type) {
  const auto widened = [&](const Value& value) { return value.DefaultCastAs(ParseType(type)).ToString(); };
  if (column.has_default_value()) column.set_default_value(widened(Value(column.default_value())));
  if (column.has_absent_value()) column.set_absent_value(widened(AbsentValue(column)));
  column.set_type(type);
}

}  // namespace varve::embedded
