#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "catalog/write.pb.h"

namespace varve::sql {

// The part of a plan that workers run, over every row group of `files`, in any grouping and order.
struct Fragment {
  std::string plan;  // For exec::Executor::Open. Self-contained: settings and joined tables' files are inside.
  std::vector<catalog::pb::DataFile> files;
  uint64_t files_pruned = 0;
  bool gives_result = false;  // Its rows are the query's, with no step left for the coordinator.
  Duration batch_time{};      // How long a batch is expected to take, if it is a long one.
};

struct ScanCounters {
  uint64_t files_total = 0;
  uint64_t files_pruned = 0;
  uint64_t files_counted = 0;
  uint64_t files_reused = 0;
  uint64_t files_stolen = 0;
  uint64_t files_reissued = 0;
  uint64_t bytes_from_cache = 0;
  uint64_t bytes_from_peers = 0;
  uint64_t bytes_from_store = 0;
  // Scanning whose result was not accepted, as far as workers reported it.
  uint64_t units_wasted = 0;
  uint64_t output_bytes = 0;  // Of accepted batches.
  uint64_t worker_us = 0;     // Summed over the threads that made batches.
};

// A fragment's output. Destroying it early stops the scan.
class BatchStream {
 public:
  virtual ~BatchStream() = default;
  // Blocks for the next output of exec::OpenFragment::Run. Empty once the batches so far cover every row group exactly
  // once; a fragment without files has no batch. Throws if the scan fails or the statement is canceled.
  virtual std::optional<std::string> Next() = 0;
  virtual ScanCounters counters() const = 0;
};

// Runs fragments on a warehouse. Streams are independent: one that nobody reads pauses, and blocks no other.
class Exchange {
 public:
  virtual ~Exchange() = default;
  virtual std::unique_ptr<BatchStream> Start(Fragment fragment) = 0;
};

}  // namespace varve::sql
