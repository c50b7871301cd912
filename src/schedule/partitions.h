#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "exec/shuffle/shuffle.pb.h"

namespace varve::schedule {

// One of a stage's inputs that it reads by partition.
struct PartitionedInput {
  uint32_t position = 0;
  std::span<const uint64_t> bucket_bytes;
  // It can be cut into this many pieces: 1 unless it is divisible.
  size_t most_pieces = 1;
};

struct PartitionSupply {
  size_t threads = 1;        // That could run partitions.
  size_t holders = 1;        // The workers that each partition has to ask.
  uint64_t most_bytes = 1;   // That a thread handles without spilling.
  uint64_t fineness = 1;     // Partitions are this many times smaller than all that would make them.
  bool writes = false;       // Each partition becomes a table file.
  bool sorts = false;        // Its rows stream into a sort that spills, so most_bytes does not bind it.
  double utilization = 0;    // Of the holders, by short scans.
  bool is_derived = false;   // The sorted files are not a table's own.
  uint32_t least_count = 1;  // It makes about so many partitions of however few bytes.
};

// How many buckets the shuffles of a query have, on a warehouse of that many threads.
uint32_t BucketCount(size_t threads);

// Merges buckets into as many partitions as their size is worth, at least one, and cuts a skewed bucket into pieces.
std::vector<exec::pb::Partition> PlanPartitions(std::span<const PartitionedInput> inputs,
                                                const PartitionSupply& supply);

}  // namespace varve::schedule
