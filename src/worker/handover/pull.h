#pragma once

#include <functional>
#include <stop_token>

#include "worker/handover/calls.h"
#include "worker/handover/shelf.h"

namespace varve::worker {

// So many batches are always under way, and no more are stored at once. One thread stores about 500 MB/s.
inline constexpr size_t kFewestPullThreads = 2;
inline constexpr size_t kMostPullThreads = 8;
// About a twentieth of a core at either end.
inline constexpr uint64_t kStandbyBytesPerThreadSecond = 32 << 20;

struct PullOptions {
  size_t threads = 1;
  std::stop_token stop;
  Instant deadline = Now() + schedule::kLongestJoin;
  Duration patience = HandoverCall::kPatience;
  // Standbys go to the disk only, and come at a leisurely rate.
  bool are_standbys = false;
  // It is called on any thread, once all of a key's moves are made.
  std::function<void(placement::Key)> on_warm;
};

// Makes the moves in their order, from peers and from the worker's own disk, and gives the bytes that peers have sent.
// A peer that fails is asked no further, which costs only warmth.
uint64_t Pull(Shelf& shelf, net::Caller& caller, std::vector<Move> moves, const PullOptions& options);

}  // namespace varve::worker
