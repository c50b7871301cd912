#pragma once

#include <optional>

#include "meta/format.h"
#include "meta/other_clocks.h"
#include "meta/peers.h"

namespace varve::meta {

// Gives a replica's slots their timestamps, and tells the log which times cannot be trusted. A read by time must give
// what a plain read at that time gave, and two things can break that:
//
// - The wall clocks are set back, so that some times come twice. A slot without commands then logs the earlier time.
// - A slot is shown, which means that a majority has it, long after its timestamp. Say that one is stamped at 9:00, and
// an
//   outage keeps it from readers until 9:05. The next slot then says "shown by 9:05", and the catalog refuses the times
//   between. A replica can only learn of that moment late, never early, so any replica's word is safe. One that has
//   just started learns of it then, which puts the whole stop in doubt.
class SlotClock {
 public:
  // `clocks` are the replica's own, as of its last input.
  SlotClock(uint64_t clock_id, const Clocks& clocks, Peers& peers)
      : clocks_(clocks), peers_(peers), other_clocks_(clock_id) {}

  OtherClocks& other_clocks() { return other_clocks_; }
  // These two are of the last slot that has a timestamp.
  Timestamp last_reading() const { return last_reading_; }
  const ClockOrigins& origins() const { return origins_; }

  // Call it after each input, before any other method.
  void NoteOwnClocks() { other_clocks_.NoteOwn(clocks_); }
  // Call it after Peers::Heard.
  void HeardReplica(NodeId from, const pb::Message& message);
  void Describe(pb::Message& status) const;

  void NoteCheckpoint(const catalog::Catalog& catalog, ClockOrigins origins);
  // `was_contested` says that this replica was proposing a slot of that number.
  void NoteSlot(const pb::Slot& slot, bool has_commits, bool was_contested);
  // The replica has read the log to its end, and begins to serve.
  void NoteStart();
  // Looks for a step back of the clocks, and notes when a majority first has the last slot.
  void Watch(Slot confirmed);

  // Whether the log has yet to learn of a step back.
  bool is_set_back() const { return set_back_to_.has_value(); }
  // If no other slot follows a commit, one is due by then to say that it was shown. A crash would otherwise lose that.
  Instant FollowUpDue() const;
  // Whether a slot that has waited for its timestamp since `asked` can have one now.
  bool KnowsTheTime(Instant asked) const;
  // Returns a slot without commands. It has the present time, or that of the step back if is_set_back.
  pb::Slot NewSlot() const;
  // Call it before each try to write the slot.
  void StampAgain(pb::Slot& slot);

 private:
  // No less has passed since the last slot's timestamp, whatever the wall clocks say.
  Duration SinceLastReading() const;
  void WatchForStep();
  void NoteShownAfter(Duration delay);
  void Stamp(pb::Slot& slot) const;

  const Clocks& clocks_;
  Peers& peers_;
  OtherClocks other_clocks_;

  Slot last_slot_at_start_ = 0;

  // The next six describe the last slot that has a timestamp.
  Slot last_slot_ = 0;
  Timestamp last_reading_;
  ClockOrigins origins_;
  bool has_commits_ = false;
  Instant applied_at_;
  std::optional<Duration> shown_after_;  // The least that any replica has measured, from the timestamp.

  std::optional<Timestamp> set_back_to_;  // The lowest that the clocks have put that timestamp at, if well below it.
  std::optional<Instant> doubted_;        // Since then the clocks have seemed set back.
};

}  // namespace varve::meta
