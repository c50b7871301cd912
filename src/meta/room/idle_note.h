#pragma once

#include <filesystem>
#include <vector>

#include "catalog/state/catalog.h"
#include "meta/meta.pb.h"
#include "meta/round_timer.h"
#include "meta/store_calls.h"
#include "meta/task.h"

namespace varve::meta {

// A full store logs no idle round, so a restart of all replicas would lose the time since the last one. This keeps it
// in one object, which is overwritten and so takes no further room. It names its round, and never has more time than
// has passed since. So a stale, damaged or missing note can only make versions expire later.
// If the store refuses even that object, the note goes to a file in the replica's folder.
class IdleNote {
 public:
  // With an empty path it uses only the store.
  IdleNote(StoreCalls& calls, std::filesystem::path file) : calls_(calls), file_(std::move(file)) {}

  // Call it while the store is full. It first gives `timer` the noted time, and then notes the timer's once in each
  // period.
  void Tick(Instant now, const catalog::Catalog& catalog, RoundTimer& timer, bool is_proposer);

 private:
  Task Read();
  Task Write(pb::IdleTime time);

  StoreCalls& calls_;
  const std::filesystem::path file_;
  bool has_asked_ = false;
  std::vector<pb::IdleTime> found_;
  Instant next_write_;
  Task task_;
};

}  // namespace varve::meta
