#include "meta/room/room_keeper.h"

#include <algorithm>
#include <utility>

namespace varve::meta {
namespace {

constexpr Duration kShortestLookPeriod = 1s;
// A start whose writes have not passed by then asks the store whether it is full.
constexpr Duration kFirstWritePatience = 2s;

}  // namespace

RoomKeeper::RoomKeeper(Options options, StoreCalls& calls, const catalog::Catalog& catalog, RoundTimer& round_timer)
    : reserve_bytes_(options.reserve_bytes),
      calls_(calls),
      catalog_(catalog),
      round_timer_(round_timer),
      reserve_(calls, options.reserve_bytes),
      idle_note_(calls, std::move(options.idle_note_file)) {}

void RoomKeeper::HeardReplica(Instant now, const pb::Message& message) {
  lease_watch_.HeardReplica(message);
  if (is_full()) round_timer_.NoteOthers(now, message.rounds(), Duration(message.since_round_us()));
}

void RoomKeeper::HeardFollower(const pb::Message& message) {
  // One that cannot follow the log would answer no round.
  if (is_full() && message.head() >= last_round_slot_) lease_watch_.HeardFollower(message);
}

void RoomKeeper::NoteSlot(Instant now, const pb::Slot& slot, bool has_round, bool is_own) {
  sparing_rounds_.Note(slot.batch(), RoomAfter(slot) > Room::kForExpiry);
  if (has_round) last_round_slot_ = slot.number();
  reserve_.NoteLogged(RoomAfter(slot));
  log_only_grows_ = slot.log_only_grows();
  if (!is_full()) lease_watch_ = {};
  is_own ? reserve_.Restore(now) : reserve_.Doubt();
}

void RoomKeeper::MakeRoomForSlot(Instant now, Instant since, int64_t live_replicas_before) {
  if (calls_.LogLacksRoom() && now - since >= live_replicas_before * Reserve::kReleasePeriod) reserve_.Release(now);
}

void RoomKeeper::MakeRoomForStart(Instant now, bool awaits_first_write, bool has_started) {
  if (owes_reserve_ && has_started) {
    reserve_.Restore(now);
    owes_reserve_ = !reserve_.found() && reserve_.gets_answers();
  }
  if (!awaits_first_write) return awaits_first_write_since_.reset();
  if (!awaits_first_write_since_) awaits_first_write_since_ = now;
  if (now - *awaits_first_write_since_ <= kFirstWritePatience) return;
  owes_reserve_ = true;
  reserve_.ReleaseIfFull(now);
}

void RoomKeeper::Tick(Instant now, Standing standing) {
  if (!is_full() || !standing.can_propose) return;
  idle_note_.Tick(now, catalog_, round_timer_, standing.is_preferred);
  sparing_rounds_.Tick(now, catalog_, round_timer_.SinceLast(now));
  if (standing.reaches_store) lease_watch_.Tick(catalog_);
  // Room may be added at any time, and the next slot may be far off.
  if (!standing.is_preferred || standing.is_proposing || now < next_look_for_room_) return;
  next_look_for_room_ = now + std::max(Duration(catalog_.settings().round_period_us()), kShortestLookPeriod);
  reserve_.Restore(now);
}

bool RoomKeeper::HasNews() const {
  return reserve_.found().value_or(reserve_.logged()) != reserve_.logged() || !SilentLeases().empty();
}

void RoomKeeper::Mark(pb::Slot& slot, size_t checkpoint_bytes) const {
  // A replica that has just become the proposer has yet to find out, and goes by the log meanwhile.
  SetRoom(slot, reserve_.found().value_or(reserve_.logged()));
  slot.set_log_only_grows(slot.store_is_full() && !FitsInReserve(checkpoint_bytes));
}

// A checkpoint may use a quarter of the room, since earlier ones are deleted late. Once the log says that it does not
// fit, that holds until the store has room again.
bool RoomKeeper::FitsInReserve(size_t checkpoint_bytes) const {
  return !log_only_grows_ && 4 * checkpoint_bytes <= reserve_bytes_;
}

}  // namespace varve::meta
