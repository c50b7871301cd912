#pragma once

#include <duckdb/common/types/value.hpp>

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

#include "catalog/write.pb.h"

// The order keys of pb::ColumnStats: bytes that compare, as unsigned strings, the way SQL compares the values.
// They are stored, so their format is fixed:
// - Whatever is an integer underneath (also booleans, unscaled decimals, dates, times and UUIDs): a byte for the sign
//   and length, then the significant bytes, highest first. Equal numbers have equal keys in every width.
// - FLOAT and DOUBLE: the 8 bytes of the double, with -0.0 as 0.0 and every NaN above infinity.
// - VARCHAR and BLOB: the bytes themselves.
namespace varve::embedded {

// Longer bounds are cut.
inline constexpr size_t kMaxBoundBytes = 64;

bool HasOrderKeys(const duckdb::LogicalType& type);

// Never cut. `value` is not NULL, and its type has keys.
std::string OrderKey(const duckdb::Value& value);

// Empty unless `type` is an integer or a float underneath and `key` is the key of one of its values.
std::optional<duckdb::Value> FromOrderKey(std::string_view key, const duckdb::LogicalType& type);

// Sets min, max and inexact from a column's lowest and highest value, NaN being the highest. Leaves them unknown if the
// values are NULL or their type has no keys.
void SetBounds(const duckdb::Value& min, const duckdb::Value& max, catalog::pb::ColumnStats& stats);

// The lowest key above every key that starts with `prefix`; empty if there is none.
std::optional<std::string> KeyAfterPrefix(std::string_view prefix);

}  // namespace varve::embedded
