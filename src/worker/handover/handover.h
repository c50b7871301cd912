#pragma once

#include <stop_token>

#include "net/caller.h"
#include "worker/handover/neighbours.h"
#include "worker/handover/shelf.h"

namespace varve::worker {

// Moves cache entries to where they will be needed, at the link's spare rate. Each call blocks for a bounded time, and
// a failure costs only warmth. Thread-safe.
class Handover {
 public:
  using OnWarm = std::function<void(catalog::FileId)>;

  Handover(Shelf& shelf, Neighbours& neighbours, net::Caller& caller)
      : shelf_(shelf), neighbours_(neighbours), caller_(caller) {}

  // Once listed as warming: pulls the entries of joined tables, and then the hot ones of each file that it will own.
  void Join(const OnWarm& on_warm, const std::stop_token& stop);
  // Once listed as draining: gives its entries to their next owners.
  void Leave();
  // Pulls a file's hot entries from `peer`, and gives their bytes: 0 if they do not all come, or exceed `room_bytes`.
  uint64_t Copy(catalog::FileId file, const std::string& peer, uint64_t room_bytes, const std::stop_token& stop);
  // Gives each entry to its file's owner among `heirs`, if that wants it.
  uint64_t Offer(std::vector<pb::Entry> entries, const placement::WorkerSet& heirs, bool is_standby, Instant deadline,
                 const std::stop_token& stop = {});

 private:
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
    std::function<void(const pb::Entries&)> on_pulled;
  };

  std::vector<Move> AskWhatToPull(const placement::WarehouseView& view);
  // Loads those that are on this worker's disk already.
  void LoadPresent(std::span<const Move> moves, const std::stop_token& stop);
  void TellOldOwners(std::span<const pb::HandoverRequest::File> files);
  // Gives the bytes moved.
  uint64_t Run(const Transfer& transfer, MoveQueue moves);

  Shelf& shelf_;
  Neighbours& neighbours_;
  net::Caller& caller_;
};

}  // namespace varve::worker
