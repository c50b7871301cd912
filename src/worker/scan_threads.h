#pragma once

#include <sys/types.h>

#include <atomic>
#include <functional>
#include <list>
#include <mutex>
#include <thread>

#include "schedule/scan_queue.h"

namespace varve::worker {

// The threads of a worker's two lanes. A turn can only end between units, so one that computes for long inside a unit
// would keep its thread from everyone else. That thread leaves its lane instead: it finishes the turn, mostly at a
// lower priority, and a new one takes its place. Every call and every Thread needs the queue's lock.
class ScanThreads {
 public:
  struct Thread {
    schedule::Lane lane = schedule::Lane::kShort;
    schedule::ScanQueue::Turn* turn = nullptr;  // While it has one.
    pid_t id = 0;
    bool replaced = false;  // It should end after its turn.
    bool ended = false;
    bool waits = false;

    std::atomic<bool> may_rest = false;  // Its turn. It reads this without the lock.

    // The turn and unit that it was last seen in, when it was first seen there, and its CPU time then.
    std::pair<Instant, size_t> place;
    Instant arrival;
    Duration cpu_on_arrival{};
    std::jthread handle;
  };
  using Work = std::function<void(Thread&, const std::stop_token&)>;

  // These two take the lock themselves.
  ScanThreads(std::mutex& queue_lock, size_t in_each_lane, Work work);
  ~ScanThreads();

  // Call every heartbeat, and every kWatchPeriod while needs_watching().
  void ReplaceStuck(schedule::ScanQueue& queue, Instant now);
  bool needs_watching() const;
  bool AnyInOneUnitSince(Instant time) const;
  // A short thread that waits lends its core to a spare, which is started when first needed.
  void SetWaiting(Thread& thread, bool waits);
  // Whether a thread that is between turns must end, since too many are spare.
  bool RetiresSpare(schedule::Lane lane);
  bool MayBeginTurn(schedule::Lane lane) const;

 private:
  size_t CountWaiting() const;
  void Start(schedule::Lane lane);
  bool TryToStart(schedule::Lane lane);

  std::mutex& queue_lock_;
  const size_t in_each_lane_;
  size_t spares_ = 0;
  const Work work_;
  std::list<Thread> threads_;
};

}  // namespace varve::worker
