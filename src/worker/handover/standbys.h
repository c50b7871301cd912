#pragma once

#include <map>
#include <stop_token>
#include <string>

#include "base/metrics.h"
#include "worker/handover/handover.h"

namespace varve::worker {

// Keeps the hot entries of this worker's files on the disks of their runners-up as well, which is where its queries go
// the moment that it is lost. They take no memory until they are read. Runners-up on the same host get none.
class Standbys {
 public:
  Standbys(Shelf& shelf, const Neighbours& neighbours, Handover& handover)
      : shelf_(shelf), neighbours_(neighbours), handover_(handover) {}

  void KeepUntil(const std::stop_token& stop);

 private:
  struct Content {
    bool operator==(const Content&) const = default;

    int bits_of_uses = 0;
    uint64_t bytes = 0;
  };
  struct Offered {
    std::string heir;
    uint64_t heir_incarnation = 0;
    Content content;
    Instant at;
  };

  // Those of the files that have not been offered as they are now, to the runner-up that they have now.
  std::vector<pb::Entry> DueEntries(const placement::WarehouseView& view, const placement::WorkerSet& heirs);

  Shelf& shelf_;
  const Neighbours& neighbours_;
  Handover& handover_;
  std::map<catalog::FileId, Offered> offered_;
  metrics::Counter sent_bytes_{"standby_bytes_total", "Hot data that was copied to the disks of other hosts."};
};

}  // namespace varve::worker
