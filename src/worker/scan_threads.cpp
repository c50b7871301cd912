#include "worker/scan_threads.h"

#include <pthread.h>

#include <ctime>

#include "base/thread_priority.h"
#include "schedule/thresholds.h"

namespace varve::worker {
namespace {

using schedule::Lane;

// Sooner than for a long turn: a stream of runaways would otherwise add up to a large share of a core.
constexpr Duration kRunawayShortUnit = 3 * schedule::kLongUnit;

Duration CpuTime(std::jthread& thread) {
  clockid_t clock = 0;
  timespec time{};
  VARVE_CHECK(pthread_getcpuclockid(thread.native_handle(), &clock) == 0 && clock_gettime(clock, &time) == 0);
  return std::chrono::seconds(time.tv_sec) + std::chrono::microseconds(time.tv_nsec / 1000);
}

}  // namespace

ScanThreads::ScanThreads(size_t in_each_lane, Work work)
    : most_((2 + schedule::kStuckTurnsPerThread) * in_each_lane), work_(std::move(work)) {
  for (size_t i = 0; i < in_each_lane; ++i) {
    Start(Lane::kShort);
    Start(Lane::kLong);
  }
}

void ScanThreads::Start(Lane lane) {
  Thread& thread = threads_.emplace_back(lane);
  thread.handle = std::jthread([this, &thread](const std::stop_token& stop) {
    if (thread.lane == Lane::kLong) RunBehindQueries();
    work_(thread, stop);
  });
}

void ScanThreads::ReplaceStuck(schedule::ScanQueue& queue) {
  std::erase_if(threads_, [](const Thread& thread) { return thread.ended; });
  for (Thread& thread : threads_) {
    if (!thread.turn) continue;
    const Duration cpu = CpuTime(thread.handle);
    const std::pair place(thread.turn->began, thread.turn->units.size());
    if (std::exchange(thread.place, place) != place) thread.cpu_on_arrival = cpu;
    const Duration stuck = cpu - thread.cpu_on_arrival;
    const bool runaway = stuck >= (thread.lane == Lane::kLong ? schedule::kRunawayUnit : kRunawayShortUnit);
    if (stuck < schedule::kLongUnit || (thread.lane == Lane::kLong && !runaway)) continue;
    if (!thread.replaced && threads_.size() < most_) {
      thread.replaced = true;
      Start(thread.lane);
    }
    queue.OnStuck(*thread.turn);
    if (thread.replaced) RunBehindQueries(thread.id, runaway ? kLeastPriority : kBehindQueries);
  }
}

}  // namespace varve::worker
