#pragma once

#include <algorithm>
#include <vector>

#include "meta/bounds.h"
#include "meta/majority.h"

namespace varve::meta {

// Tells a follower that it is cut off: so many replicas have fallen silent that the rest are no majority. Other
// coordinators may still reach them. One that has ended or is starting does not count, since nobody reaches that.
// Time is counted in ticks, so that a pause of this process is not taken for their silence.
class Silence {
 public:
  explicit Silence(size_t replica_count) : replicas_(replica_count) {}

  void Asked() {
    for (Replica& replica : replicas_) replica.owes_answer = replica.has_spoken;
  }
  void Heard(size_t replica) { replicas_[replica] = {.has_spoken = true}; }
  void Connected(size_t replica) { replicas_[replica] = {}; }
  // A link that closes after a silence has timed out.
  void Disconnected(size_t replica) {
    if (!replicas_[replica].IsSilent()) replicas_[replica] = {};
  }
  void Tick() {
    for (Replica& replica : replicas_) replica.waited += replica.owes_answer ? kFollowerTick : 0s;
  }

  bool IsCutOff() const {
    return replicas_.size() - std::ranges::count_if(replicas_, &Replica::IsSilent) < Majority(replicas_.size());
  }

 private:
  struct Replica {
    bool IsSilent() const { return waited >= kCutOffAfter; }

    bool has_spoken = false;
    bool owes_answer = false;
    Duration waited{};
  };

  std::vector<Replica> replicas_;
};

}  // namespace varve::meta
