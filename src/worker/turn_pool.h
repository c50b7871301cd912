#pragma once

#include <list>
#include <memory>
#include <vector>

#include "exec/executor.h"
#include "schedule/scan_queue.h"

namespace varve::worker {

// Lets the turns of one scan send one batch between them: a turn that ends may leave its units and its tally to one
// that still runs, or comes later. Each unit is in exactly one turn or estate, so the coordinator's ledger sees nothing
// new. No I/O and no lock.
class TurnPool {
 public:
  using Turn = schedule::ScanQueue::Turn;

  // What a turn has to show for its units.
  struct Work {
    std::unique_ptr<exec::Tally> tally;
    Instant since;
    Duration cpu{};
    Duration earlier_time{};  // Of the turns that it comes from.
  };

  // Gives what an earlier turn has left, whose units become this one's, or else work without a tally. `turn` must stay
  // where it is until it has ended or been dropped.
  Work Begin(Turn& turn);
  void Drop(const Turn& turn);
  // Call it until it gives null, and absorb each tally that it gives into that of `work`. If `work` then has none, it
  // was left to another turn, and so were the units. `goes_on` says whether a later turn could add to it.
  std::unique_ptr<exec::Tally> End(Turn& turn, Work& work, bool goes_on, Instant now);

 private:
  struct Estate {
    Work work;
    std::vector<uint32_t> units;
    uint32_t group = 0;
  };

  std::vector<const Turn*> running_;
  std::list<Estate> left_;
};

}  // namespace varve::worker
