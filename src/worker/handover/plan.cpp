#include "worker/handover/plan.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "cache/entry_name.h"

namespace varve::worker {
namespace {

// The last tenth is left to probation, or the first queries would evict what has just come.
constexpr uint64_t kUsableTenths = 9;
// The most of a full cache that one handover replaces.
constexpr uint64_t kReplacedDivisor = 2;
// An entry that has had no use while another had this many is not part of the traffic.
constexpr uint32_t kUsesThatShowTraffic = 16;
// Moving one this small costs less than a miss.
constexpr uint64_t kSmallEntryBytes = 16 << 10;
// A standby is worth as much as an entry of the worker's own with one part in so many of its uses.
constexpr uint32_t kStandbyWorthDivisor = 4;

bool IsHot(const pb::Entry& entry) { return HeatOf(entry).hot(); }

}  // namespace

placement::Key KeyOf(const pb::Entry& entry) {
  return entry.placement_key() != 0 ? entry.placement_key() : cache::FileOfEntry(entry.name()).value_or(0);
}

uint64_t DiskBytesOf(const pb::Entry& entry) { return entry.has_disk_bytes() ? entry.disk_bytes() : entry.size(); }

bool Hotter(const pb::Entry& a, const pb::Entry& b) {
  return std::pair(a.joined() && IsHot(a), a.uses()) > std::pair(b.joined() && IsHot(b), b.uses());
}

cache::Heat HeatOf(const pb::Entry& entry) { return {entry.uses(), entry.joined(), entry.placement_key()}; }

void DropUnused(std::vector<Move>& moves) {
  if (std::ranges::all_of(moves, [](const Move& move) { return move.entry.uses() < kUsesThatShowTraffic; })) return;
  std::erase_if(moves, [&](const Move& move) {
    return !move.entry.joined() && !HeatOf(move.entry).in_use() && move.entry.size() > kSmallEntryBytes;
  });
}

Room Room::Of(uint64_t capacity_bytes, uint64_t used_bytes, size_t givers) {
  const uint64_t usable = capacity_bytes / 10 * kUsableTenths;
  const uint64_t free = usable - std::min(usable, used_bytes);
  givers = std::max<size_t>(givers, 1);
  return {.for_hot = std::max(free, capacity_bytes / kReplacedDivisor / givers), .for_cold = free / givers};
}

bool StandbyRoom::Take(uint32_t uses, uint64_t bytes) {
  const uint32_t worth = std::max(uses / kStandbyWorthDivisor, cache::Heat::kHotUses);
  if (!all_.Fits(worth, bytes) && !standbys_.Fits(worth, bytes)) return false;
  all_.Add(worth, bytes);
  standbys_.Add(worth, bytes);
  return true;
}

std::vector<Move> ChooseMoves(std::vector<Move> candidates, Room room) {
  std::ranges::stable_sort(candidates, Hotter, &Move::entry);
  std::vector<Move> chosen;
  absl::flat_hash_set<std::string> names;
  uint64_t bytes = 0;
  for (Move& move : candidates) {
    if (bytes + DiskBytesOf(move.entry) > (IsHot(move.entry) ? room.for_hot : room.for_cold)) continue;
    if (!names.insert(move.entry.name()).second) continue;
    bytes += DiskBytesOf(move.entry);
    chosen.push_back(std::move(move));
  }
  return chosen;
}

void DropWhatIsNotWorthWaitingFor(std::vector<Move>& moves, uint64_t held_bytes, size_t serving, size_t wanted) {
  constexpr uint64_t kLittleDivisor = 4;
  uint64_t lacking_bytes = 0;
  for (const Move& move : moves) lacking_bytes += DiskBytesOf(move.entry);
  if (2 * serving >= wanted || lacking_bytes > held_bytes / kLittleDivisor) return;
  std::erase_if(moves, [](const Move& move) { return !move.entry.joined(); });
}

void GroupByFile(std::vector<Move>& moves) {
  const auto file_of = [](const Move& move) { return KeyOf(move.entry); };
  absl::flat_hash_map<catalog::FileId, size_t> places;
  for (const Move& move : moves) places.try_emplace(file_of(move), places.size());
  std::ranges::stable_sort(moves, {},
                           [&](const Move& move) { return move.entry.joined() ? 0 : 1 + places.at(file_of(move)); });
}

KeyProgress::KeyProgress(std::span<const Move> moves) {
  for (const Move& move : moves) ++moves_left_[KeyOf(move.entry)];
}

std::vector<placement::Key> KeyProgress::NoteMade(const pb::Entries& entries) {
  std::vector<placement::Key> warm;
  for (const pb::Entry& entry : entries.entries()) {
    if (--moves_left_.at(KeyOf(entry)) == 0) warm.push_back(KeyOf(entry));
  }
  return warm;
}

MoveQueue::MoveQueue(std::vector<Move> moves, size_t fewest_under_way) : own_link_(fewest_under_way, kLateOfBusyPeers) {
  for (size_t place = 0; Move& move : moves) {
    by_peer_[move.peer].emplace_back(place++, std::move(move.entry));
    peers_links_.try_emplace(move.peer, fewest_under_way, 0);
  }
}

std::optional<MoveQueue::Batch> MoveQueue::Next() {
  const auto has_room = [&](const auto& peer) {
    return peer.first == Move::kOwnDisk || (own_link_.HasRoom() && peers_links_.at(peer.first).HasRoom());
  };
  auto with_room = by_peer_ | std::views::filter(has_room);
  const auto place = [](const auto& peer) { return peer.second.front().first; };
  const auto first = std::ranges::min_element(with_room, {}, place).base();
  if (first == by_peer_.end()) return std::nullopt;
  Batch batch{first->first};
  if (batch.peer != Move::kOwnDisk) {
    own_link_.Sent();
    peers_links_.at(batch.peer).Sent();
  }
  auto& waiting = first->second;
  for (; batch.bytes < kBatchBytes && !waiting.empty(); waiting.pop_front()) {
    batch.bytes += DiskBytesOf(waiting.front().second);
    *batch.entries.add_entries() = std::move(waiting.front().second);
  }
  if (waiting.empty()) by_peer_.erase(first);
  return batch;
}

void MoveQueue::Answered(const std::string& peer, Duration after) {
  peers_links_.at(peer).Answered(after);
  own_link_.Answered(after);
}

}  // namespace varve::worker
