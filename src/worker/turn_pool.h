#pragma once

#include <list>
#include <string>
#include <vector>

#include "schedule/scan_queue.h"

namespace varve::worker {

// Lets the turns of one scan that overlap in time send one batch between them: a turn that ends leaves its units and
// its output to one that still runs. Each unit stays in exactly one turn, so the coordinator's ledger sees nothing new.
// No I/O and no lock.
class TurnPool {
 public:
  using Turn = schedule::ScanQueue::Turn;

  // `turn` must stay where it is until it has ended or been dropped.
  void Begin(const Turn& turn) { running_.push_back({.turn = &turn, .since = turn.began}); }
  void Drop(const Turn& turn);
  // Afterwards `turn` and `batch` cover nothing, or else all that was left to them. It gives the outputs to be merged
  // into that of `batch`, and none if that is right as it is.
  std::vector<std::string> End(Turn& turn, schedule::pb::FromWorker::Batch& batch, Instant now);

 private:
  struct Estate {
    const Turn* turn = nullptr;
    Instant since;
    std::vector<uint32_t> units;
    std::vector<std::string> outputs;
    size_t bytes = 0;
    Duration cpu{}, elapsed{};
  };

  std::list<Estate> running_;
};

}  // namespace varve::worker
