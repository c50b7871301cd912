#pragma once

#include <cstdint>
#include <mutex>
#include <span>
#include <vector>

namespace varve::scan {

// A file's statistics of the columns that are held as integers, side by side, since a selective scan of a sorted file
// rules most row groups out by them. Each column's are made when first asked for. Thread-safe.
class IntegerBounds {
 public:
  // They enclose a row group's values, so min > max if it has only NULLs.
  struct Bounds {
    int64_t min = INT64_MIN;
    int64_t max = INT64_MAX;
    bool may_have_null = true;
  };

  explicit IntegerBounds(size_t leaves) : leaves_(leaves) {}

  // By row group.
  std::span<const Bounds> Of(size_t leaf, const auto& make) {
    std::call_once(leaves_[leaf].making, [&] { leaves_[leaf].bounds = make(); });
    return leaves_[leaf].bounds;
  }

 private:
  struct Leaf {
    std::once_flag making;
    std::vector<Bounds> bounds;
  };

  std::vector<Leaf> leaves_;
};

}  // namespace varve::scan
