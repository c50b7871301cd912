#pragma once

#include "base/time.h"
#include "catalog/ids.h"

namespace varve::meta {

// What a client knows of itself and of the log, as far as it has applied that.
struct Standing {
  catalog::LeaseId first_lease = 0;  // No other process has had it. It is 0 until this one has had any.
  catalog::LeaseId lease = 0;        // It is 0 while none is open.
  Duration clock{};                  // Retention goes by this clock, which no wall clock moves.
  Duration round_period{};           // The clock advances in steps of this.
  bool is_store_full = false;
};

}  // namespace varve::meta
