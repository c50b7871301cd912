#pragma once

#include <duckdb/planner/expression.hpp>

#include <optional>

#include "exec/kernels/simd/simd.h"

namespace varve::exec::kernels {

// The values that pass a filter which compares its one column with constants, if they are one range. No NULL does.
// The first is for a column that compares as an integer, the second for floats and doubles.
std::optional<simd::Bounds> IntegersPassing(const duckdb::Expression& filter);
std::optional<simd::RealRange> RealsPassing(const duckdb::Expression& filter);

}  // namespace varve::exec::kernels
