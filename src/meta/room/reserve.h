#pragma once

#include <optional>

#include "meta/room/full_store.h"
#include "meta/store_calls.h"
#include "meta/task.h"

namespace varve::meta {

// Only the log can free room in the store, and it needs room to do so. This keeps some, as an object without meaning.
// Stores have no common way to say that they are full, so one counts as full while it takes slots but not that object.
// Writers and the log may use up its room, so smaller objects follow it, one at a time.
//
// Any stuck slot may release one, since that spends nothing: it is put back if it fits. The number of those that do not
// fit decides what may still be proposed (full_store.h, sparing_rounds.h).
class Reserve {
 public:
  Reserve(StoreCalls& calls, size_t bytes) : calls_(calls), bytes_(bytes) {}

  static constexpr Duration kStuckAfter = 2s;

  // Once writers stand back, nobody races the log for what is released.
  Duration StuckAfter() const { return logged_ == Room::kEnough ? kStuckAfter : kStuckAfter / 4; }
  // The store answers, but has not taken this replica's write for that long.
  void Release(Instant now);
  // The store has just taken one, or is known to be full.
  void Restore(Instant now);
  // Another replica may have released it.
  void Doubt();
  void NoteLogged(Room room);
  Room logged() const { return logged_; }
  // Whether the store has refused the reserve, and is being asked again.
  bool IsInDoubt() const;
  // Empty until the store has taken the reserve, or has refused it often enough.
  std::optional<Room> found() const { return found_; }

 private:
  Task Delete();
  Task Create(Instant now);
  Task TryRoom(size_t missing_small_objects);
  Task CreateSmallObjects(size_t& missing);

  StoreCalls& calls_;
  const size_t bytes_;
  Instant next_check_;
  Instant next_release_;
  int refusals_ = 0;  // In a row.
  // The store was full just now. It would take back what was released, so it must first show that it has more room.
  bool is_suspect_ = false;
  Room logged_ = Room::kEnough;
  std::optional<Room> found_;
  Task task_;
};

}  // namespace varve::meta
