#pragma once

#include <cstdint>

namespace varve::embedded {

// The state of DuckDB's avg, whose definition it does not export.
template <typename T>
struct AverageState {
  uint64_t count;
  T sum;
};

}  // namespace varve::embedded
