#include "sql/dialect/json/parts.h"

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
  return BindAsJson(connection, BindCast(connection, std::move(texts), LogicalType::LIST(LogicalType::VARCHAR)));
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
