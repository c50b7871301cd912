#include "sql/dialect/results.h"

#include <absl/strings/match.h>

namespace varve::sql::dialect {
namespace {

using duckdb::LogicalType;

constexpr size_t kLongestName = 63;

bool IsRecord(const LogicalType& type) {
  return type.id() == duckdb::LogicalTypeId::STRUCT && duckdb::StructType::IsUnnamed(type);
}

}  // namespace

void FitResult(std::string_view text, std::span<std::string> names, std::span<LogicalType> types) {
  for (std::string& name : names) {
    // A loaded column may have a longer name, and keeps it under a star.
    if (name.size() <= kLongestName || !absl::StrContainsIgnoreCase(text, name)) continue;
    size_t end = kLongestName;
    while (end > 0 && (name[end] & 0xC0) == 0x80) --end;
    name.resize(end);
  }
  for (LogicalType& type : types) {
    if (IsRecord(type)) type = LogicalType::VARCHAR;
    if (type.id() == duckdb::LogicalTypeId::LIST && IsRecord(duckdb::ListType::GetChildType(type))) {
      type = LogicalType::LIST(LogicalType::VARCHAR);
    }
  }
}

}  // namespace varve::sql::dialect
