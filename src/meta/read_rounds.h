#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "meta/format.h"

namespace varve::meta {

// Decides when a follower's catalog is fresh enough for a read. A round asks every replica for its highest slot. It is
// complete once the catalog has reached the answers of some majority, which must include a replica that has the last
// acknowledged slot. An answer also counts for earlier rounds, so a new round repairs a lost message.
class ReadRounds {
 public:
  explicit ReadRounds(size_t replica_count) : replicas_(replica_count) {}

  uint64_t Begin() { return ++last_begun_; }
  void Answered(size_t replica, uint64_t round, Slot head);
  // The highest complete round, for a catalog that has applied `applied`.
  uint64_t Complete(Slot applied);

  uint64_t last_begun() const { return last_begun_; }

 private:
  struct Answers {
    std::map<Slot, uint64_t> ahead;  // The last round for each head that the catalog has not reached.
    uint64_t reached = 0;
  };

  std::vector<Answers> replicas_;
  uint64_t last_begun_ = 0;
};

}  // namespace varve::meta
