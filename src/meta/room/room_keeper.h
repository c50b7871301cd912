#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "meta/room/idle_note.h"
#include "meta/room/lease_watch.h"
#include "meta/room/reserve.h"
#include "meta/room/sparing_rounds.h"

namespace varve::meta {

// A replica's dealings with a store that has a quota. It keeps the reserve, and says in each slot how much of it is
// left. While the store is full, it stands in for the rounds that are no longer logged: it times leases by messages,
// and notes the time that passes.
//
// None of this bears on what the log contains or who may answer a read. If it errs, writes are refused for too long, or
// room is wasted.
class RoomKeeper {
 public:
  struct Options {
    size_t reserve_bytes = 0;
    std::filesystem::path idle_note_file;
  };

  // What the replica is at one tick.
  struct Standing {
    bool can_propose = false;
    bool is_preferred = false;
    bool is_proposing = false;
    bool reaches_store = false;
  };

  RoomKeeper(Options options, StoreCalls& calls, const catalog::Catalog& catalog, RoundTimer& round_timer);

  // Whether the log says so.
  bool is_full() const { return reserve_.logged() != Room::kEnough; }
  // Whether this replica would notice added room. If not, the next one must look for it.
  bool can_look_for_room() const { return reserve_.gets_answers(); }

  void HeardReplica(Instant now, const pb::Message& message);
  void HeardFollower(const pb::Message& message);
  void PassOn(pb::Message& heartbeat) { lease_watch_.PassOn(heartbeat); }

  // Call these after the catalog has changed. `is_own` says that this process proposed the slot while serving.
  void NoteCheckpoint() { sparing_rounds_ = {}; }
  void NoteSlot(Instant now, const pb::Slot& slot, bool has_round, bool is_own);

  // Call it on each tick while a slot that was begun `since` is under way. All replicas are soon stuck on the same
  // slot, so each leaves some time to the live ones that come before it.
  void MakeRoomForSlot(Instant now, Instant since, int64_t live_replicas_before);
  // Call it on every tick. A starting replica must write before it proposes anything: its witness, its probes, or the
  // notice of a take-over.
  void MakeRoomForStart(Instant now, bool awaits_first_write, bool has_started);
  // Call it on each tick at which a majority has the whole log.
  void Tick(Instant now, Standing standing);

  Instant RoundDue() const { return is_full() ? sparing_rounds_.due() : round_timer_.due(); }
  // Whether a slot is needed to say that the room has changed, or to close a lease.
  bool HasNews() const;
  std::vector<catalog::LeaseId> SilentLeases() const { return lease_watch_.Silent(catalog_); }
  // Writes the room into a new slot. `checkpoint_bytes` is the most that a checkpoint would take now.
  void Mark(pb::Slot& slot, size_t checkpoint_bytes) const;
  bool HasRoomForCheckpoint(size_t checkpoint_bytes) const { return !is_full() || FitsInReserve(checkpoint_bytes); }

 private:
  bool FitsInReserve(size_t checkpoint_bytes) const;

  const size_t reserve_bytes_;
  StoreCalls& calls_;
  const catalog::Catalog& catalog_;
  RoundTimer& round_timer_;
  Reserve reserve_;
  IdleNote idle_note_;
  SparingRounds sparing_rounds_;
  LeaseWatch lease_watch_;
  std::optional<Instant> awaits_first_write_since_;
  bool owes_reserve_ = false;  // This replica may have released it to start, which the proposer cannot know.
  bool log_only_grows_ = false;
  catalog::Slot last_round_slot_ = 0;
  Instant next_look_for_room_;
};

}  // namespace varve::meta
