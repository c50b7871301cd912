#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <string_view>

#include "base/hash.h"
#include "catalog/ids.h"

// Rendezvous hashing: each file ranks all workers by a score, and the first owns it. Adding or removing a worker moves
// only the files that it wins or won, and a file's runner-up is the same for everyone who asks.
namespace varve::placement {

using WorkerSeed = uint64_t;

inline WorkerSeed SeedOf(std::string_view worker_name) { return HashBytes(worker_name); }

constexpr uint64_t Score(catalog::FileId file, WorkerSeed worker) { return MixBits(MixBits(file) ^ worker); }

// The index of the owner among `workers`, which must not be empty.
constexpr size_t Owner(catalog::FileId file, std::span<const WorkerSeed> workers) {
  size_t owner = 0;
  uint64_t best = 0;
  for (size_t i = 0; i < workers.size(); ++i) {
    if (const uint64_t score = Score(file, workers[i]); score > best) {
      best = score;
      owner = i;
    }
  }
  return owner;
}

// Whether the file ranks `worker` among its first `places`, beside `workers`. Far quicker than Owner when it does not.
constexpr bool RanksWithin(size_t places, catalog::FileId file, WorkerSeed worker,
                           std::span<const WorkerSeed> workers) {
  const uint64_t score = Score(file, worker);
  return std::ranges::none_of(workers, [&](WorkerSeed other) { return Score(file, other) > score && --places == 0; });
}

}  // namespace varve::placement
