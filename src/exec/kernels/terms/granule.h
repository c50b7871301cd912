#pragma once

#include <duckdb/planner/expression.hpp>

#include <cstdint>

#include "columns/column.h"
#include "sql/kernels/pipeline.h"

namespace varve::exec::kernels {

// How coarsely an expression looks at a timestamp column.
struct Granule {
  // Whether all its values lie past `from`, and close enough for doubles to divide them exactly.
  bool Covers(const columns::Column& column) const {
    constexpr int64_t kMaxDivided = int64_t{1} << 51;
    return column.encoding == columns::Encoding::kOffsets && column.min() >= from && column.max() < 2 * kMaxDivided &&
           column.max() - column.min() < kMaxDivided;
  }
  int64_t Of(int64_t value) const { return value / micros - (value % micros < 0 ? 1 : 0); }

  // Its result is the same from any multiple of this up to the next. 1 if nothing is known.
  int64_t micros = 1;
  int64_t from = 0;  // That holds for timestamps from this one on.
};

Granule GranuleOf(duckdb::ClientContext& context, const duckdb::Expression& expression, sql::kernels::Slot slot);

// With or without a zone, in microseconds.
bool IsTimestamp(const duckdb::Expression& expression);
// The operand of a cast between TIMESTAMP and TIMESTAMPTZ, or of AT TIME ZONE with a constant. Otherwise null.
const duckdb::Expression* TimeChangingZone(const duckdb::Expression& expression);

// And in the Gregorian calendar.
bool IsInUtc(duckdb::ClientContext& context);

}  // namespace varve::exec::kernels
