#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <set>
#include <string>

#include "coordinator/system/history_index.h"
#include "coordinator/system/numbered_object.h"
#include "store/object_store.h"

namespace varve::coordinator {

inline constexpr const char* kHistoryIndexPrefix = "meta/history-index/";

// The objects of the query history: its segments, and their index. They lie beside the catalog, so that saving them
// makes no version.
//
// Each content of a segment is created once, under a key that is never used again, and counts only while the newest
// index names it. So the index orders all changes, and nothing that lands late is ever shown. Thread-safe.
class HistorySegments {
 public:
  struct Index : HistoryIndex {
    uint64_t number = 0;
    bool is_stored = false;  // Only if the store has no sound index, a listing stands in for it.
  };
  using Edit = std::function<bool(HistoryIndex&)>;

  explicit HistorySegments(const std::shared_ptr<store::ObjectStore>& store)
      : store_(store), index_(store, kHistoryIndexPrefix) {}

  Index ReadIndex() const;
  // Returns once the store has what `edit` made of the newest index, which `known` may be. The edit may be called
  // again, also with its own result, and returns false if it finds nothing to change.
  Index ReviseIndex(const Edit& edit, std::optional<Index> known = std::nullopt) const;

  // Gives that content or a later one, and sets `name` to it. It is empty if the segment has expired. Throws XX001 if
  // it is damaged or missing.
  pb::HistorySegment Read(SegmentName& name) const;
  // If this returns false or throws, the name must never be entered into the index.
  bool Create(const SegmentName& name, const pb::HistorySegment& content);
  // The index has taken or refused the replacement, so at least one of its two objects is left over.
  void Settle(const Replacement& replacement, const HistoryIndex& index);
  // Deletes the objects that are left over so far, and plugs the keys for which a request may yet land.
  void RemoveLeftovers();

  // Deletes the segments that have expired by then, and whatever else the index does not name.
  void Sweep(SegmentLife now) const;

 private:
  std::vector<std::string> ListSegments() const;

  const std::shared_ptr<store::ObjectStore> store_;
  const NumberedObject index_;

  std::mutex leftovers_mutex_;  // It guards the next two.
  std::set<std::string> unnamed_;
  std::set<std::string> in_doubt_;  // A request to create these may yet land.
};

}  // namespace varve::coordinator
