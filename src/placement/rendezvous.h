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

// The index of the best of `workers` in [begin, end), or `best` if that one scores higher.
constexpr size_t BestAmong(catalog::FileId file, std::span<const WorkerSeed> workers, size_t begin, size_t end,
                           size_t best) {
  uint64_t top = Score(file, workers[best]);
  for (size_t i = begin; i < end; ++i) {
    if (const uint64_t score = Score(file, workers[i]); score > top) {
      top = score;
      best = i;
    }
  }
  return best;
}

#ifdef __x86_64__
// Finds the best group in a loop that the compiler turns into vector code, and scores only that group again.
[[gnu::target("avx512f,avx512dq")]] inline size_t OwnerByGroups(catalog::FileId file,
                                                                std::span<const WorkerSeed> workers) {
  constexpr size_t kGroup = 32;
  const size_t whole = workers.size() / kGroup * kGroup;
  size_t best = 0;
  for (uint64_t top = 0, group = 0; group < whole; group += kGroup) {
    uint64_t score = 0;
    for (size_t i = 0; i < kGroup; ++i) score = std::max(score, Score(file, workers[group + i]));
    best = score > top ? group : best;
    top = std::max(top, score);
  }
  return BestAmong(file, workers, whole, workers.size(), BestAmong(file, workers, best, best + kGroup, best));
}
#endif

// The index of the owner among `workers`, which must not be empty.
inline size_t Owner(catalog::FileId file, std::span<const WorkerSeed> workers) {
#ifdef __x86_64__
  constexpr size_t kFewestForGroups = 96;
  if (workers.size() >= kFewestForGroups && __builtin_cpu_supports("avx512dq")) return OwnerByGroups(file, workers);
#endif
  return BestAmong(file, workers, 1, workers.size(), 0);
}

// Whether the file ranks `worker` among its first `places`, beside `workers`. Far quicker than Owner when it does not.
constexpr bool RanksWithin(size_t places, catalog::FileId file, WorkerSeed worker,
                           std::span<const WorkerSeed> workers) {
  const uint64_t score = Score(file, worker);
  return std::ranges::none_of(workers, [&](WorkerSeed other) { return Score(file, other) > score && --places == 0; });
}

}  // namespace varve::placement
