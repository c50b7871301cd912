#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <map>
#include <tuple>
#include <utility>
#include <vector>

#include "schedule/queue_limits.h"
#include "schedule/thresholds.h"

namespace varve::schedule {

// What a scan is about to read.
struct ScanSize {
  uint64_t rows = 0;
  uint64_t units = 0;
  bool is_light = false;  // By its statement's shape.
  uint64_t files = 0;
  uint64_t most_threads = UINT64_MAX;  // By that shape too.
  bool is_write = false;
};

// Of a warehouse.
enum class Phase {
  kResuming,  // Statements wait for its workers.
  kFilling,   // One of them is fetching what was hot, which ends by itself.
  kNew,       // Its workers have lately changed, so their caches may be empty.
  kSettled,
};

// Decides when one coordinator's statements may use one warehouse, and which are refused. No I/O and no lock.
//
// Limits are in widths. A statement's width is the part of the warehouse's threads that it could keep busy, so a width
// is one scan of everything or many small ones, whatever the warehouse's size.
class AdmissionQueue {
 public:
  using Id = uint64_t;
  using User = uint64_t;

  struct Capacity {
    uint64_t threads = 1;  // Of the warehouse.
    double share = 1;      // Of each limit, for this coordinator.
    size_t statements = kMostStatements;
    uint64_t workers = 1;
    Phase phase = Phase::kSettled;
  };

  // For further short queries.
  enum class Appetite {
    kWantsMore,
    kHasEnough,  // They would only wait here, and each would hold a thread.
    kRefuses,
  };

  struct Verdict {
    Id id = 0;
    bool admitted = false;
    Duration waited_for_workers{};
  };

  void SetCapacity(Capacity capacity) { capacity_ = capacity; }
  // IDs rise with time. A statement that is about to be planned counts as waiting, since planning is work too and most
  // of what a later refusal would cost. False if there is no room for it.
  bool Approach(Id id, User user, Instant now, bool is_light = false);
  // With or without Approach. Each arrival gets one verdict, unless it leaves first.
  void Arrive(Id id, ScanSize size, Instant now, User user = 0);
  // For a statement that was admitted before, and starts another scan or is back from waiting for its client.
  void Continue(Id id, ScanSize size, Instant now, User user = 0);
  // It is waiting for the store. The next decision takes that into account.
  void NoteCold(Id id, Instant now);
  void Leave(Id id, Instant now);
  void Tick(Instant now) { Decide(now); }
  std::vector<Verdict> TakeVerdicts() { return std::exchange(verdicts_, {}); }

  // The width of all that runs or waits, if `outside` more wait to join the queue, and are like those in it.
  double demand(size_t outside = 0) const;
  Appetite AppetiteAt(Instant now) const;
  // So many of the last places are for queries that have been let go and have not approached yet.
  size_t places_on_the_way() const { return std::clamp(capacity_.statements / 8, kAlwaysQueued, kMostOnTheirWay); }
  // Whether one user has over half of the statements.
  bool IsFloodedByOne() const;
  // When the warehouse was last starting or cold. A queue at such a time is no overload.
  Instant last_excused() const { return last_excused_; }
  bool IsLong(ScanSize size) const { return size.rows > MostShortRows(); }
  uint64_t threads() const { return capacity_.threads; }
  bool empty() const { return entries_.empty(); }

 private:
  enum class Stage { kPlanning, kAwaitingWorkers, kShortWaiting, kShortRunning, kOverdue, kLongWaiting, kLongRunning };

  // A user's statements of one kind: writes or queries, long or short. They wait for the same places, so only those
  // that were due earlier can set one back. Other kinds get in by other places, and could set it back for ever.
  using Claimant = std::tuple<User, bool, bool>;

  struct Entry {
    Stage stage = Stage::kShortWaiting;
    User user = 0;
    bool is_light = false;
    double width = 0;
    Instant since;  // In this stage.
    Duration setback{};
    ScanSize size;  // On arrival.
    Instant cold_until;
    Instant arrived;

    Claimant claimant() const {
      return {user, size.is_write, stage == Stage::kLongWaiting || stage == Stage::kLongRunning};
    }
  };
  using Entries = std::map<Id, Entry>;

  bool HasRoomFor(User user, bool is_light, Instant now);
  bool HasPlaceFor(User user, bool is_write) const;
  void Enqueue(Entries::iterator entry, Instant now);
  void Decide(Instant now);
  void NoteLength(Instant now);
  void MoveOverdueAside(Instant now);
  void StartWrites(Instant now);
  void StartShort(Instant now);
  void StartLong(Instant now);
  void Shed(Instant now);
  void Start(Entries::iterator entry, Stage stage, Instant now);
  void Refuse(Entries::iterator entry);

  // In order of arrival.
  std::vector<Entries::iterator> In(Stage stage);
  uint64_t MostShortRows() const { return std::max(capacity_.threads * kLongRowsPerThread, kAlwaysShortRows); }
  bool Stands(Instant now) const { return now - std::max(last_empty_, last_timely_) >= kLongestRush; }
  size_t Room(Instant now) const;
  size_t MostYoungAndLight() const;
  double Width(Stage stage) const;
  double WidthOf(ScanSize size) const;

  Capacity capacity_;
  Entries entries_;
  std::vector<Verdict> verdicts_;
  Instant last_empty_;
  Instant last_timely_;  // While it did not stand.
  Instant last_excused_;
  Instant last_long_start_;
  std::deque<Instant> recent_starts_;  // Within kLongestRush.
};

// The part of a warehouse that one coordinator may use while the others want `demands`, in widths. Each gets what it
// wants or an equal part of the rest.
double FairShare(std::vector<double> demands);

}  // namespace varve::schedule
