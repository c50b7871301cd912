#pragma once

#include <duckdb/common/types/value.hpp>

#include <optional>

#include "catalog/predicate.h"

namespace varve::sql {

enum class Side { kLower, kUpper };

// A bound, perhaps a loose one, on the values of type `source` whose cast to the type of `limit` lies within `limit`.
// Empty if none is known. `limit` is not NULL, and both types have order keys.
std::optional<catalog::Predicate::Bound> BoundBeforeCast(const duckdb::Value& limit, const duckdb::LogicalType& source,
                                                         Side side);

// The days, microseconds or unscaled digits that a value is underneath.
duckdb::hugeint_t CountOf(const duckdb::Value& value);

}  // namespace varve::sql
