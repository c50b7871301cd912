#pragma once

#include <cstdint>

namespace varve::sql {

struct SplitOptions {
  // A join's other side goes with a fragment only if it reads at most this many bytes of values, by estimate. Every
  // worker repeats that work.
  uint64_t broadcast_bytes = 256 << 20;
  // Otherwise the coordinator computes that side and sends it along, if it has so few rows that they take at most this.
  uint64_t sent_bytes = 4 << 20;
};

}  // namespace varve::sql
