#pragma once

#include <set>
#include <stop_token>

#include "net/caller.h"
#include "worker/handover/neighbours.h"
#include "worker/handover/shelf.h"

namespace varve::worker {

// Moves cache entries to where they will be needed, at the link's spare rate. Each call blocks for a bounded time, and
// a failure costs only warmth. Thread-safe.
class Handover {
 public:
  enum class Direction { kPull, kGive };
  enum class Urgency {
    kNow,
    kNowIfInUse,
    kInLulls,
    kLeisurely,  // It also rests between batches.
  };
  struct Transfer {
    Direction direction;
    Instant deadline;
    std::stop_token stop;
    Urgency urgency = Urgency::kNow;
    MoveQueue::Filter is_wanted;
    // With all that a reply was for, also if its holder no longer had them.
    std::function<void(const pb::Entries&)> on_pulled;
  };
  struct Outcome {
    uint64_t bytes = 0;
    std::set<std::string> unfinished;  // The peers that failed, or that there was no time for.
  };

  Handover(Shelf& shelf, Neighbours& neighbours, net::Caller& caller, size_t threads)
      : shelf_(shelf), neighbours_(neighbours), caller_(caller), threads_(threads) {}

  // Once listed as draining: gives its entries to their next owners.
  void Leave();
  // Pulls a file's hot entries from `peer`, and gives their bytes: 0 if they do not all come, or exceed `room_bytes`.
  // For a placement group, the hottest entries that fit will do.
  uint64_t Copy(placement::Key key, const std::string& peer, uint64_t room_bytes, const std::stop_token& stop);
  // Gives each entry to its key's owner among `heirs`, if that wants it.
  Outcome Offer(std::vector<pb::Entry> entries, const placement::WorkerSet& heirs, bool is_standby, Instant deadline,
                const std::stop_token& stop = {});
  Outcome Run(const Transfer& transfer, MoveQueue moves);

 private:
  uint64_t CopyHottest(std::vector<Move> wanted, uint64_t room_bytes, const std::stop_token& stop);

  Shelf& shelf_;
  Neighbours& neighbours_;
  net::Caller& caller_;
  const size_t threads_;
};

}  // namespace varve::worker
