#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "cache/chunk.h"
#include "columns/key_filter.h"
#include "columns/part.h"

// Where each bucket's rows lie in a row group that is sorted by a KeyMap.
namespace varve::columns {

// The entry for the row group whose rows have those buckets.
cache::Chunk ListBucketRuns(std::span<const uint8_t> buckets);

struct Sifted {
  std::vector<RowRange> rows;  // Those that may pass, in order.
  bool all_pass = true;
  uint32_t unknown_rows = 0;  // Among them, those whose key the map lacks.
};
Sifted Sift(const cache::Chunk& bucket_runs, const Verdicts& verdicts);

std::vector<RowRange> Intersection(std::span<const RowRange> a, std::span<const RowRange> b);

}  // namespace varve::columns
