#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <string>

#include "base/time.h"
#include "schedule/queue_limits.h"

namespace varve::pgwire {

// Tells the queries that wait for a thread whether their warehouse wants more of them. The backend keeps it up to date,
// and the server reads it without a lock.
struct Gate {
  enum class State {
    kOpen,
    kBusy,  // Enough statements wait at the warehouse already, so further ones wait without a thread.
    kFull,  // The warehouse would refuse further ones.
  };

  const std::string warehouse;
  std::atomic<State> state = State::kOpen;
  // When the warehouse was last slow for a reason that passes, such as empty caches. Its queue is then no overload.
  std::atomic<Instant> last_excused = Instant();
  // The server sets this to the number of queries that wait for a thread.
  std::atomic<size_t> waiting = 0;
  // The server sets this while their line stands, and so is being cut.
  std::atomic<bool> stands = false;
  // One user has most of the statements in a queue that wants no more.
  std::atomic<bool> is_flooded_by_one = false;
  // The state cannot follow queries that have left the waiting room and are not yet in the warehouse's queue. Each of
  // those holds a Pass, and none leaves while there are as many as the queue keeps places for.
  std::atomic<size_t> passes = 0;
  std::atomic<size_t> most_passes = schedule::kMostOnTheirWay;
};

// A query holds this from the moment that it leaves the waiting room, until its warehouse's queue counts it or it is
// known to need no place there.
class Pass {
 public:
  Pass() = default;
  explicit Pass(const std::shared_ptr<Gate>& gate) : gate_(gate.get(), GiveBack{gate}) {
    if (gate) ++gate->passes;
  }

 private:
  struct GiveBack {
    std::shared_ptr<Gate> kept;
    void operator()(Gate* gate) const { --gate->passes; }
  };

  std::unique_ptr<Gate, GiveBack> gate_;
};

// What is known of a client's next request before it is parsed.
struct Claim {
  enum class Kind {
    kOther,       // It is not known to be a lone query of tables, so it is never held back or refused unparsed.
    kQuery,       // The shape of this query has been at a warehouse before, or parsing has shown what it is.
    kLightQuery,  // There it cost little.
    kSeenQuery,   // This very text has been answered, so its result may be kept.
  };

  std::shared_ptr<Gate> gate;  // Null if the backend has no warehouses.
  uint64_t user = 0;
  Kind kind = Kind::kOther;
  Duration timeout{};  // Zero for no limit.
};

}  // namespace varve::pgwire
