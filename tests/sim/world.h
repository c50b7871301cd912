#pragma once

#include <fmt/format.h>

#include <functional>
#include <stdexcept>
#include <vector>

#include "base/time.h"
#include "sim/random.h"

namespace varve::sim {

using Event = std::move_only_function<void()>;

// A broken promise. It ends the run.
class Breach : public std::runtime_error {
 public:
  template <typename... Args>
  explicit Breach(fmt::format_string<Args...> format, Args&&... args)
      : std::runtime_error(fmt::format(format, std::forward<Args>(args)...)) {}
};

// One run: simulated time, the events that are due, and the only source of chance. Events at one instant run in the
// order in which they were scheduled.
class World {
 public:
  explicit World(uint64_t seed, bool tracing = false) : random(seed), tracing_(tracing) {}

  Instant now() const { return now_; }
  void After(Duration delay, Event event);

  void RunFor(Duration duration);
  // Whether `done` came true in time. It is asked after every event.
  bool RunUntil(const std::function<bool()>& done, Duration limit);

  template <typename... Args>
  void Trace(fmt::format_string<Args...> format, Args&&... args) const {
    if (tracing_) Print(fmt::format(format, std::forward<Args>(args)...));
  }

  Random random;

 private:
  struct Due {
    Instant time;
    uint64_t order;
    size_t event;  // Its place in events_, which keeps the heap's elements small.

    auto operator<=>(const Due&) const = default;
  };

  // False if none is due by `limit`, to which the clock then moves.
  bool RunNext(Instant limit);
  void Print(const std::string& line) const;

  const bool tracing_;
  Instant now_;
  uint64_t scheduled_ = 0;
  std::vector<Due> heap_;
  std::vector<Event> events_;
  std::vector<size_t> free_events_;
};

}  // namespace varve::sim
