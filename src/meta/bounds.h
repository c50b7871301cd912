#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace varve::meta {

inline constexpr Duration kReplicaTick = 50ms;
inline constexpr Duration kFollowerTick = 100ms;
inline constexpr Duration kIdlePollPeriod = 1s;

// How long a read or a commit waits for a majority or the store before it fails.
inline constexpr Duration kRequestTimeout = 10s;
// A commit waits for about six answers of the store in turn. While those are slow but do come, it waits this long.
inline constexpr Duration kSlowAnswer = 1s;
inline constexpr Duration kSlowStoreTimeout = 2min;
// After this much silence of a majority, reads wait only briefly, so that their clients can try another coordinator.
inline constexpr Duration kCutOffAfter = 1500ms;
inline constexpr Duration kCutOffReadTimeout = 200ms;

// Every take-over waits this out, so a replica may use it without having recorded anything.
inline constexpr Duration kShortestReadLease = 4s;

inline constexpr size_t kMaxCommandBytes = size_t{128} << 20;
// Of the commands that wait to be logged, at a follower and at a replica.
inline constexpr size_t kMaxWaitingCommands = 65536;
inline constexpr size_t kMaxWaitingBytes = size_t{512} << 20;
// A slot takes no further command, and a message no further slot, once it has reached this size.
inline constexpr size_t kBatchBytes = size_t{8} << 20;

// Fixed in the product. The simulator shrinks them, so that a short run truncates the log many times.
struct LogSizes {
  // Slots that share a truncation marker. Part of the format in the store.
  uint64_t segment_slots = 256;
  // A checkpoint follows the last one after this many slots at least, and after kMaxCheckpointGap times as many at
  // most.
  uint64_t checkpoint_slots = 256;
  // Recent slots that a node keeps for others that lag.
  size_t tail_slots = 4096;
  // Keys in one listing or deletion.
  size_t page_keys = 1000;
  // A part of a checkpoint takes no further blob once it has this many bytes.
  size_t part_bytes = size_t{2} << 20;
  // The room that is kept for the log in a full store.
  size_t reserve_bytes = size_t{1} << 20;
};

// These bound the log that a starting node has to read and apply, to a few seconds each.
inline constexpr uint64_t kMaxCheckpointGap = 16;
inline constexpr size_t kMaxCommandsSinceCheckpoint = 16384;

}  // namespace varve::meta
