#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "cache/chunk_id.h"

namespace varve::cache {

// The chunks that one scan will read, in order. They are fetched only so far ahead of the scan that they are not
// evicted unread. No I/O and no lock.
class Lookahead {
 public:
  // What keeps the bytes that were read ahead.
  using Held = std::vector<std::shared_ptr<const void>>;

  explicit Lookahead(uint64_t budget_bytes) : budget_bytes_(budget_bytes) {}

  // Does nothing if too many are waiting.
  void Add(const ChunkId& id) {
    if (waiting_.size() < kMostWaiting && unread_.try_emplace(KeyOf(id)).second) waiting_.push_back(id);
  }

  // The next chunk to fetch, if the scan is not too far behind.
  std::optional<ChunkId> Next() {
    while (!waiting_.empty() && fetched_bytes_ < budget_bytes_) {
      ChunkId id = std::move(waiting_.front());
      waiting_.pop_front();
      const auto entry = unread_.find(KeyOf(id));
      if (entry == unread_.end() || entry->second.bytes != 0) continue;
      const double share = std::max(id.needed.to - id.needed.from, kLeastShare);
      entry->second.bytes = static_cast<uint64_t>(std::ceil(share * static_cast<double>(id.range.length)));
      fetched_bytes_ += entry->second.bytes;
      return id;
    }
    return std::nullopt;
  }

  void Hold(const ChunkId& id, std::shared_ptr<const void> owner) {
    if (const auto entry = unread_.find(KeyOf(id)); entry != unread_.end()) entry->second.owner = std::move(owner);
  }

  // The scan has come to the chunks in this range, whether or not it then reads them.
  Held Pass(catalog::FileId file, store::ByteRange range) {
    Held held;
    const auto end = unread_.lower_bound({file, range.offset + range.length});
    for (auto entry = unread_.lower_bound({file, range.offset}); entry != end; entry = unread_.erase(entry)) {
      fetched_bytes_ -= entry->second.bytes;
      if (entry->second.owner) held.push_back(std::move(entry->second.owner));
    }
    return held;
  }

  bool empty() const { return unread_.empty(); }

 private:
  using Key = std::pair<catalog::FileId, uint64_t>;
  struct Unread {
    uint64_t bytes = 0;  // 0 until it is fetched.
    std::shared_ptr<const void> owner;
  };
  static constexpr size_t kMostWaiting = 4096;
  static constexpr float kLeastShare = 0.125;

  static Key KeyOf(const ChunkId& id) { return {id.file, id.range.offset}; }

  uint64_t budget_bytes_;
  std::deque<ChunkId> waiting_;
  std::map<Key, Unread> unread_;
  uint64_t fetched_bytes_ = 0;
};

}  // namespace varve::cache
