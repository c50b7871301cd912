#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <atomic>
#include <concepts>
#include <cstdint>
#include <deque>
#include <list>
#include <optional>
#include <string>
#include <string_view>
#include <unordered_set>
#include <utility>

#include "base/hash.h"
#include "cache/heat.h"

namespace varve::cache {

// Named values with sizes, and the order in which to evict them: S3-FIFO. A new entry waits in a short probation
// queue, and moves to the main queue only if it is used again, so a one-off scan flushes nothing but probation.
// No I/O. Only the const methods may run side by side.
template <typename Value>
class EvictionMap {
 public:
  struct Evicted {
    std::string name;
    Value value;
    Heat heat;
  };

  // Missing a small entry costs nearly as much as missing a large one. So those of up to `small_bytes` that prove hot
  // are not evicted for large ones, unless they take over a quarter.
  explicit EvictionMap(uint64_t capacity_bytes, uint64_t small_bytes = 0)
      : capacity_bytes_(capacity_bytes), small_bytes_(small_bytes) {}
  EvictionMap(const EvictionMap&) = delete;

  uint64_t bytes() const { return probation_.bytes + main_.bytes + small_.bytes + demoted_.bytes; }
  // A larger entry would flush too much.
  bool Admits(uint64_t bytes) const { return bytes <= capacity_bytes_ / kMinEntriesThatFit; }

  const Value* Find(std::string_view name) const {
    const auto found = index_.find(name);
    return found == index_.end() ? nullptr : &found->second->value;
  }

  Heat HeatOf(std::string_view name) const {
    const auto found = index_.find(name);
    return found == index_.end() ? Heat() : found->second->heat();
  }

  // Records a use, and says whether it was a reuse. The first use is the one that the entry was inserted for.
  bool Touch(std::string_view name, bool joined = false, std::optional<uint64_t> placement_key = {}) const {
    const auto found = index_.find(name);
    if (found == index_.end()) return false;
    Entry& entry = *found->second;
    if (entry.joined != joined) entry.joined = joined;
    if (placement_key && entry.placement_key != *placement_key) entry.placement_key = *placement_key;
    const uint32_t earlier_uses = entry.uses < kMaxUses ? entry.uses.fetch_add(1) : kMaxUses;
    if (earlier_uses == 0) return false;
    if (const int credit = entry.credit; credit < kMaxCredit) entry.credit = credit + 1;  // A race may lose a use.
    return true;
  }

  // Earns it another trip through its queue, without a use.
  void Renew(std::string_view name) const {
    if (const auto found = index_.find(name); found != index_.end()) found->second->credit = kMaxCredit;
  }

  // Takes on the heat that it had elsewhere, but loses none of its own uses.
  void Inherit(std::string_view name, Heat heat) const {
    const auto found = index_.find(name);
    if (found == index_.end()) return;
    Entry& entry = *found->second;
    entry.joined = heat.joined;
    entry.placement_key = heat.placement_key;
    if (entry.uses < heat.uses) entry.uses = std::min(heat.uses, kMaxUses);
    if (heat.hot() && entry.credit == 0) entry.credit = 1;
  }

  // Halves every entry's uses, but never to none.
  void Cool() const {
    for (const auto& [name, entry] : index_) entry->uses -= entry->uses / 2;
  }

  void ForEach(std::invocable<std::string_view, const Value&, Heat> auto visit) const {
    for (const Queue* queue : {&main_, &small_, &probation_, &demoted_}) {
      for (const Entry& entry : queue->entries) visit(entry.name, entry.value, entry.heat());
    }
  }

  // `name` must be absent. An entry that is hot already, from another worker or before a restart, skips probation.
  void Insert(std::string name, uint64_t bytes, Value value, Heat heat = {}) {
    const int credit = heat.hot() ? std::min<uint32_t>(heat.uses - Heat::kHotUses, kMaxCredit) : 0;
    const bool is_proven = heat.hot() || ghosts_.contains(HashBytes(name));
    Queue& queue = !is_proven ? probation_ : bytes <= small_bytes_ ? small_ : main_;
    queue.entries.emplace_back(std::move(name), std::move(value), bytes, &queue, heat.placement_key, heat.joined,
                               heat.uses, credit);
    queue.bytes += bytes;
    index_.emplace(queue.entries.back().name, std::prev(queue.entries.end()));
  }

