#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <utility>

#include "cache/chunk_id.h"

namespace varve::cache {

// The chunks that one scan will read, in order. They are fetched only so far ahead of the scan that they are not
// evicted unread. No I/O and no lock.
class Lookahead {
 public:
  explicit Lookahead(uint64_t budget_bytes) : budget_bytes_(budget_bytes) {}

  // Does nothing if too many are waiting.
  void Add(const ChunkId& id) {
    if (waiting_.size() < kMostWaiting && unread_.try_emplace(KeyOf(id), 0).second) waiting_.push_back(id);
  }

  // The next chunk to fetch, if the scan is not too far behind.
  std::optional<ChunkId> Next() {
    while (!waiting_.empty() && fetched_bytes_ < budget_bytes_) {
      ChunkId id = std::move(waiting_.front());
      waiting_.pop_front();
      const auto entry = unread_.find(KeyOf(id));
      if (entry == unread_.end() || entry->second != 0) continue;
      const double share = std::max(id.needed.to - id.needed.from, kLeastShare);
      entry->second = static_cast<uint64_t>(std::ceil(share * static_cast<double>(id.range.length)));
      fetched_bytes_ += entry->second;
      return id;
    }
    return std::nullopt;
  }

  // The scan has come to the chunks in this range, whether or not it then reads them.
  void Pass(catalog::FileId file, store::ByteRange range) {
    const auto end = unread_.lower_bound({file, range.offset + range.length});
    for (auto entry = unread_.lower_bound({file, range.offset}); entry != end; entry = unread_.erase(entry)) {
      fetched_bytes_ -= entry->second;
    }
  }

  bool empty() const { return unread_.empty(); }

 private:
  using Key = std::pair<catalog::FileId, uint64_t>;
  static constexpr size_t kMostWaiting = 4096;
  static constexpr float kLeastShare = 0.125;

  static Key KeyOf(const ChunkId& id) { return {id.file, id.range.offset}; }

  uint64_t budget_bytes_;
  std::deque<ChunkId> waiting_;
  std::map<Key, uint64_t> unread_;  // With the bytes fetched, which are 0 while it waits.
  uint64_t fetched_bytes_ = 0;
};

}  // namespace varve::cache
