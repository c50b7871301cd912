#pragma once

#include <duckdb/planner/expression.hpp>

#include <cstdint>

#include "sql/kernels/pipeline.h"

namespace varve::exec::kernels {

// How coarsely an expression looks at a timestamp column.
struct Granule {
  // Its result is the same from any multiple of this up to the next. 1 if nothing is known.
  int64_t micros = 1;
  int64_t from = 0;  // That holds for timestamps from this one on.
};

Granule GranuleOf(duckdb::ClientContext& context, const duckdb::Expression& expression, sql::kernels::Slot slot);

// And in the Gregorian calendar.
bool IsInUtc(duckdb::ClientContext& context);

}  // namespace varve::exec::kernels
