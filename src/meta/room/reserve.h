#pragma once

#include <optional>

#include "meta/room/full_store.h"
#include "meta/store_calls.h"
#include "meta/task.h"

namespace varve::meta {

// Only the log can free room in the store, and it needs room to do so. This keeps some, as objects without meaning: a
// large one, which is released first, and sixteen small ones, which follow one at a time.
//
// The store counts as full from when it says so of a write that the log needs, until it takes the large object again.
// An error, throttling or silence is no evidence either way, and changes nothing. Small objects are put back if they
// fit. The number of those that do not fit decides what may still be proposed (full_store.h, sparing_rounds.h).
class Reserve {
 public:
  Reserve(StoreCalls& calls, size_t bytes) : calls_(calls), bytes_(bytes) {}

  // A store that counts its use late needs this long to notice a release.
  static constexpr Duration kReleasePeriod = 2s;

  // Deletes the next object. The store must have said that it is full.
  void Release(Instant now);
  // Does the same if the store says so of a write of one byte. This is for writes whose errors the caller does not see.
  void ReleaseIfFull(Instant now);
  // Puts back what is missing, as far as it fits, and so finds out how much room there is.
  void Restore(Instant now);
  // Forgets what it has found, since another replica may have released or restored objects.
  void Doubt();
  void NoteLogged(Room room);

  Room logged() const { return logged_; }
  // It is empty until the store has taken or refused the reserve.
  std::optional<Room> found() const { return found_; }
  // It is false if this replica's last look for room got neither answer, as when it may not write.
  bool gets_answers() const { return gets_answers_; }

 private:
  enum class Answer { kTaken, kFull, kNone };

  bool MayRelease(Instant now);
  void NoteFull(size_t missing_small_objects);
  Task Delete();
  Task DeleteIfFull();
  Task Create(Instant now);
  Task TryRoom(size_t missing_small_objects, Answer& answer);
  // Its bytes are random, since a store may compress.
  StoreCalls::Pending<Answer> Fill(std::string key, size_t bytes);

  StoreCalls& calls_;
  const size_t bytes_;
  Instant next_check_;
  Instant next_release_;
  // The store was full just now. It would take back what was released, so it must first show that it has more room.
  bool is_suspect_ = false;
  bool gets_answers_ = true;
  Room logged_ = Room::kEnough;
  std::optional<Room> found_;
  Task task_;
};

}  // namespace varve::meta
