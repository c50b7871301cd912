#pragma once

#include "base/time.h"

namespace varve::coordinator {

// Whether a step compares its whole state with the rows before anyone can read it. Tests ask for that by setting
// VARVE_TEST_CHECK_STATES to "each_step".
bool ChecksEachStep();

// Decides when a coordinator compares a piece of some summary's state with its rows. It reads no clock.
// If tests set that variable to "often", it neither rests nor saves. For one thread at a time.
class CheckPlan {
 public:
  explicit CheckPlan(Instant start);

  // Returns true once for each rest that has passed.
  bool TakeTurn(Instant now);
  // Whether the CPU that checks have left unused is enough to read so many rows. `threads` are those of the workers
  // that this coordinator may count as its own.
  bool Affords(uint64_t rows, double threads, Instant now) const;
  void Charge(Duration work, double threads, Instant now);

 private:
  Instant next_turn_;
  Instant paid_until_;  // The checks so far have used the share of all time before this.
};

}  // namespace varve::coordinator
