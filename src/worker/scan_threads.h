#pragma once

#include <sys/types.h>

#include <atomic>
#include <functional>
#include <list>
#include <map>
#include <thread>
#include <vector>

#include "schedule/scan_queue.h"
#include "worker/queue_lock.h"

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

    // Of its turn. It reads these without the lock.
    std::atomic<bool> may_rest = false;
    std::atomic<bool> seems_runaway = false;

    // The turn and unit that it was last seen in, when it was first seen there, and its CPU time then.
    std::pair<Instant, std::optional<Instant>> place;
    Instant arrival;
    Duration cpu_on_arrival{};
    Bell bell;
    std::jthread handle;
  };
  using Work = std::function<void(Thread&, const std::stop_token&)>;

  // These two take the lock themselves.
  ScanThreads(QueueLock& queue_lock, size_t in_each_lane, Work work);
  ~ScanThreads();

  // Call every heartbeat, and every kWatchPeriod while needs_watching().
  void ReplaceStuck(schedule::ScanQueue& queue, Instant now);
  bool needs_watching() const;
  // Destroying them waits until they have exited, so do that without the lock.
  std::list<Thread> TakeEnded();
  bool AnyInOneUnitSince(Instant time) const;
  // A short thread that waits lends its core to a spare, which is started when first needed.
  void SetWaiting(Thread& thread, bool waits);
  // Whether a thread that is between turns must end, since too many are spare.
  bool RetiresSpare(schedule::Lane lane);
  // Asked by a thread of that lane.
  bool MayBeginTurn(schedule::Lane lane) const { return CountAwake(lane) <= in_each_lane_; }
  bool MayWake(schedule::Lane lane) const;
  // Sees to it that so many threads are on their way to the queue, as far as the lane has room.
  void Wake(schedule::Lane lane, size_t wanted);
  // Until it is woken or asked to stop. The lock is free meanwhile.
  void Sleep(Thread& thread);

 private:
  struct Sleepers {
    std::vector<Thread*> asleep;  // The last is woken first, since its memory is warmest.
    size_t waking = 0;
  };

  // Without those that wait, or have been replaced.
  size_t CountAwake(schedule::Lane lane) const;
  void Start(schedule::Lane lane);
  bool TryToStart(schedule::Lane lane);

  QueueLock& queue_lock_;
  const size_t in_each_lane_;
  size_t spares_ = 0;
  size_t waiting_ = 0;  // And not replaced.
  std::map<schedule::Lane, Sleepers> sleepers_ = {{schedule::Lane::kShort, {}}, {schedule::Lane::kLong, {}}};
  const Work work_;
  std::list<Thread> threads_;
};

}  // namespace varve::worker
