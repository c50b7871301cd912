#pragma once

#include <algorithm>
#include <cstdint>

namespace varve::worker {

// How a worker divides its memory. What is left over is for the program, and for rows and chunks on their way.
struct MemoryShares {
  MemoryShares(uint64_t bytes, size_t threads) {
    const uint64_t left_over = std::clamp((uint64_t{48} + 24 * threads) << 20, bytes / 8, bytes / 8 * 3);
    shuffles = (bytes - left_over) / 7;
    chunks = 2 * shuffles;
    operators = 4 * shuffles;
    // Files with wide rows need the least figure, however much their sort spills.
    writes = std::max(chunks, std::min<uint64_t>(384 << 20, bytes / 4 * 3));
    // A partition's hash tables take several times the size of its values, and each thread has a twin for long scans.
    // Beyond 32 MB a partition gains nothing, and a slow one costs more.
    partition = std::min<uint64_t>(operators / threads / 8, 32 << 20);
  }

  uint64_t chunks;     // That were verified.
  uint64_t operators;  // Hash tables and sorts, which spill.
  uint64_t shuffles;   // Their outputs, which spill too.
  uint64_t writes;     // Only while it writes files, in place of the chunks, which yield.
  uint64_t partition;
};

}  // namespace varve::worker
