#pragma once

#include <array>

#include "sql/logical/expression_parts.h"

namespace varve::exec::kernels {

// Whether one small value can make it take any amount of memory and time. Unlike an error, that cannot be caught, so it
// must not be tried on values that the query sets aside.
inline bool MayGrowWithoutBound(const duckdb::Expression& expression) {
  constexpr std::array kGrowing = {"array_resize", "bar",  "bitstring", "equi_width_bins", "format", "generate_series",
                                   "list_resize",  "lpad", "printf",    "range",           "repeat", "rpad"};
  return sql::HasPart(expression, [&](const duckdb::Expression& part) { return sql::IsCallOf(part, kGrowing); });
}

}  // namespace varve::exec::kernels
