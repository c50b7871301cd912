#pragma once

#include <string>

#include "catalog/state/catalog.h"
#include "meta/command_queue.h"
#include "meta/store_calls.h"
#include "meta/task.h"

namespace varve::meta {

// Deletes the table files that the catalog has let go. The catalog's verdicts are final, so it does no harm if several
// replicas collect at once, or if one lags.
class Collector {
 public:
  struct Options {
    Duration sweep_interval;
    size_t page_keys = 0;
    uint64_t first_command_id = 0;
  };

  Collector(Options options, const catalog::Catalog& catalog, StoreCalls& calls, CommandQueue& queue)
      : options_(options), catalog_(catalog), calls_(calls), queue_(queue), last_id_(options.first_command_id) {}

  // To be called on every tick of the replica that is to collect.
  void Tick(Instant now);

 private:
  // Returns its ID.
  uint64_t Log(const catalog::pb::Command& command);
  Task DeleteCondemned(std::vector<catalog::FileId> files);
  // Goes round and round the store's table files, a page at a time, for uploads that no commit named. As it never
  // stops, it also finds a PUT that lands long after its writer gave up.
  Task SweepPage();

  const Options options_;
  const catalog::Catalog& catalog_;
  StoreCalls& calls_;
  CommandQueue& queue_;
  Instant now_;
  uint64_t last_id_;
  uint64_t forget_id_ = 0;
  uint64_t collect_id_ = 0;
  std::string sweep_cursor_;
  Instant next_sweep_;
  Task deleter_;
  Task sweeper_;
};

}  // namespace varve::meta
