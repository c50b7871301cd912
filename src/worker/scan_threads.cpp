#include "worker/scan_threads.h"

#include <pthread.h>

#include <algorithm>
#include <ctime>

#include "base/thread_priority.h"
#include "schedule/thresholds.h"

namespace varve::worker {
namespace {

using schedule::Lane;

// Sooner than for a long turn: a stream of runaways would otherwise add up to a large share of a core.
constexpr Duration kRunawayShortUnit = 3 * schedule::kLongUnit;
// Between hosts, a small partition waits for its slices about three times as long as it computes.
constexpr size_t kSparesPerThread = 3;

Duration CpuTime(std::jthread& thread) {
  clockid_t clock = 0;
  timespec time{};
  VARVE_CHECK(pthread_getcpuclockid(thread.native_handle(), &clock) == 0 && clock_gettime(clock, &time) == 0);
  return std::chrono::seconds(time.tv_sec) + std::chrono::microseconds(time.tv_nsec / 1000);
}

}  // namespace

ScanThreads::ScanThreads(std::mutex& queue_lock, size_t in_each_lane, Work work)
    : queue_lock_(queue_lock),
      in_each_lane_(in_each_lane),
      most_((2 + schedule::kStuckTurnsPerThread) * in_each_lane),
      work_(std::move(work)) {
  const std::lock_guard lock(queue_lock_);
  for (size_t i = 0; i < in_each_lane; ++i) {
    Start(Lane::kShort);
    Start(Lane::kLong);
  }
}

// Threads read the list, so none of it is freed before all have ended.
ScanThreads::~ScanThreads() {
  std::unique_lock lock(queue_lock_);
  for (Thread& thread : threads_) {
    lock.unlock();
    thread.handle = {};
    lock.lock();
  }
}

void ScanThreads::Start(Lane lane) {
  Thread& thread = threads_.emplace_back(lane);
  thread.handle = std::jthread([this, &thread](const std::stop_token& stop) {
    if (thread.lane == Lane::kLong) RunBehindQueries();
    work_(thread, stop);
  });
}

void ScanThreads::SetWaiting(Thread& thread, bool waits) {
  thread.waits = waits;
  const auto is_waiting = [](const Thread& other) { return other.waits && !other.replaced; };
  if (std::cmp_less_equal(std::ranges::count_if(threads_, is_waiting), spares_)) return;
  if (!waits || spares_ == kSparesPerThread * in_each_lane_) return;
  try {
    Start(Lane::kShort);
    ++spares_;
  } catch (const std::system_error&) {
    threads_.pop_back();  // The system has no more threads, so this core idles.
  }
}

bool ScanThreads::MayBeginTurn(Lane lane) const {
  const auto computes = [](const Thread& thread) {
    return thread.lane == Lane::kShort && thread.turn && !thread.waits && !thread.replaced;
  };
  return lane == Lane::kLong || std::cmp_less(std::ranges::count_if(threads_, computes), in_each_lane_);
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
    if (!thread.replaced && threads_.size() < most_ + spares_) {
      thread.replaced = true;
      Start(thread.lane);
    }
    queue.OnStuck(*thread.turn);
    if (thread.replaced) RunBehindQueries(thread.id, runaway ? kLeastPriority : kBehindQueries);
  }
}

}  // namespace varve::worker
