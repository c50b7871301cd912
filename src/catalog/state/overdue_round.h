#pragma once

#include <cstdint>
#include <optional>

#include "catalog/state/state.h"

namespace varve::catalog {

// Lets versions expire while the log gets no round, as in a full store or an outage. Reads then go by the tables as a
// round would leave them if it were logged now. Nothing is deleted on this ground, since only the log condemns files.
//
// For example, a version with 10 s of retention was 4 s old at the last round. Once the replicas have counted 6 s more,
// it is refused.
class OverdueRound {
 public:
  // A replica has counted `elapsed` since the round with that number. It must never be more than has really passed.
  void NoteElapsed(const State& state, uint64_t rounds, Duration elapsed);
  // Returns the tables whose horizons decide what may be read. They stay valid until the state or the time changes.
  const Tables& ReadableTables(const State& state);
  // Returns the tags that such a round would leave, or null while none is overdue.
  std::shared_ptr<const Tags> TagsLeft(const State& state);

 private:
  struct Preview {
    Slot slot;
    Duration elapsed;
    Tables tables;
    std::shared_ptr<const Tags> tags;
  };

  // It is null while no round is overdue.
  const Preview* PreviewOf(const State& state);

  uint64_t rounds_ = 0;
  Duration elapsed_{};
  std::optional<Preview> preview_;
};

}  // namespace varve::catalog
