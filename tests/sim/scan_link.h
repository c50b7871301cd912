#pragma once

#include <algorithm>
#include <array>
#include <functional>
#include <memory>

#include "sim/process.h"

namespace varve::sim {

// A connection as TCP gives it: messages arrive in order or the link breaks, and each end learns of that in its own
// time.
class ScanLink : public std::enable_shared_from_this<ScanLink> {
 public:
  enum End { kCoordinator, kWorker };

  ScanLink(World& world, Process& coordinator, Process& worker, Duration max_delay)
      : world_(world), ends_{{{&coordinator, coordinator.life()}, {&worker, worker.life()}}}, max_delay_(max_delay) {}

  void OnClose(End end, std::function<void()> action) { ends_[end].on_close = std::move(action); }

  void Send(End to, std::function<void()> deliver) {
    if (broken_) return;
    Instant& arrival = ends_[to].last_arrival;
    arrival = std::max(arrival, world_.now() + world_.random.Between(20us, max_delay_));
    RunAt(to, arrival - world_.now(), std::move(deliver));
  }

  // Later messages may arrive before it.
  void SendBehind(End to, std::function<void()> deliver) {
    if (broken_) return;
    const Duration queued = std::max(ends_[to].last_arrival - world_.now(), Duration());
    RunAt(to, queued + world_.random.Between(20us, 2 * max_delay_), std::move(deliver));
  }

  // What is sent to `end` from now on is held up.
  void Stall(End end, Duration duration) {
    ends_[end].last_arrival = std::max(ends_[end].last_arrival, world_.now() + duration);
  }

  // Messages still under way when an end notices are lost.
  void Break(Duration noticed_within) {
    if (std::exchange(broken_, true)) return;
    for (const End end : {kCoordinator, kWorker}) {
      RunAt(end, world_.random.Between(0s, noticed_within), [this, end] {
        ends_[end].closed = true;
        ends_[end].on_close();
      });
    }
  }

 private:
  struct Side {
    Process* process;
    uint64_t life;
    Instant last_arrival;
    bool closed = false;
    std::function<void()> on_close;
  };

  void RunAt(End end, Duration delay, std::function<void()> action) {
    world_.After(delay, [self = shared_from_this(), end, action = std::move(action)] {
      self->ends_[end].process->Run([self, end, action] {
        const Side& side = self->ends_[end];
        if (!side.closed && side.life == side.process->life()) action();
      });
    });
  }

  World& world_;
  std::array<Side, 2> ends_;
  const Duration max_delay_;
  bool broken_ = false;
};

}  // namespace varve::sim
