#pragma once

#include <utility>
#include <vector>

namespace varve::exec::kernels {

// How large the hash tables of the last partition became. Partitions are much alike, so the next one's tables start at
// those sizes and need not grow. The tables are told apart by the order in which they call Trade.
class SizeNotes {
 public:
  void Rewind() { next_ = 0; }
  // Notes the next table's size, and gives the size that was noted for it before.
  size_t Trade(size_t size) {
    if (next_ == sizes_.size()) sizes_.push_back(0);
    return std::exchange(sizes_[next_++], size);
  }

 private:
  std::vector<size_t> sizes_;
  size_t next_ = 0;
};

}  // namespace varve::exec::kernels
