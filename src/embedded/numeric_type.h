#pragma once

#include <duckdb/common/types.hpp>

namespace varve::embedded {

constexpr int kMostDigits = 38;
// As many as PostgreSQL gives a quotient from 0.0001 to 1.
constexpr int kNumericPlaces = 20;

// Stands for PostgreSQL's numeric where the places differ from row to row, as in a quotient or in a column without a
// precision. So its zeros at the end mean nothing, and are not shown.
inline duckdb::LogicalType NumericType() { return duckdb::LogicalType::DECIMAL(kMostDigits, kNumericPlaces); }

inline bool IsNumericType(const duckdb::LogicalType& type) {
  return type.id() == duckdb::LogicalTypeId::DECIMAL && duckdb::DecimalType::GetWidth(type) == kMostDigits &&
         duckdb::DecimalType::GetScale(type) == kNumericPlaces;
}

}  // namespace varve::embedded
