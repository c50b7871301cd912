#pragma once

#include <cstdint>
#include <vector>

namespace duckdb {
class LogicalOperator;
}

namespace varve::sql {

// Session settings.
inline constexpr const char* kPruningSetting = "pruning";               // on, off
inline constexpr const char* kForceExchangeSetting = "force_exchange";  // off, shuffle, broadcast
// Not for sessions. See SplitOptions::most_groups.
inline constexpr const char* kMostGroupsSetting = "most groups";

// Every size is in bytes of values.
struct SplitOptions {
  // Each worker computes a join's other side for itself only if that reads at most this much, by estimate.
  uint64_t repeated_bytes = 256 << 20;
  // Rows that the coordinator has travel inside a plan only if they take at most this.
  uint64_t sent_bytes = 4 << 20;
  // Every worker reads all of an earlier fragment's output only if it was seen to take at most this.
  uint64_t broadcast_bytes = 64 << 20;
  // The coordinator itself merges, sorts or joins rows only if it expects at most this many.
  uint64_t gathered_rows = 150'000;
  // Nor does it merge partial aggregates that it expects to take more than this in their batches.
  uint64_t gathered_bytes = 1 << 20;
  // A lone worker is expected to sum a scan of at most this many rows into one batch.
  uint64_t whole_scan_rows = 128'000'000;
  uint64_t most_groups = UINT64_MAX;  // That any aggregate is expected to have.
  bool shuffles_all_groups = false;   // It is set once a statement's groups have proved far more than expected.
  bool keeps_partials = false;        // For later queries, which makes somewhat larger ones worth gathering.
  // A scan of fewer rows is not worth filtering by a join's keys.
  uint64_t filtered_rows = 200'000;
  // A scan of more files is listed only when its stage starts, since the stages before it may prune them.
  uint64_t listed_files = 100'000;
  bool always_broadcast = false;  // Wherever it is possible, even if a shuffle would be cheaper.
  bool pruning = true;
  // The sides of these joins already pick the same rows, so neither is worth filtering by the other's keys.
  std::vector<const duckdb::LogicalOperator*> narrowed_joins;
};

}  // namespace varve::sql
