#include "meta/slot_clock.h"

#include <algorithm>
#include <utility>

#include "catalog/tables/timeline.h"

namespace varve::meta {
namespace {

// Every commit is shown a little after its timestamp. Up to this delay, a read by time counts it from the timestamp.
constexpr Duration kLongestPromptShowing = 1500ms;
// A cluster that commits every second or two never needs the extra slot.
constexpr Duration kFollowUpAfter = 3s;

}  // namespace

void SlotClock::HeardReplica(NodeId from, const pb::Message& message) {
  other_clocks_.NoteReplica(from, {message.clock_id(), Duration(message.sent_us()), peers_.MadeAfter(from)});
  if (last_slot_ != 0 && message.shown_slot() == last_slot_) NoteShownAfter(Duration(message.shown_after_us()));
}

void SlotClock::Describe(pb::Message& status) const {
  status.set_clock_us(clocks_.wall.time_since_epoch().count());
  const Timestamp redated = clocks_.wall - SinceLastReading();
  const Timestamp own = redated + catalog::kClockTolerance < last_reading_ ? redated : clocks_.wall;
  status.set_lowest_clock_us(std::min(own, set_back_to_.value_or(own)).time_since_epoch().count());
  if (!shown_after_) return;
  status.set_shown_slot(last_slot_);
  status.set_shown_after_us(shown_after_->count());
}

// A checkpoint does not say whether its last slot had commits, so it counts as having some.
void SlotClock::NoteCheckpoint(const catalog::Catalog& catalog, ClockOrigins origins) {
  last_slot_ = catalog.slot();
  last_reading_ = catalog.time();
  origins_ = std::move(origins);
  has_commits_ = true;
  applied_at_ = clocks_.now;
  shown_after_.reset();
  set_back_to_.reset();
}

void SlotClock::NoteSlot(const pb::Slot& slot, bool has_commits, bool was_contested) {
  if (slot.has_batch()) {
    last_slot_ = slot.number();
    last_reading_ = Timestamp(Duration(slot.batch().timestamp_us()));
    origins_ = slot.clock_origins();
    has_commits_ = has_commits;
    applied_at_ = clocks_.now;
    shown_after_.reset();
  }
  // A slot that this replica was proposing may be from before the step.
  if (!was_contested || last_reading_ - catalog::kClockTolerance <= set_back_to_) set_back_to_.reset();
}

void SlotClock::NoteStart() {
  last_slot_at_start_ = last_slot_;
  peers_.NoteAgreed(clocks_.now, last_reading_);
}

Duration SlotClock::SinceLastReading() const {
  return std::max(other_clocks_.Expected(origins_), last_reading_) - last_reading_;
}

void SlotClock::Watch(Slot confirmed) {
  if (!peers_.HaveMajority(clocks_.now)) return doubted_.reset();
  WatchForStep();
  if (confirmed < last_slot_ || shown_after_) return;
  // The boot clocks miss a reboot or a paused virtual machine, and the wall clocks miss what a step back has undone.
  // A step in a stop is left out, or the doubt would reach into the future and refuse reads of the present after a
  // start.
  const Duration by_wall = peers_.MedianClock(clocks_) - last_reading_;
  NoteShownAfter(last_slot_ == last_slot_at_start_ ? by_wall : std::max(SinceLastReading(), by_wall));
}

void SlotClock::NoteShownAfter(Duration delay) { shown_after_ = std::min(shown_after_.value_or(delay), delay); }

// The log must learn which times come twice, even if it has nothing else to record, or cannot until they have passed.
void SlotClock::WatchForStep() {
  const Duration since = SinceLastReading();
  peers_.NoteAgreed(clocks_.now, last_reading_ + since);
  const Timestamp least = set_back_to_.value_or(last_reading_) + since - catalog::kClockTolerance;
  if (peers_.MedianClock(clocks_) >= least) return doubted_.reset();
  // Old heartbeats may show clocks that were behind in turn, and never together.
  if (!doubted_) doubted_ = clocks_.now;
  if (peers_.LatestMedian(clocks_, *doubted_) < least) set_back_to_ = peers_.MedianClock(clocks_) - since;
}

Instant SlotClock::FollowUpDue() const { return has_commits_ ? applied_at_ + kFollowUpAfter : Instant::max(); }

bool SlotClock::KnowsTheTime(Instant asked) const {
  if (!peers_.KnowTheTime(clocks_, asked)) return false;
  // A new log has no earlier time that could tell a right clock from one that is behind.
  if (origins_.empty() && peers_.LeewayOfSilent(clocks_) > catalog::kClockTolerance) return false;
  // Late heartbeats look like a step too, so the slot waits until WatchForStep is sure.
  const Timestamp when_asked = last_reading_ + std::max<Duration>(SinceLastReading() - (clocks_.now - asked), 0s);
  return set_back_to_ || peers_.MedianClock(clocks_) + catalog::kClockTolerance >= when_asked;
}

pb::Slot SlotClock::NewSlot() const {
  VARVE_CHECK(shown_after_.has_value());
  pb::Slot slot;
  if (has_commits_ && *shown_after_ > kLongestPromptShowing) {
    slot.mutable_batch()->set_previous_shown_by_us((last_reading_ + *shown_after_).time_since_epoch().count());
  }
  if (set_back_to_) {
    slot.mutable_batch()->set_timestamp_us(set_back_to_->time_since_epoch().count());
    *slot.mutable_clock_origins() = other_clocks_.Origins(peers_.MedianClock(clocks_));
  } else {
    Stamp(slot);
  }
  return slot;
}

void SlotClock::Stamp(pb::Slot& slot) const {
  // It is never lower than the last, or several small drops would add up to a step that WatchForStep has not seen.
  const Timestamp reading = std::max(peers_.MedianClock(clocks_), last_reading_);
  slot.mutable_batch()->set_timestamp_us(reading.time_since_epoch().count());
  *slot.mutable_clock_origins() = other_clocks_.Origins(reading);
}

// Reads do not see a slot while the store refuses it, so each try gets the time that a new slot would. Whichever try
// wins was stamped before it was sent. While the clocks are in doubt, the last stamp stays.
void SlotClock::StampAgain(pb::Slot& slot) {
  NoteOwnClocks();
  if (slot.has_batch() && !set_back_to_ && peers_.HaveMajority(clocks_.now) && KnowsTheTime(clocks_.now)) Stamp(slot);
}

}  // namespace varve::meta
