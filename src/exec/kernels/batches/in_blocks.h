#pragma once

#include "base/in_parallel.h"
#include "base/thread_pool.h"

namespace varve::exec::kernels {

// Fewer rows do not repay starting a thread. A multiple of 64, so that no two blocks share a word of a mask.
inline constexpr size_t kBlockRows = 1 << 17;

inline size_t ThreadsFor(size_t rows) { return rows < 2 * kBlockRows ? 1 : std::min(UsableCpus(), rows / kBlockRows); }

// Calls `work(begin, end)` for blocks of the rows, on several threads if they are many.
void InBlocks(size_t rows, const auto& work) {
  InParallel((rows + kBlockRows - 1) / kBlockRows, ThreadsFor(rows),
             [&](size_t block, size_t) { work(block * kBlockRows, std::min(rows, (block + 1) * kBlockRows)); });
}

}  // namespace varve::exec::kernels
