#pragma once

#include <cstddef>
#include <utility>
#include <vector>

namespace varve::catalog {

// Who reads each of `size` places, where everyone reads a range of them. A reader takes room for the logarithm of its
// range, as it is kept in the nodes of a binary tree.
template <typename Reader>
class RangeReaders {
 public:
  explicit RangeReaders(size_t size = 0) : nodes_(2 * size) {}

  void Add(Reader reader, size_t first, size_t end) {
    for (first += size(), end += size(); first < end; first /= 2, end /= 2) {
      if (first % 2 == 1) nodes_[first++].push_back(reader);
      if (end % 2 == 1) nodes_[--end].push_back(reader);
    }
  }

  // Visits those of the place, but perhaps not the ones that were visited for another.
  void Take(size_t place, const auto& visit) {
    for (place += size(); place > 0; place /= 2) {
      for (const Reader& reader : std::exchange(nodes_[place], {})) visit(reader);
    }
  }

 private:
  size_t size() const { return nodes_.size() / 2; }

  std::vector<std::vector<Reader>> nodes_;
};

}  // namespace varve::catalog