  void Erase(std::string_view name) {
    if (const auto found = index_.find(name); found != index_.end()) Remove(found->second);
  }

  // It goes before all that are not demoted, unless it is used again.
  void Demote(std::string_view name) {
    const auto found = index_.find(name);
    if (found == index_.end()) return;
    Move(found->second, demoted_, demoted_.entries.end());
    found->second->uses = 1;
    found->second->credit = 0;
  }

  // Evicts one entry if more than `limit` bytes are held.
  std::optional<Evicted> EvictAbove(uint64_t limit) {
    while (bytes() > limit) {
      const Position oldest = NextToShrink(limit).entries.begin();
      if (oldest->credit == 0) {
        if (oldest->queue == &probation_) AddGhost(*oldest);
        return Remove(oldest);
      }
      --oldest->credit;
      Queue& proven = oldest->bytes <= small_bytes_ ? small_ : main_;
      Move(oldest, proven, proven.entries.end());
    }
    return std::nullopt;
  }

 private:
  static constexpr uint64_t kProbationDivisor = 10;
  static constexpr uint64_t kSmallDivisor = 4;
  static constexpr uint64_t kMinEntriesThatFit = 4;
  static constexpr int kMaxCredit = 3;
  static constexpr uint32_t kMaxUses = 1 << 30;

  struct Queue;
  struct Entry {
    Heat heat() const { return {uses, joined, placement_key}; }

    std::string name;
    Value value;
    uint64_t bytes;
    Queue* queue;
    std::atomic<uint64_t> placement_key;
    std::atomic<bool> joined;
    std::atomic<uint32_t> uses;
    std::atomic<int> credit = 0;  // The trips through the main queue that its reuses have earned.
  };
  struct Queue {
    std::list<Entry> entries;
    uint64_t bytes = 0;
  };
  struct Ghost {
    uint64_t name_hash;
    uint64_t bytes;
  };
  using Position = std::list<Entry>::iterator;

  Queue& NextToShrink(uint64_t limit) {
    if (!demoted_.entries.empty()) return demoted_;
    if (probation_.bytes > limit / kProbationDivisor) return probation_;
    return small_.bytes > limit / kSmallDivisor ? small_ : main_;
  }

  void Move(Position entry, Queue& to, Position before) {
    entry->queue->bytes -= entry->bytes;
    to.entries.splice(before, entry->queue->entries, entry);
    to.bytes += entry->bytes;
    entry->queue = &to;
  }

  Evicted Remove(Position entry) {
    index_.erase(entry->name);
    Evicted evicted{std::move(entry->name), std::move(entry->value), entry->heat()};
    entry->queue->bytes -= entry->bytes;
    entry->queue->entries.erase(entry);
    return evicted;
  }

  // Remembers one capacity's worth of the names that failed probation. One that returns so soon skips it.
  void AddGhost(const Entry& entry) {
    ghost_order_.push_back({HashBytes(entry.name), entry.bytes});
    ghosts_.insert(ghost_order_.back().name_hash);
    ghost_bytes_ += entry.bytes;
    while (ghost_bytes_ > capacity_bytes_) {
      ghost_bytes_ -= ghost_order_.front().bytes;
      ghosts_.erase(ghost_order_.front().name_hash);
      ghost_order_.pop_front();
    }
  }

  const uint64_t capacity_bytes_;
  const uint64_t small_bytes_;
  Queue probation_;
  Queue main_;
  Queue small_;
  Queue demoted_;
  absl::flat_hash_map<std::string_view, Position> index_;  // Keys point into the entries.
  std::deque<Ghost> ghost_order_;
  std::unordered_set<uint64_t> ghosts_;
  uint64_t ghost_bytes_ = 0;
};

}  // namespace varve::cache
