#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "catalog/ids.h"
#include "schedule/thresholds.h"
#include "worker/protocol/handover.pb.h"

// Which cache entries move, in which order and how fast. No I/O and no lock.
namespace varve::worker {

inline constexpr uint64_t kBatchBytes = schedule::kTransferBatchBytes;

// An entry, and the address of the worker that it comes from or goes to.
struct Move {
  std::string peer;
  pb::Entry entry;
};

// Joined tables before all else, since every query on them waits for them.
bool Hotter(const pb::Entry& a, const pb::Entry& b);

// Entries that were merely restored after a restart, or that are standbys, count as hot but are not in use.
bool IsInUse(const pb::Entry& entry);

// Drops large entries that are not in use, if others are used a lot. Their holder still serves a miss.
void DropUnused(std::vector<Move>& moves);

struct Room {
  // Of a cache that `givers` workers hand entries to at once.
  static Room Of(uint64_t capacity_bytes, uint64_t used_bytes, size_t givers);

  uint64_t for_hot = 0;
  uint64_t for_cold = 0;  // Less, since only hot entries are worth evicting others for.
};

// The hottest moves that fit, hottest first, and one for each name.
std::vector<Move> ChooseMoves(std::vector<Move> candidates, Room room);

// Brings each file's moves together, behind those of joined tables, so that whole files become warm early. The moves
// must be hottest first, and so will the files be.
void GroupByFile(std::vector<Move>& moves);

// Deals moves out in batches of about kBatchBytes, each for the peer with the earliest move left.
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
// quickly, and less once they queue behind each other or behind anything else.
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

// Spaces transfers out to a rate. Idle time earns no burst.
class Pacer {
 public:
  explicit Pacer(uint64_t bytes_per_second) : bytes_per_second_(bytes_per_second) {}

  // When these bytes may move.
  Instant Book(uint64_t bytes, Instant now) {
    const Instant start = std::max(now, free_at_);
    free_at_ = start + Duration(1s) * bytes / bytes_per_second_;
    return start;
  }

 private:
  const uint64_t bytes_per_second_;
  Instant free_at_;
};

}  // namespace varve::worker
