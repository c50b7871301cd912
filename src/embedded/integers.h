#pragma once

#include <duckdb/common/types.hpp>
#include <duckdb/common/types/value.hpp>
#include <duckdb/common/types/vector.hpp>

#include <cstdint>

#include "base/error.h"

// The types that DuckDB holds as integers.
namespace varve::embedded {

using Int128 = __int128;

inline bool IsHeldAsInteger(const duckdb::LogicalType& type) {
  return duckdb::TypeIsInteger(type.InternalType()) || type.InternalType() == duckdb::PhysicalType::BOOL;
}

// Calls `visit` with a zero of the C++ type that has the same bytes.
template <typename Visitor>
auto WithIntegerType(const duckdb::LogicalType& type, Visitor visit) {
  using enum duckdb::PhysicalType;
  switch (type.InternalType()) {
    case BOOL:
    case UINT8:
      return visit(uint8_t{});
    case UINT16:
      return visit(uint16_t{});
    case UINT32:
      return visit(uint32_t{});
    case UINT64:
      return visit(uint64_t{});
    case UINT128:
      return visit(static_cast<unsigned __int128>(0));
    case INT8:
      return visit(int8_t{});
    case INT16:
      return visit(int16_t{});
    case INT32:
      return visit(int32_t{});
    case INT64:
      return visit(int64_t{});
    default:
      VARVE_CHECK(type.InternalType() == INT128);
      return visit(Int128{});
  }
}

// Any value outside int64_t becomes the nearest one that is just outside.
template <typename T>
Int128 Clamped(T value) {
  if constexpr (sizeof(T) >= sizeof(int64_t)) {
    if (value > static_cast<T>(INT64_MAX)) return Int128{INT64_MAX} + 1;
  }
  return std::max(static_cast<Int128>(value), Int128{INT64_MIN} - 1);
}

// The integer that holds `value`, which is not NULL.
inline Int128 ClampedInteger(const duckdb::Value& value) {
  return WithIntegerType(value.type(), [&]<typename T>(T) {
    if constexpr (sizeof(T) == sizeof(int32_t) || sizeof(T) == sizeof(int64_t)) {
      return Clamped(value.GetValueUnsafe<T>());
    } else {
      const duckdb::Vector held(value);
      return Clamped(duckdb::Load<T>(held.GetData()));
    }
  });
}

}  // namespace varve::embedded
