#pragma once

#include <algorithm>
#include <cstddef>
#include <list>
#include <memory>
#include <mutex>
#include <unordered_map>

#include "base/memory/budget.h"

namespace varve {

// Keeps immutable values up to a total size, dropping the least recently used, also when the node is short of memory.
// Thread-safe.
template <typename Key, typename Value>
class BoundedMap {
 public:
  explicit BoundedMap(size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // Null if absent.
  std::shared_ptr<const Value> Find(const Key& key) {
    const std::lock_guard lock(mutex_);
    const auto found = index_.find(key);
    if (found == index_.end()) return nullptr;
    by_recency_.splice(by_recency_.begin(), by_recency_, found->second);
    return found->second->value;
  }

  // Replaces what the key had.
  void Insert(const Key& key, std::shared_ptr<const Value> value, size_t bytes) {
    const memory::WorkingFor shared(memory::kNobody);
    const std::lock_guard lock(mutex_);
    if (const auto old = index_.extract(key)) {
      bytes_ -= old.mapped()->bytes;
      by_recency_.erase(old.mapped());
    }
    by_recency_.push_front({key, std::move(value), bytes});
    index_.emplace(key, by_recency_.begin());
    bytes_ += bytes;
    ShrinkTo(capacity_bytes_);
  }

  size_t capacity_bytes() const { return capacity_bytes_; }

 private:
  struct Entry {
    Key key;
    std::shared_ptr<const Value> value;
    size_t bytes = 0;
  };

  void ShrinkTo(size_t limit) {
    for (; bytes_ > limit; by_recency_.pop_back()) {
      bytes_ -= by_recency_.back().bytes;
      index_.erase(by_recency_.back().key);
    }
  }

  // It keeps an eighth, so that one runaway does not make every other statement start cold.
  size_t Yield(size_t wanted) {
    const std::lock_guard lock(mutex_);
    const size_t before = bytes_;
    ShrinkTo(std::max(before - std::min(wanted, before), capacity_bytes_ / 8));
    return before - bytes_;
  }

  const size_t capacity_bytes_;
  std::mutex mutex_;
  size_t bytes_ = 0;
  std::list<Entry> by_recency_;
  std::unordered_map<Key, typename std::list<Entry>::iterator> index_;
  memory::Yielder yielder_{[this](uint64_t wanted) { return Yield(wanted); }};
};

}  // namespace varve
