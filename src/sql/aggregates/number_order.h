#pragma once

#include <duckdb/common/types.hpp>

#include <bit>
#include <cmath>
#include <cstdint>
#include <limits>

// Numbers and times as integers in the order of SQL, with -0 before 0.
namespace varve::sql {

template <typename Real>
using BitsOf = std::conditional_t<sizeof(Real) == sizeof(int32_t), int32_t, int64_t>;

template <typename T>
T FlipNegative(T bits) {
  return bits < 0 ? bits ^ std::numeric_limits<T>::max() : bits;
}

template <typename T>
int64_t OrderOf(T value) {
  if constexpr (std::is_integral_v<T>) {
    return value;
  } else {
    return FlipNegative(std::bit_cast<BitsOf<T>>(std::isnan(value) ? std::numeric_limits<T>::quiet_NaN() : value));
  }
}

template <typename T>
T ValueOfOrder(int64_t order) {
  if constexpr (std::is_integral_v<T>) {
    return static_cast<T>(order);
  } else {
    return std::bit_cast<T>(FlipNegative(static_cast<BitsOf<T>>(order)));
  }
}

// Calls `use` with a value of the C++ type that holds `type`, if those are for it.
void WithOrderedNumber(const duckdb::LogicalType& type, const auto& use) {
  using enum duckdb::LogicalTypeId;
  const bool is_time = type.id() == DATE || type.id() == TIMESTAMP || type.id() == TIMESTAMP_TZ;
  if (type.HasAlias() || (!type.IsNumeric() && !is_time)) return;
  const auto offer = [&]<typename... T>(T...) {
    ((type.InternalType() == duckdb::GetTypeId<T>() ? use(T{}) : void()), ...);
  };
  offer(int8_t{}, int16_t{}, int32_t{}, int64_t{}, float{}, double{});
}

}  // namespace varve::sql
