#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <string>

#include "coordinator/system/history_index.h"
#include "store/object_store.h"

namespace varve::coordinator {

// The objects of the query history: its segments, and their index. They lie beside the catalog, so that saving them
// makes no version.
//
// A segment is created empty. Whoever changes an object replaces just the content that it has read, and no content
// recurs. So two writers lose no change of each other's, and no request that lands late can store a statement once its
// segment has been changed again. Thread-safe.
class HistorySegments {
 public:
  // The store must be a ReplacingStore.
  explicit HistorySegments(std::shared_ptr<store::ObjectStore> store) : store_(std::move(store)) {}

  // Only if the store has no sound index, a listing stands in for it.
  HistoryIndex ReadIndex() const;
  // It is empty if the segment has expired. Throws XX001 if it is damaged or missing.
  pb::HistorySegment Read(const std::string& key) const;

  void Create(const std::string& key, const std::string& coordinator) const;
  // These return once the store has what `edit` made of the content. That may be called again, also with its own
  // result, and returns false if it finds nothing to change.
  HistoryIndex ReviseIndex(const std::function<bool(HistoryIndex&)>& edit) const;
  void Revise(const std::string& key, const std::function<bool(pb::HistorySegment&)>& edit) const;

  // When this returns, no statement that the absent writers hold or have sent can reach the store.
  void ExcludeAbsent(const RollCall& call) const;
  // Deletes the segments that have expired by then.
  void Sweep(SegmentLife now) const;

 private:
  HistoryIndex IndexIn(const std::optional<std::string>& bytes) const;
  pb::HistorySegment SegmentIn(const std::string& key, const std::optional<std::string>& bytes) const;

  const std::shared_ptr<store::ObjectStore> store_;
  mutable std::atomic<bool> honours_conditions_ = false;
};

}  // namespace varve::coordinator
