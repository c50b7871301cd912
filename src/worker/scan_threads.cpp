#include "worker/scan_threads.h"

#include <pthread.h>

#include <algorithm>
#include <ctime>

#include "base/thread_priority.h"
#include "schedule/thresholds.h"

namespace varve::worker {
namespace {

using schedule::Lane;

// A scan that waits for the store does so tens of times as long as it computes.
constexpr size_t kSparesPerThread = 24;

Duration CpuTime(std::jthread& thread) {
  clockid_t clock = 0;
  timespec time{};
  VARVE_CHECK(pthread_getcpuclockid(thread.native_handle(), &clock) == 0 && clock_gettime(clock, &time) == 0);
  return std::chrono::seconds(time.tv_sec) + std::chrono::microseconds(time.tv_nsec / 1000);
}

}  // namespace

ScanThreads::ScanThreads(std::mutex& queue_lock, size_t in_each_lane, Work work)
    : queue_lock_(queue_lock), in_each_lane_(in_each_lane), work_(std::move(work)) {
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

bool ScanThreads::TryToStart(Lane lane) {
  try {
    Start(lane);
    return true;
  } catch (const std::system_error&) {
    threads_.pop_back();  // The system has no more threads.
    return false;
  }
}

void ScanThreads::SetWaiting(Thread& thread, bool waits) {
  thread.waits = waits;
  // One that was replaced would pass its low priority on.
  if (!waits || thread.replaced || spares_ == kSparesPerThread * in_each_lane_ || CountWaiting() <= spares_) return;
  if (TryToStart(Lane::kShort)) ++spares_;
}

bool ScanThreads::RetiresSpare(Lane lane) {
  if (lane == Lane::kLong || spares_ <= in_each_lane_ || spares_ <= in_each_lane_ + CountWaiting()) return false;
  --spares_;
  return true;
}

size_t ScanThreads::CountWaiting() const {
  return std::ranges::count_if(threads_, [](const Thread& thread) { return thread.waits && !thread.replaced; });
}

bool ScanThreads::MayBeginTurn(Lane lane) const {
  const auto computes = [](const Thread& thread) {
    return thread.lane == Lane::kShort && thread.turn && !thread.waits && !thread.replaced;
  };
  return lane == Lane::kLong || std::cmp_less(std::ranges::count_if(threads_, computes), in_each_lane_);
}

bool ScanThreads::needs_watching() const {
  return std::ranges::any_of(threads_, [](const Thread& thread) {
    return thread.lane == Lane::kShort && thread.turn && !thread.replaced && !thread.turn->is_light();
  });
}

bool ScanThreads::AnyInOneUnitSince(Instant time) const {
  return std::ranges::any_of(threads_, [time](const Thread& thread) {
    return thread.turn && thread.place == std::pair(thread.turn->began, thread.turn->units.size()) &&
           thread.arrival <= time;
  });
}

void ScanThreads::ReplaceStuck(schedule::ScanQueue& queue, Instant now) {
  std::erase_if(threads_, [](const Thread& thread) { return thread.ended; });
  for (Thread& thread : threads_) {
    if (!thread.turn) continue;
    const Duration cpu = CpuTime(thread.handle);
    const std::pair place(thread.turn->began, thread.turn->units.size());
    if (std::exchange(thread.place, place) != place)
      std::tie(thread.arrival, thread.cpu_on_arrival) = std::pair(now, cpu);
    const bool is_stuck = queue.IsStuck(*thread.turn, now - thread.arrival, cpu - thread.cpu_on_arrival);
    thread.may_rest = thread.turn->may_rest();
    if (!is_stuck) continue;
    const bool is_long = thread.lane == Lane::kLong;
    const size_t most_stuck = is_long ? schedule::kStuckTurnsPerThread : schedule::kStuckShortTurnsPerThread;
    if (!thread.replaced && threads_.size() < (2 + most_stuck) * in_each_lane_ + spares_)
      thread.replaced = TryToStart(thread.lane);
    if (!thread.replaced || thread.turn->is_short()) continue;
    const bool is_runaway = is_long || (thread.turn->is_heavy() && now - thread.arrival >= schedule::kRunawayShortUnit);
    RunBehindQueries(thread.id, is_runaway ? kLeastPriority : kBehindQueries);
  }
}

}  // namespace varve::worker
