#include "sql/prune/cast_bounds.h"

#include <duckdb/common/types/hugeint.hpp>

#include <limits>

#include "embedded/order_key.h"

namespace varve::sql {
namespace {

using duckdb::hugeint_t;
using duckdb::LogicalType;
using duckdb::LogicalTypeId;

constexpr int64_t kDay = duckdb::Interval::MICROS_PER_DAY;
constexpr int64_t kFarFromInfinity = std::numeric_limits<int64_t>::max() / 2;

bool IsInstant(LogicalTypeId type) {
  return type == LogicalTypeId::DATE || type == LogicalTypeId::TIMESTAMP || type == LogicalTypeId::TIMESTAMP_TZ;
}

// A date stands for its whole day, and no time zone is a day away from UTC.
std::optional<hugeint_t> InstantBeforeCast(const duckdb::Value& limit, LogicalTypeId source, Side side) {
  const LogicalTypeId target = limit.type().id();
  hugeint_t micros = CountOf(limit);
  if (target == LogicalTypeId::DATE) micros = micros * kDay + (side == Side::kUpper ? kDay - 1 : 0);
  if (target == LogicalTypeId::TIMESTAMP_TZ || source == LogicalTypeId::TIMESTAMP_TZ) {
    micros += side == Side::kUpper ? kDay : -kDay;
  }
  if (micros > kFarFromInfinity || micros < -kFarFromInfinity) return std::nullopt;
  return source == LogicalTypeId::DATE ? micros / kDay : micros;
}

// Empty unless the type is an integer or a decimal.
std::optional<int> ScaleOf(const LogicalType& type) {
  if (type.id() == LogicalTypeId::DECIMAL) return duckdb::DecimalType::GetScale(type);
  return type.IsIntegral() ? std::optional(0) : std::nullopt;
}

std::optional<hugeint_t> NumberBeforeCast(const duckdb::Value& limit, const LogicalType& source) {
  const std::optional<int> before = ScaleOf(source);
  const std::optional<int> after = ScaleOf(limit.type());
  if (!before || !after || *after < *before) return std::nullopt;
  return CountOf(limit) / duckdb::Hugeint::POWERS_OF_TEN[*after - *before];
}

}  // namespace

hugeint_t CountOf(const duckdb::Value& value) {
  const auto count = embedded::FromOrderKey(embedded::OrderKey(value), LogicalType::HUGEINT);
  if (!count) throw duckdb::OutOfRangeException("a number has more than 127 bits");
  return count->GetValue<hugeint_t>();
}

// The bound is inclusive, so it holds whichever way the limit is rounded.
std::optional<catalog::Predicate::Bound> BoundBeforeCast(const duckdb::Value& limit, const LogicalType& source,
                                                         Side side) {
  if (source.id() == LogicalTypeId::FLOAT && limit.type().id() == LogicalTypeId::DOUBLE) {
    duckdb::Value nearest = limit;
    if (!nearest.DefaultTryCastAs(source)) return std::nullopt;
    return catalog::Predicate::Bound{embedded::OrderKey(nearest)};
  }
  const bool instants = IsInstant(source.id()) && IsInstant(limit.type().id());
  const auto count = instants ? InstantBeforeCast(limit, source.id(), side) : NumberBeforeCast(limit, source);
  if (!count) return std::nullopt;
  return catalog::Predicate::Bound{embedded::OrderKey(duckdb::Value::HUGEINT(*count))};
}

}  // namespace varve::sql
