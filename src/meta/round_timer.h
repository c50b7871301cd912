#pragma once

#include <algorithm>
#include <cstdint>

#include "catalog/command.pb.h"
#include "meta/effects.h"

namespace varve::meta {

// Measures the time between collection rounds, which is the clock of retention. It is monotonic time on one replica,
// and never more than really passed, so nothing expires early.
class RoundTimer {
 public:
  explicit RoundTimer(Duration period) : period_(period) {}

  void SetPeriod(Duration period) { period_ = period; }
  Instant due() const { return start_.now + period_; }
  Duration SinceLast(Instant now) const { return now - start_.now; }

  catalog::pb::Command::Round Make(Clocks clocks) {
    made_ = clocks;
    const Duration elapsed = clocks.now - start_.now;
    catalog::pb::Command::Round round;
    round.set_previous(rounds_);
    round.set_elapsed_us(elapsed.count());
    return round;
  }

  // The catalog has just counted `rounds`. `own`: the last of them is the one that Make gave last. The next is then
  // measured from its making, or the clock would lose the time of one PUT in every round.
  void Restart(Clocks clocks, uint64_t rounds, bool own) {
    rounds_ = rounds;
    start_ = own ? made_ : clocks;
  }

  // Another replica has measured `elapsed` since that round, which may have come long before this one started.
  void NoteOthers(Instant now, uint64_t rounds, Duration elapsed) {
    if (rounds == rounds_) start_.now = std::min(start_.now, now - elapsed);
  }

 private:
  Duration period_;
  uint64_t rounds_ = 0;
  Clocks made_;
  Clocks start_;
};

}  // namespace varve::meta
