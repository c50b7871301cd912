#include "sql/reuse/coarse_bounds.h"

#include <duckdb/common/types/decimal.hpp>
#include <duckdb/common/types/hugeint.hpp>

#include <algorithm>
#include <bit>

#include "embedded/column_type.h"
#include "embedded/order_key.h"

namespace varve::sql {
namespace {

using duckdb::LogicalType;
using duckdb::LogicalTypeId;

constexpr uint64_t kFewestSteps = 8;
// Far inside what dates and timestamps can hold, also after a cast from one to the other.
constexpr int64_t kFarthestDay = 1'000'000;
constexpr int64_t kFarthestNumber = int64_t{1} << 60;

struct Span {
  int64_t min = 0;
  int64_t max = 0;
};

template <typename T>
Span SpanOf() {
  return {std::numeric_limits<T>::min(), std::numeric_limits<T>::max()};
}

// The integers that a bound may be rounded to; none for a type whose bounds stay exact.
Span RoundableSpan(const LogicalType& type) {
  switch (type.id()) {
    case LogicalTypeId::SMALLINT:
      return SpanOf<int16_t>();
    case LogicalTypeId::USMALLINT:
      return SpanOf<uint16_t>();
    case LogicalTypeId::INTEGER:
      return SpanOf<int32_t>();
    case LogicalTypeId::UINTEGER:
      return SpanOf<uint32_t>();
    case LogicalTypeId::UBIGINT:
      return {0, kFarthestNumber};
    case LogicalTypeId::BIGINT:
    case LogicalTypeId::TIMESTAMP:
    case LogicalTypeId::TIMESTAMP_TZ:
      return {-kFarthestNumber, kFarthestNumber};
    case LogicalTypeId::DATE:
      return {-kFarthestDay, kFarthestDay};
    case LogicalTypeId::DECIMAL: {
      const int digits = std::min<int>(duckdb::DecimalType::GetWidth(type), duckdb::Decimal::MAX_WIDTH_INT64);
      const int64_t largest = static_cast<int64_t>(duckdb::Hugeint::POWERS_OF_TEN[digits].lower) - 1;
      return {-largest, largest};
    }
    default:
      return {};
  }
}

std::optional<int64_t> IntegerOf(std::string_view key) {
  return embedded::FromOrderKey(key, LogicalType::BIGINT).transform(duckdb::BigIntValue::Get);
}

}  // namespace

catalog::pb::ColumnStats CoarseSummary(const catalog::Table& table, catalog::ColumnId column) {
  catalog::pb::ColumnStats summary = table.Summarize(column);
  const auto& columns = table.definition().columns;
  const auto listed = std::ranges::find(columns, column, &catalog::pb::Column::id);
  if (listed == columns.end() || !summary.has_min() || !summary.has_max()) return summary;
  const LogicalType type = embedded::ParseType(listed->type());
  // Planning uses only the bounds of integers. Those of a text such as an order's number rise with every load.
  if (type.IsFloating() || !embedded::FromOrderKey(summary.min(), type)) {
    summary.clear_min();
    summary.clear_max();
    return summary;
  }
  const Span span = RoundableSpan(type);
  if (span.min == span.max) return summary;
  const std::optional<int64_t> min = IntegerOf(summary.min());
  const std::optional<int64_t> max = IntegerOf(summary.max());
  if (!min || !max || *min < span.min || *max > span.max || *min >= *max) return summary;

  const auto below_step = static_cast<int64_t>(std::bit_floor(std::max<uint64_t>((*max - *min) / kFewestSteps, 1))) - 1;
  summary.set_min(embedded::OrderKey(duckdb::Value::BIGINT(std::max(*min & ~below_step, span.min))));
  summary.set_max(embedded::OrderKey(duckdb::Value::BIGINT(std::min(*max | below_step, span.max))));
  summary.set_inexact(true);
  return summary;
}

}  // namespace varve::sql
