#include "worker/handover/plan.h"

#include <absl/container/flat_hash_set.h>

#include "cache/heat.h"

namespace varve::worker {
namespace {

// The last tenth is left to probation, or the first queries would evict what has just come.
constexpr uint64_t kUsableTenths = 9;
// The most of a full cache that one handover replaces.
constexpr uint64_t kReplacedDivisor = 2;

bool IsHot(const pb::Entry& entry) { return cache::Heat{entry.uses()}.hot(); }

}  // namespace

bool Hotter(const pb::Entry& a, const pb::Entry& b) {
  return std::pair(a.joined() && IsHot(a), a.uses()) > std::pair(b.joined() && IsHot(b), b.uses());
}

Room Room::Of(uint64_t capacity_bytes, uint64_t used_bytes, size_t givers) {
  const uint64_t usable = capacity_bytes / 10 * kUsableTenths;
  const uint64_t free = usable - std::min(usable, used_bytes);
  givers = std::max<size_t>(givers, 1);
  return {.for_hot = std::max(free, capacity_bytes / kReplacedDivisor / givers), .for_cold = free / givers};
}

std::vector<Move> ChooseMoves(std::vector<Move> candidates, Room room) {
  std::ranges::stable_sort(candidates, Hotter, &Move::entry);
  std::vector<Move> chosen;
  absl::flat_hash_set<std::string> names;
  uint64_t bytes = 0;
  for (Move& move : candidates) {
    if (bytes + move.entry.size() > (IsHot(move.entry) ? room.for_hot : room.for_cold)) continue;
    if (!names.insert(move.entry.name()).second) continue;
    bytes += move.entry.size();
    chosen.push_back(std::move(move));
  }
  return chosen;
}

MoveQueue::MoveQueue(std::vector<Move> moves) {
  for (Move& move : moves) by_peer_[move.peer].push_back(std::move(move.entry));
}

std::optional<MoveQueue::Batch> MoveQueue::Next() {
  const auto hottest =
      std::ranges::min_element(by_peer_, Hotter, [](const auto& peer) -> auto& { return peer.second.front(); });
  if (hottest == by_peer_.end()) return std::nullopt;
  Batch batch{hottest->first};
  std::deque<pb::Entry>& waiting = hottest->second;
  for (uint64_t bytes = 0; bytes < kBatchBytes && !waiting.empty(); waiting.pop_front()) {
    bytes += waiting.front().size();
    *batch.entries.add_entries() = std::move(waiting.front());
  }
  if (waiting.empty()) by_peer_.erase(hottest);
  return batch;
}

}  // namespace varve::worker
