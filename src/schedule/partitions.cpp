#include "schedule/partitions.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "schedule/thresholds.h"

namespace varve::schedule {
namespace {

// The tables that are built over so little stay in a core's own cache.
constexpr uint64_t kCachedPartitionBytes = 1 << 20;
// With more, each would cut too little out of a segment.
constexpr uint64_t kMostCachedPartitions = 256;
// Less would leave files that compaction soon writes again.
constexpr uint64_t kLeastWrittenBytes = 8 << 20;
// Decoded. Queries pay for each file, and nothing merges those of a summary.
constexpr uint64_t kLeastDerivedBytes = 64 << 20;
// That makes three or four full files for the one that is left over.
constexpr uint64_t kMostSortedBytes = 2ULL << 30;

}  // namespace

uint32_t BucketCount(size_t threads) { return std::clamp(std::bit_ceil(4 * threads), kFewestBuckets, kMostBuckets); }

std::vector<exec::pb::Partition> PlanPartitions(std::span<const PartitionedInput> inputs,
                                                const PartitionSupply& supply) {
  std::vector<uint64_t> bytes(inputs.front().bucket_bytes.size());
  for (const PartitionedInput& input : inputs) {
    std::ranges::transform(bytes, input.bucket_bytes, bytes.begin(), std::plus());
  }
  const uint64_t total = std::reduce(bytes.begin(), bytes.end());
  const double growth = 1 / std::max(1 - supply.utilization, 1 / kMostRequestGrowth);
  const auto for_requests = static_cast<uint64_t>(static_cast<double>(supply.holders * kLeastBytesPerHolder) * growth);
  const uint64_t least = std::max(kLeastPartitionBytes, for_requests);
  const uint64_t count =
      std::max(kPartitionsPerThread * supply.threads, std::min(total / kCachedPartitionBytes, kMostCachedPartitions));
  const uint64_t wanted =
      supply.writes ? std::max(total / supply.threads, kLeastWrittenBytes) : std::max(total / count, least);
  // A sort uses all of its worker's threads, but only one reads for it.
  const uint64_t sorted = std::clamp(total / (2 * std::max<size_t>(supply.holders, 1)),
                                     supply.is_derived ? kLeastDerivedBytes : kLeastWrittenBytes, kMostSortedBytes);
  uint64_t target = (supply.sorts ? sorted : std::min(wanted, supply.most_bytes)) / supply.fineness + 1;
  if (supply.least_count > 1) target = std::min(target, total / supply.least_count + 1);

  std::vector<exec::pb::Partition> partitions;
  for (uint32_t first = 0, end = 0; first < bytes.size(); first = end) {
    uint64_t sum = 0;
    while (end < bytes.size() && (sum == 0 || bytes[end] == 0 || sum + bytes[end] / 2 < target)) sum += bytes[end++];
    exec::pb::Partition partition;
    partition.set_first_bucket(first);
    partition.set_end_bucket(end);

    // Each piece reads all of the other inputs, so only the largest is worth cutting.
    for (const PartitionedInput& input : inputs) {
      const uint64_t share = std::reduce(input.bucket_bytes.begin() + first, input.bucket_bytes.begin() + end);
      if (share < std::max({2 * target, kSkew * total / bytes.size(), sum / 2}) || input.most_pieces < 2) continue;
      partition.set_pieces(std::min<uint64_t>(share / target, input.most_pieces));
      partition.set_divided_input(input.position);
    }
    for (uint32_t piece = 0; piece < std::max(partition.pieces(), 1U); ++piece) {
      partitions.emplace_back(partition).set_piece(piece);
    }
  }
  return partitions;
}

}  // namespace varve::schedule
