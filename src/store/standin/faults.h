#pragma once

#include <mutex>
#include <optional>
#include <random>
#include <vector>

#include "base/time.h"
#include "store/standin/message.h"
#include "store/standin/server.h"

namespace varve::store::standin {

// What befalls one request.
struct Fate {
  Duration latency{};
  std::optional<Fault> fault;
  Duration lateness{};  // Of a late write.
};

// Draws each request's latency and fault. Thread-safe.
class Faults {
 public:
  // Throws 22023 for a negative latency or a rate outside [0, 1].
  Faults(Duration median_get_latency, double error_rate);

  Fate Draw(Operation operation);
  void InjectOnce(Fault fault);

 private:
  std::optional<Fault> DrawFault(Operation operation);

  const Duration median_get_latency_;
  const double error_rate_;
  std::mutex mutex_;
  std::mt19937_64 random_;
  std::vector<Fault> injected_;
};

}  // namespace varve::store::standin
