#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <map>
#include <utility>
#include <vector>

#include "base/time.h"

namespace varve::schedule {

// What a scan is about to read.
struct ScanSize {
  uint64_t rows = 0;
  uint64_t units = 0;
};

// Decides when one coordinator's statements may use one warehouse, and which are refused. No I/O and no lock.
//
// Limits are in widths. A statement's width is the part of the warehouse's threads that it could keep busy, so a width
// is one scan of everything or many small ones, whatever the warehouse's size.
class AdmissionQueue {
 public:
  using Id = uint64_t;

  // Short statements that run at once, over all coordinators.
  static constexpr double kShortWidth = 16;
  // A statement is long if it has more rows than this for each thread.
  static constexpr uint64_t kLongRowsPerThread = 8'000'000;
  // One core scans this many in well under kOverdueAfter, so the smallest warehouse need not set dashboards aside.
  static constexpr uint64_t kAlwaysShortRows = 64'000'000;
  static constexpr double kLongWidth = 4;
  // One more long statement starts whenever none has for this long, so that those of an hour block no others.
  static constexpr Duration kLongPatience = 5s;
  static constexpr double kWidestLong = 16;
  static constexpr size_t kMostLongWaiting = 64;
  // A statement that seemed short gives up its place after this long, and runs on beside the others.
  static constexpr Duration kOverdueAfter = 1s;
  static constexpr double kOverdueWidth = 32;

  // Smaller statements overtake a waiting one by at most this much.
  static constexpr Duration kLongestSetback = 1s;
  // A queue that has not emptied for this long is not a burst. It is cut to what starts within kStandingWait.
  static constexpr Duration kLongestBurst = 3s;
  static constexpr Duration kStandingWait = 500ms;
  static constexpr size_t kAlwaysQueued = 16;
  static constexpr Duration kLongestWait = 60s;
  // Running or waiting. Each holds a thread of the coordinator.
  static constexpr size_t kMostStatements = 512;

  struct Capacity {
    uint64_t threads = 1;  // Of the warehouse.
    double share = 1;      // Of each limit, for this coordinator.
    size_t statements = kMostStatements;
  };

  struct Verdict {
    Id id = 0;
    bool admitted = false;
  };

  void SetCapacity(Capacity capacity) { capacity_ = capacity; }
  // IDs rise with time. Each arrival gets one verdict, unless it leaves first.
  void Arrive(Id id, ScanSize size, Instant now);
  // For a statement that was admitted before, and starts another scan or is back from waiting for its client.
  void Continue(Id id, ScanSize size, Instant now);
  void Leave(Id id, Instant now);
  void Tick(Instant now) { Decide(now); }
  std::vector<Verdict> TakeVerdicts() { return std::exchange(verdicts_, {}); }

  // The width of all that runs or waits.
  double demand() const;
  // Whether a short statement would be refused now.
  bool Full(Instant now) { return In(Stage::kShortWaiting).size() >= Room(now); }
  bool IsLong(ScanSize size) const { return size.rows > MostShortRows(); }
  bool empty() const { return entries_.empty(); }

 private:
  enum class Stage { kShortWaiting, kShortRunning, kOverdue, kLongWaiting, kLongRunning };

  struct Entry {
    Stage stage = Stage::kShortWaiting;
    double width = 0;
    Instant since;  // In this stage.
    Duration setback{};
  };
  using Entries = std::map<Id, Entry>;

  void Decide(Instant now);
  void MoveOverdueAside(Instant now);
  void StartShort(Instant now);
  void StartLong(Instant now);
  void Shed(Instant now);
  void Start(Entries::iterator entry, Stage stage, Instant now);
  void Refuse(Entries::iterator entry);

  // In order of arrival.
  std::vector<Entries::iterator> In(Stage stage);
  uint64_t MostShortRows() const { return std::max(capacity_.threads * kLongRowsPerThread, kAlwaysShortRows); }
  size_t Room(Instant now) const;
  double Width(Stage stage) const;
  double WidthOf(ScanSize size) const;

  Capacity capacity_;
  Entries entries_;
  std::vector<Verdict> verdicts_;
  Instant last_empty_;
  Instant last_long_start_;
  std::deque<Instant> recent_starts_;  // Within kLongestBurst.
};

// The part of a warehouse that one coordinator may use while the others want `demands`, in widths. Each gets what it
// wants or an equal part of the rest.
double FairShare(std::vector<double> demands);

}  // namespace varve::schedule
