#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/time.h"
#include "catalog/write.pb.h"
#include "placement/scan_keys.h"

namespace varve::sql {

class Shuffle;

// Output was lost after the statement had used rows that depend on it. See Exchange::Restart.
inline constexpr std::string_view kRestartStatement = "40000";

// An earlier fragment's output, as a leaf of a later one's plan.
struct ShuffleInput {
  std::shared_ptr<Shuffle> shuffle;
  // Every run sees all its rows, which is a broadcast. Otherwise a run sees the rows of its own partitions.
  bool whole = false;
  // For skew: a partition of this input may be cut into pieces, each run with all of that partition of the others.
  bool divisible = false;
};

// One stage of a query. Workers run it over every row group of `files` or, if an input is not read whole, over every
// partition, in any grouping and order. A run sees the same partitions of all such inputs.
struct Fragment {
  std::string plan;  // For exec::Executor::Open. Self-contained: settings and joined tables' files are inside.
  std::vector<catalog::pb::DataFile> files;
  uint64_t files_pruned = 0;
  bool gives_result = false;          // Its rows are the query's, with no step left for the coordinator.
  std::vector<uint32_t> file_groups;  // One for each file, or none. A batch covers files of one group only.
  Duration batch_time{};              // How long a batch is expected to take, if it is a long one.
  bool is_background = false;         // It gives way to queries.
  placement::ScanPlace place;

  std::vector<ShuffleInput> inputs;  // They need not have finished.
  // Each run takes consecutive partitions, and the batches are read in the partitions' order.
  bool ordered = false;
  // It has no files and only whole inputs, and runs as a single partition.
  bool single_run = false;

  bool driven_by_partitions() const {
    return single_run || std::ranges::any_of(inputs, [](const ShuffleInput& input) { return !input.whole; });
  }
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
  uint64_t output_bytes = 0;    // Of accepted batches.
  uint64_t worker_us = 0;       // Summed over the threads that made batches.
  uint64_t shuffled_bytes = 0;  // Kept on the workers, as stored there.
  uint64_t spilled_bytes = 0;   // The part of that on their disks.
  uint64_t units_redone = 0;    // Accepted, and then lost or thrown away.
};

// A fragment's output. Destroying it early stops the scan.
class BatchStream {
 public:
  virtual ~BatchStream() = default;
  // Blocks for the next output of exec::OpenFragment::Run. Empty once the batches so far cover every row group exactly
  // once; a fragment without files has no batch. Throws if the scan fails or the statement is canceled.
  virtual std::optional<std::string> Next() = 0;
  virtual ScanCounters counters() const = 0;
  // The entry of Fragment::file_groups for the batch that Next gave last.
  virtual uint32_t last_group() const { return 0; }
};

struct ShuffleSize {
  uint64_t rows = 0;
  uint64_t bytes = 0;
};

// A fragment's output that stays on the workers, for any number of later fragments to read. The last column of the
// fragment's plan is each row's route, a UBIGINT that is never NULL and is not kept. A partition is a range of routes,
// the same for all shuffles of a query; how many there are is the exchange's choice. Routes are hashes, or the ranks of
// ranges spread over all 64 bits. The last reference stops the fragment and frees its output.
class Shuffle {
 public:
  virtual ~Shuffle() = default;
  // Blocks until the fragment has covered its input. Throws if it fails or the statement is canceled.
  virtual ShuffleSize Wait() = 0;
  virtual ScanCounters counters() const = 0;
};

// Runs fragments on a warehouse. Streams are independent: one that nobody reads pauses, and blocks no other. The
// planner may wait for a shuffle's size before it decides on the next fragment. Neither call waits for workers.
class Exchange {
 public:
  virtual ~Exchange() = default;
  virtual std::unique_ptr<BatchStream> Start(Fragment fragment) = 0;
  virtual std::shared_ptr<Shuffle> StartShuffle(Fragment) {
    throw Error(sqlstate::kNotSupported, "this statement cannot shuffle rows between workers");
  }
  // After kRestartStatement, if no row has left the statement: call this, then drop every stream and shuffle and run
  // it again. A shuffle that had finished is handed back when an equal fragment asks for it.
  virtual void Restart() {}
};

}  // namespace varve::sql
