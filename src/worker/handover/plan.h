#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <numeric>
#include <optional>
#include <ranges>
#include <span>
#include <string>
#include <vector>

#include "base/time.h"
#include "cache/heat.h"
#include "catalog/ids.h"
#include "placement/scan_keys.h"
#include "schedule/thresholds.h"
#include "worker/protocol/handover.pb.h"

// Which cache entries move, in which order and how fast. No I/O and no lock.
namespace varve::worker {

inline constexpr uint64_t kBatchBytes = schedule::kTransferBatchBytes;
// A standby's owner shows that it is still hot by offering it again.
inline constexpr Duration kOfferAgainAfter = 2min;

// An entry, and the address of the worker that it comes from.
struct Move {
  static constexpr std::string_view kOwnDisk = "";

  std::string peer;
  pb::Entry entry;
};

// Handover moves an entry by this. Where it speaks of a file, that may as well be a placement group.
placement::Key KeyOf(const pb::Entry& entry);

// What it takes of a cache's capacity.
uint64_t DiskBytesOf(const pb::Entry& entry);

// Joined tables before all else, since every query on them waits for them.
bool Hotter(const pb::Entry& a, const pb::Entry& b);

cache::Heat HeatOf(const pb::Entry& entry);

// Drops large entries that are not in use, if others are used a lot. Their holder still serves a miss.
void DropUnused(std::vector<Move>& moves);

struct Room {
  // Of a cache that `givers` workers hand entries to at once.
  static Room Of(uint64_t capacity_bytes, uint64_t used_bytes, size_t givers);

  uint64_t for_hot = 0;
  uint64_t for_cold = 0;  // Less, since only hot entries are worth evicting others for.
};

// How much of some room is taken by entries of at least so many uses, give or take a factor of two.
class HeatCensus {
 public:
  explicit HeatCensus(uint64_t room_bytes) : room_bytes_(room_bytes) {}

  void Add(uint32_t uses, uint64_t bytes) { bytes_[std::bit_width(uses)] += bytes; }
  // Beside those that are as hot.
  bool Fits(uint32_t uses, uint64_t bytes) const {
    return std::reduce(bytes_.begin() + std::bit_width(uses), bytes_.end(), bytes) <= room_bytes_;
  }

 private:
  uint64_t room_bytes_;
  std::array<uint64_t, 33> bytes_{};
};

// Which entries a cache keeps for others: those that are far hotter than what they push out, and in any case the
// hottest, in a small part of it. A cache that `thrashes` gives only that part, since queries would miss whatever else
// made way, all the time, for a loss that may never come.
class StandbyRoom {
 public:
  explicit StandbyRoom(uint64_t capacity_bytes, bool thrashes = false)
      : all_(thrashes ? 0 : capacity_bytes / 10 * schedule::kMostHotTenths),
        standbys_(capacity_bytes / kLeastShareDivisor) {}

  void AddOwn(uint32_t uses, uint64_t bytes) { all_.Add(uses, bytes); }
  // `uses` are those at its owner. Ask for the hottest first.
  bool Take(uint32_t uses, uint64_t bytes);

 private:
  static constexpr uint64_t kLeastShareDivisor = 10;

  HeatCensus all_;
  HeatCensus standbys_;
};

// The hottest moves that fit, hottest first, and one for each name.
std::vector<Move> ChooseMoves(std::vector<Move> candidates, Room room);

// When most of a warehouse starts at once, the first to be ready own every key, and are too busy to give anything. So
// a starter that lacks little beside the `held_bytes` on its own disk then takes only joined tables.
void DropWhatIsNotWorthWaitingFor(std::vector<Move>& moves, uint64_t held_bytes, size_t serving, size_t wanted);

// Brings each file's moves together, behind those of joined tables, so that whole files become warm early. The moves
// must be hottest first, and so will the files be.
void GroupByFile(std::vector<Move>& moves);

// Says when the last move of each key has been made.
class KeyProgress {
 public:
  explicit KeyProgress(std::span<const Move> moves);

  // Gives the keys that are warm now that these have come.
  std::vector<placement::Key> NoteMade(const pb::Entries& entries);

 private:
  std::map<placement::Key, size_t> moves_left_;
};

// How many batches may be on their way over one link. It takes what the link has to spare: more for each that comes
// back quickly, and less once more than `excused` in a row are late. But the `fewest` are always allowed, so however
// busy the link is, a transfer gets a share of it.
class TransferWindow {
 public:
  static constexpr size_t kMostBatches = schedule::kLargestTransferWindow / kBatchBytes;

  TransferWindow(size_t fewest, size_t excused) : fewest_(kSteps * fewest), excused_(excused), limit_(fewest_) {}

  bool HasRoom() const { return under_way_ < limit_ / kSteps; }
  void Sent() { ++under_way_; }
  void Answered(Duration after) {
    --under_way_;
    late_in_a_row_ = after < schedule::kTransferDelay ? 0 : late_in_a_row_ + 1;
    if (late_in_a_row_ == 0) limit_ = std::min(limit_ + 1, kSteps * kMostBatches);
    if (late_in_a_row_ > excused_) limit_ = std::max(limit_ - 1, fewest_);
  }

 private:
  // The limit moves by so many steps for each batch, and is counted in them.
  static constexpr size_t kSteps = 2;

  size_t fewest_;
  size_t excused_;
  size_t limit_;
  size_t under_way_ = 0;
  size_t late_in_a_row_ = 0;
};

// Deals moves out in batches of about kBatchBytes on the disk, each for the peer with the earliest move left among
// those whose links have room. A late answer may have waited at either end, so each peer has a window, and so has the
// worker's own link. A queue on that one would delay every answer, so a few late ones say nothing about it.
class MoveQueue {
 public:
  struct Batch {
    std::string peer;
    pb::Entries entries;
    uint64_t bytes = 0;
  };

  MoveQueue(std::vector<Move> moves, size_t fewest_under_way);

  bool empty() const { return by_peer_.empty(); }
  // If it gives none though moves are left, ask again after the next answer.
  std::optional<Batch> Next();
  // Call it for every batch of a peer, also if that has failed.
  void Answered(const std::string& peer, Duration after);
  void GiveUp(const std::string& peer) { by_peer_.erase(peer); }

 private:
  static constexpr size_t kLateOfBusyPeers = 7;

  std::map<std::string, std::deque<std::pair<size_t, pb::Entry>>> by_peer_;  // With their places in the order.
  std::map<std::string, TransferWindow> peers_links_;
  TransferWindow own_link_;
};

}  // namespace varve::worker
