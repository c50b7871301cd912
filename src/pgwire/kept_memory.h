#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <utility>

#include "base/memory/tally.h"

namespace varve::pgwire {

// A part of the node's memory for what all connections keep while they idle, which no statement owns. Thread-safe.
class KeptMemory {
 public:
  // The bytes count for as long as it lives.
  using Share = std::shared_ptr<void>;

  static constexpr int64_t kPartsOfNode = 16;

  static int64_t BytesOf(int64_t parts) { return memory::totals.limit / kPartsOfNode * parts; }

  // Null if all together would then have more than so many `parts`.
  Share Take(int64_t bytes, int64_t parts = 1) {
    const bool fits = (taken_ += bytes) <= BytesOf(parts);
    Share share(this, [bytes](KeptMemory* all) { all->taken_ -= bytes; });
    return fits ? std::move(share) : nullptr;
  }

 private:
  std::atomic<int64_t> taken_ = 0;
};

}  // namespace varve::pgwire
