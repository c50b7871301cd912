#pragma once

#include <functional>
#include <string>

#include "meta/bounds.h"
#include "meta/log_tail.h"
#include "meta/store_calls.h"
#include "meta/stored_checkpoints.h"
#include "meta/task.h"

namespace varve::meta {

// The log as objects in the store. What it learns goes into the tail.
//
// A slot is decided by the first conditional PUT of its key. Truncation deletes that key, after which a paused proposer
// or a late PUT can create it again. So a segment's permanent marker is written before its slots are deleted, and
// nothing that the store says about a slot counts until the marker has been found absent afterwards.
class StoredLog {
 public:
  StoredLog(const LogSizes& sizes, StoreCalls& calls, LogTail& tail, StoredCheckpoints& checkpoints)
      : sizes_(sizes), calls_(calls), tail_(tail), checkpoints_(checkpoints) {}

  // Ends once the tail has every slot that was decided when it began. Throws XX001 if the store has lost an object that
  // it needs.
  Task ReadToEnd();
  // Offers bytes for the slot, which are made just before each try. Ends once the tail has reached that slot, whoever
  // filled it. Tries may differ as two replicas' do: only the store says which has won.
  Task Propose(Slot number, std::function<std::string()> make_bytes);
  // Saves the checkpoint, and deletes the whole segments and the checkpoints before it.
  Task Truncate(Checkpoint checkpoint, uint64_t writer);

 private:
  uint64_t SegmentOf(Slot slot) const { return slot / sizes_.segment_slots; }
  StoreCalls::Pending<bool> IsTruncated(Slot slot);
  Task CheckEnd(Slot absent, bool& is_end);
  Task SkipTruncatedSlots(Slot truncated);
  Task DeleteSegmentsBefore(uint64_t segment);

  const LogSizes sizes_;
  StoreCalls& calls_;
  LogTail& tail_;
  StoredCheckpoints& checkpoints_;
};

}  // namespace varve::meta
