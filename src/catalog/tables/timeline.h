#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/time.h"
#include "catalog/checkpoint.pb.h"
#include "catalog/containers/shared_queue.h"
#include "catalog/ids.h"

namespace varve::catalog {

// Clocks that are kept right differ by less. A reading that is further behind the log's time has been set back.
inline constexpr Duration kClockTolerance = 1s;

// When each version was made, on two clocks. Commit timestamps are wall time, for people. Ages are counted on the log's
// own clock, a sum of monotonic intervals, which no jump of a wall clock moves.
class Timeline {
 public:
  Timeline() = default;
  explicit Timeline(const pb::SavedTimeline& saved);
  void Save(pb::SavedTimeline& saved) const;

  Version version() const { return version_; }
  Timestamp time() const { return time_; }
  Duration clock() const { return clock_; }
  uint64_t rounds() const { return rounds_; }

  // Records that reads may have missed the last slot's commits, if it had any, until `time`. Call it first for a slot.
  void NoteShownBy(Timestamp time);
  // Takes a slot's timestamp, before its commits.
  void NoteWallClock(Timestamp reading);
  // Another log may have served from time() until the next slot's timestamp, so the times between are in doubt.
  void BeginGap();
  // The new version's timestamp is then time().
  Version Commit(Timestamp proposed);
  // No later commit will have a timestamp at or before `time`.
  void Pass(Timestamp time);
  void CountRound(Duration elapsed);

  // The last version that is known to have been committed at least `age` ago.
  Version AgedBy(Duration age) const;
  // Throws 72000 if that time is forgotten, and 22023 if a wrong clock, a late commit or a gap puts it in doubt.
  Version VersionAt(Timestamp time) const;

  void ForgetAgesOver(Duration age);
  void ForgetTimesBefore(Version version);

 private:
  // Versions up to this one were committed by this reading of the clock.
  struct Stamp {
    Version version;
    Duration clock;
  };

  // A long step of the wall clock, or a long stop.
  struct Jump {
    Timestamp from;
    Timestamp to;
  };

  // The wall clock came back to `since`, or into a jump from there. The commits up to `last` may have been at any time
  // after it.
  struct Misdated {
    Timestamp since;
    Version last;
  };

  // A commit is dated `since`, but reads may have missed it until `until`, as when the store was away meanwhile.
  // A gap that has ended is one too.
  struct Doubt {
    Timestamp since;
    Timestamp until;
  };

  Version first_timed() const { return version_ + 1 - commit_times_.size(); }
  size_t CountStampsAged(Duration age) const;

  Version version_ = 0;
  Timestamp time_;
  Duration clock_{};
  uint64_t rounds_ = 0;
  SharedQueue<Timestamp> commit_times_;
  SharedQueue<Stamp> stamps_;
  std::vector<Jump> jumps_;  // The last few.
  bool is_ahead_ = false;    // Of the wall clock, as that came back.
  std::vector<Misdated> misdated_;
  SharedQueue<Doubt> doubts_;  // They are in the order of both their times.
  std::optional<Timestamp> gap_since_;
};

}  // namespace varve::catalog
