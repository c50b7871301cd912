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

ScanThreads::ScanThreads(QueueLock& queue_lock, size_t in_each_lane, Work work)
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
    const std::stop_callback on_stop(stop, [&] { thread.bell.Ring(); });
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
  if (std::exchange(thread.waits, waits) != waits && !thread.replaced) waits ? ++waiting_ : --waiting_;
  // One that was replaced would pass its low priority on.
  if (!waits || thread.replaced || spares_ == kSparesPerThread * in_each_lane_ || waiting_ <= spares_) return;
  if (TryToStart(Lane::kShort)) ++spares_;
}

bool ScanThreads::RetiresSpare(Lane lane) {
  if (lane == Lane::kLong || spares_ <= in_each_lane_ || spares_ <= in_each_lane_ + waiting_) return false;
  --spares_;
  return true;
}

size_t ScanThreads::CountAwake(Lane lane) const {
  const size_t free = lane == Lane::kShort ? in_each_lane_ + spares_ - waiting_ : in_each_lane_;
  return free - sleepers_.at(lane).asleep.size();
}

bool ScanThreads::MayWake(Lane lane) const {
  return !sleepers_.at(lane).asleep.empty() && CountAwake(lane) < in_each_lane_;
}

void ScanThreads::Wake(Lane lane, size_t wanted) {
  for (Sleepers& sleepers = sleepers_.at(lane); sleepers.waking < wanted && MayWake(lane); ++sleepers.waking) {
    queue_lock_.RingAfterwards(sleepers.asleep.back()->bell);
    sleepers.asleep.pop_back();
  }
}

void ScanThreads::Sleep(Thread& thread) {
  Sleepers& sleepers = sleepers_.at(thread.lane);
  sleepers.asleep.push_back(&thread);
  queue_lock_.unlock();
  thread.bell.Wait();
  queue_lock_.lock();
  --sleepers.waking;
}

std::list<ScanThreads::Thread> ScanThreads::TakeEnded() {
  std::list<Thread> ended;
  for (auto next = threads_.begin(); next != threads_.end();) {
    const auto thread = next++;
    if (thread->ended) ended.splice(ended.end(), threads_, thread);
  }
  return ended;
}

bool ScanThreads::needs_watching() const {
  return std::ranges::any_of(threads_, [](const Thread& thread) {
    return thread.lane == Lane::kShort && thread.turn && !thread.replaced && !thread.turn->is_light();
  });
}

bool ScanThreads::AnyInOneUnitSince(Instant time) const {
  return std::ranges::any_of(threads_, [time](const Thread& thread) {
    return thread.turn && thread.place == std::pair(thread.turn->began, thread.turn->unit_began) &&
           thread.arrival <= time;
  });
}

void ScanThreads::ReplaceStuck(schedule::ScanQueue& queue, Instant now) {
  for (Thread& thread : threads_) {
    if (!thread.turn) continue;
    const Duration cpu = CpuTime(thread.handle);
    const std::pair place(thread.turn->began, thread.turn->unit_began);
    if (std::exchange(thread.place, place) != place)
      std::tie(thread.arrival, thread.cpu_on_arrival) = std::pair(now, cpu);
    const bool is_stuck = queue.IsStuck(*thread.turn, now - thread.arrival, cpu - thread.cpu_on_arrival);
    thread.may_rest = thread.turn->may_rest();
    thread.seems_runaway = thread.turn->seems_runaway();
    if (!is_stuck) continue;
    const bool is_long = thread.lane == Lane::kLong;
    const size_t most_stuck = is_long ? schedule::kStuckTurnsPerThread : schedule::kStuckShortTurnsPerThread;
    if (!thread.replaced && threads_.size() < (2 + most_stuck) * in_each_lane_ + spares_) {
      thread.replaced = TryToStart(thread.lane);
      if (thread.replaced && thread.waits) --waiting_;
    }
    if (!thread.replaced || thread.turn->is_short()) continue;
    const bool is_runaway = is_long || (thread.turn->is_heavy() && now - thread.arrival >= schedule::kRunawayShortUnit);
    RunBehindQueries(thread.id, is_runaway ? kLeastPriority : kBehindQueries);
  }
}

}  // namespace varve::worker
