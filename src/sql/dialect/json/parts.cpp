#include "sql/dialect/json/parts.h"

#include <duckdb/planner/expression/bound_cast_expression.hpp>

#include <absl/strings/numbers.h>

#include "embedded/json_text.h"
#include "sql/dialect/subjects.h"

namespace varve::sql::dialect {

namespace json = embedded::json;
using duckdb::LogicalType;

void AddJson(Rules& rules) {
  AddJsonBuilding(rules);
  AddJsonPaths(rules);
  AddJsonReading(rules);
  AddJsonSets(rules);
  AddJsonbOperators(rules);
}

Bound BindTextsAsJson(duckdb::ClientContext& connection, Bound texts) {
  const LogicalType type = LogicalType::LIST(LogicalType::VARCHAR);
  // As in a written cast to text[], a cast that does nothing marks where elements of char(n) lose their padding.
  if (texts->return_type == type && texts->GetExpressionClass() != duckdb::ExpressionClass::BOUND_CONSTANT)
    texts = duckdb::make_uniq<duckdb::BoundCastExpression>(std::move(texts), type, duckdb::DefaultCasts::NopCast);
  return BindAsJson(connection, BindCast(connection, std::move(texts), type));
}

std::optional<std::string> JsonAsText(std::string_view value) {
  if (json::KindOf(value) == json::Kind::kNull) return std::nullopt;
  return json::KindOf(value) == json::Kind::kString ? json::Unquote(value) : std::string(value);
}

std::optional<int64_t> IndexOfStep(std::string_view step, size_t size) {
  int32_t index = 0;
  if (!absl::SimpleAtoi(step, &index)) return std::nullopt;
  return index < 0 ? index + static_cast<int64_t>(size) : index;
}

}  // namespace varve::sql::dialect
