#pragma once

#include <optional>

#include "meta/store_calls.h"
#include "meta/task.h"

namespace varve::meta {

// Only the log can free room in the store, and it needs room to do so. This keeps some, as an object without meaning.
// Stores have no common way to say that they are full, so one counts as full while it takes slots but not that object.
// Writers may take its room before the log can tell them to stand back, so smaller objects follow it, one at a time.
class Reserve {
 public:
  Reserve(StoreCalls& calls, size_t bytes) : calls_(calls), bytes_(bytes) {}

  static constexpr Duration kStuckAfter = 2s;

  bool MayRelease(Instant now) const { return !task_.running() && now >= next_release_; }
  // The store answers, but has not taken this replica's write for that long.
  void Release(Instant now);
  // The store has just taken one, or is known to be full.
  void Restore(Instant now);
  // Another replica may have released it.
  void Doubt() { next_check_ = {}; }
  // The store was full just now. It would take back what was released, so it must first show that it has more room.
  void Suspect() { is_suspect_ = true; }
  // Empty until the store has taken the reserve, or has refused it often enough.
  std::optional<bool> IsStoreFull() const;

 private:
  Task Delete();
  Task Create(Instant now);
  Task TryRoom(size_t missing_small_objects);

  StoreCalls& calls_;
  const size_t bytes_;
  Instant next_check_;
  Instant next_release_;
  int refusals_ = 0;  // In a row.
  bool is_suspect_ = false;
  Task task_;
};

}  // namespace varve::meta
