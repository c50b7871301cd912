#pragma once

#include "meta/store_calls.h"
#include "meta/task.h"

namespace varve::meta {

// Only the log can free room in the store, and it needs room to do so. This keeps some, as an object without meaning.
// Stores have no common way to say that they are full, so one counts as full while it takes slots but not that object.
class Reserve {
 public:
  Reserve(StoreCalls& calls, size_t bytes) : calls_(calls), bytes_(bytes) {}

  // The store answers, but does not take this replica's slot.
  void Release();
  // The store has just taken one.
  void Restore(Instant now);
  // Another replica may have released it.
  void Doubt() { next_check_ = {}; }
  bool IsStoreFull() const;

 private:
  Task Delete();
  Task Create(Instant now);

  StoreCalls& calls_;
  const size_t bytes_;
  Instant next_check_;
  bool is_released_ = false;
  int refusals_ = 0;  // In a row.
  Task task_;
};

}  // namespace varve::meta
