#pragma once

#include <map>
#include <vector>

#include "schedule/messages.pb.h"
#include "schedule/workers.h"

namespace varve::schedule {

// Compares the workers of one light scan, on the files that they own. Stealing cannot hide a slow worker from a
// dashboard, which ends too soon for that.
class Laggards {
 public:
  void Add(WorkerId worker, const pb::FromWorker::Batch& batch, const Ledger& ledger);
  // Once the scan is complete. Tells each worker's Health.
  void Judge(Workers& workers, Instant now);

 private:
  struct Work {
    Duration time{};
    Duration cpu{};
    int64_t units = 0;
    bool fetched = false;
    std::vector<catalog::FileId> files;

    Duration unit_time() const { return time / units; }
  };

  std::map<WorkerId, Work> work_;
};

}  // namespace varve::schedule
