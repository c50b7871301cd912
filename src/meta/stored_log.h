#pragma once

#include <string>

#include "meta/bounds.h"
#include "meta/log_tail.h"
#include "meta/store_calls.h"
#include "meta/task.h"

namespace varve::meta {

// The log as objects in the store. What it learns goes into the tail.
//
// A slot is decided by the first conditional PUT of its key. Truncation deletes that key, after which a paused proposer
// or a late PUT can create it again. So a segment's permanent marker is written before its slots are deleted, and
// nothing that the store says about a slot counts until the marker has been found absent afterwards.
class StoredLog {
 public:
  StoredLog(const LogSizes& sizes, StoreCalls& calls, LogTail& tail) : sizes_(sizes), calls_(calls), tail_(tail) {}

  // Ends once the tail has every slot that was decided when it began.
  Task ReadToEnd();
  // Offers `bytes` for the slot. Ends once the tail has reached that slot, whoever filled it.
  Task Propose(Slot number, std::string bytes);
  // Saves the checkpoint, and deletes the whole segments and the checkpoints before it.
  Task Truncate(Checkpoint checkpoint);

  // Of the last checkpoint that this node saved or loaded.
  Slot checkpoint_slot() const { return checkpoint_slot_; }
  size_t checkpoint_bytes() const { return checkpoint_bytes_; }

 private:
  uint64_t SegmentOf(Slot slot) const { return slot / sizes_.segment_slots; }
  StoreCalls::Pending<bool> IsTruncated(Slot slot);
  Task LoadNewestCheckpoint();
  Task SkipTruncatedSlots();
  Task DeleteSegmentsBefore(uint64_t segment);
  Task DeleteCheckpointsBefore(Slot slot);

  const LogSizes sizes_;
  StoreCalls& calls_;
  LogTail& tail_;
  Slot checkpoint_slot_ = 0;
  size_t checkpoint_bytes_ = 0;
};

}  // namespace varve::meta
