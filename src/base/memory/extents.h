#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <mimalloc.h>

#include <algorithm>
#include <cstddef>
#include <optional>
#include <utility>

namespace varve::memory {

struct Extent {
  size_t first = 0;
  size_t pages = 0;
};

// Runs of free pages, each joined with its neighbours. It never calls operator new, which calls it. A full cache leaves
// thousands of runs, and a binary tree of those would miss the processor's cache at each level.
class Extents {
 public:
  size_t pages() const { return pages_; }

  void Add(Extent extent) {
    pages_ += extent.pages;
    if (const auto next = by_place_.find(extent.first + extent.pages); next != by_place_.end()) {
      extent.pages += Remove(next).pages;
    }
    if (auto before = by_place_.lower_bound(extent.first); before != by_place_.begin()) {
      if (--before; before->first + before->second == extent.first) {
        const Extent joined = Remove(before);
        extent = {joined.first, joined.pages + extent.pages};
      }
    }
    Insert(extent);
  }

  // From the shortest run that is long enough.
  std::optional<Extent> Take(size_t pages) {
    const auto fit = by_length_.lower_bound({pages, 0});
    if (fit == by_length_.end()) return std::nullopt;
    const Extent whole = Remove(by_place_.find(fit->second));
    if (whole.pages > pages) Insert({whole.first + pages, whole.pages - pages});
    pages_ -= pages;
    return Extent{whole.first, pages};
  }

  // At least one page, unless there is none.
  std::optional<Extent> TakeUpTo(size_t pages) {
    return by_length_.empty() ? std::nullopt : Take(std::clamp<size_t>(pages, 1, by_length_.rbegin()->first));
  }

 private:
  using Places = absl::btree_map<size_t, size_t, std::less<>, mi_stl_allocator<std::pair<const size_t, size_t>>>;
  using Length = std::pair<size_t, size_t>;

  void Insert(Extent extent) {
    by_place_.emplace(extent.first, extent.pages);
    by_length_.emplace(extent.pages, extent.first);
  }

  Extent Remove(Places::iterator place) {
    const Extent extent{place->first, place->second};
    by_length_.erase({extent.pages, extent.first});
    by_place_.erase(place);
    return extent;
  }

  Places by_place_;
  absl::btree_set<Length, std::less<>, mi_stl_allocator<Length>> by_length_;
  size_t pages_ = 0;
};

}  // namespace varve::memory
