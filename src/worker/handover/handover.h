#pragma once

#include <stop_token>

#include "net/caller.h"
#include "worker/handover/neighbours.h"
#include "worker/handover/shelf.h"

namespace varve::worker {

// Moves the cache when this worker joins or leaves. Each takes a bounded time, and a failure costs only warmth.
class Handover {
 public:
  Handover(Shelf& shelf, Neighbours& neighbours, net::Caller& caller)
      : shelf_(shelf), neighbours_(neighbours), caller_(caller) {}

  // Once listed as warming: pulls the hot entries that it will own, and those of joined tables.
  void Join(const std::stop_token& stop);
  // Once listed as draining: gives its entries to their next owners.
  void Leave();

 private:
  std::vector<Move> AskWhatToPull(const placement::WarehouseView& view);
  std::vector<Move> AskWhatToGive(const placement::WorkerSet& heirs);
  uint64_t Pull(MoveQueue moves, Instant deadline, const std::stop_token& stop);
  uint64_t Give(MoveQueue moves, Instant deadline);

  Shelf& shelf_;
  Neighbours& neighbours_;
  net::Caller& caller_;
};

}  // namespace varve::worker
