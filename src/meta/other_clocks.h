#pragma once

#include <map>
#include <optional>

#include "meta/effects.h"
#include "meta/format.h"

namespace varve::meta {

// The clocks that do not step when the replicas' wall clocks do: each replica's boot clock, and the store's clock. A
// slot records how they stood to its timestamp, so they tell how much time has passed since, even across a stop.
// Every bound errs towards less time, so that a late message never looks like a step.
class OtherClocks {
 public:
  struct Reading {
    uint64_t clock_id = 0;  // Readings compare only if they have the same.
    Duration value{};
    // By the own boot clock, if that is known.
    std::optional<Instant> made_after;
  };

  explicit OtherClocks(uint64_t own_clock_id) : own_clock_id_(own_clock_id) {}

  // Call it whenever the own clocks have been read, and before any other method.
  void NoteOwn(Clocks own);
  void NoteReplica(NodeId replica, Reading reading) { readings_[replica] = reading; }
  // `date` is in whole seconds.
  void NoteStore(Timestamp date, Instant asked);

  // For a slot that is made when the wall clocks read `wall`.
  ClockOrigins Origins(Timestamp wall) const;
  // What the wall clocks read at least, unless they were set back after the slot that has these origins.
  Timestamp Expected(const ClockOrigins& origins) const;

 private:
  const uint64_t own_clock_id_;
  Clocks own_;
  // The own boot clock may have stood still until then, as that of a paused virtual machine does.
  Instant running_since_;
  std::map<NodeId, Reading> readings_;
};

}  // namespace varve::meta
