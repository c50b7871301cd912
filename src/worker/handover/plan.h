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

// Deals moves out in batches of about kBatchBytes on the disk, each for the peer with the earliest move left.
class MoveQueue {
 public:
  struct Batch {
    std::string peer;
    pb::Entries entries;
    uint64_t bytes = 0;
  };

  explicit MoveQueue(std::vector<Move> moves);

  std::optional<Batch> Next();
  void GiveUp(const std::string& peer) { by_peer_.erase(peer); }

 private:
  std::map<std::string, std::deque<std::pair<size_t, pb::Entry>>> by_peer_;  // With their places in the order.
};

// How many bytes a transfer may have on their way. It takes what the link has to spare: more while batches come back
// quickly, and less once they queue behind each other or behind anything else. But one batch is always under way,
// so however busy the link is, a transfer gets a share of it.
class TransferWindow {
 public:
  bool HasRoom() const { return under_way_ < limit_; }
  void Sent(uint64_t bytes) { under_way_ += bytes; }
  void Answered(uint64_t bytes, Duration after) {
    under_way_ -= bytes;
    limit_ = after < schedule::kTransferDelay ? limit_ + bytes / 2 : limit_ - std::min(limit_, bytes / 2);
    limit_ = std::clamp<uint64_t>(limit_, 1, schedule::kLargestTransferWindow);
  }

 private:
  uint64_t under_way_ = 0;
  uint64_t limit_ = 1;
};

}  // namespace varve::worker
