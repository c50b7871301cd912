#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/time.h"
#include "coordinator/system/activity.pb.h"
#include "store/object_store.h"

namespace varve::coordinator {

// The stored records of ended statements. They lie beside the catalog, so that saving them makes no version.
//
// A *segment* is an object with some of the statements that one process began in one hour:
//
//   meta/history/00499883/9f2c41d07be355a1-000007    hour, process and number
//
// Whoever changes one replaces just the content that it has read, and no content recurs. So two
// writers lose no change of each other's, and a request that lands late cannot bring back what has been taken out.
// Thread-safe.
class HistorySegments {
 public:
  // This is its key.
  using Segment = std::string;

  // The store must be a ReplacingStore.
  explicit HistorySegments(std::shared_ptr<store::ObjectStore> store) : store_(std::move(store)) {}

  static Timestamp HourOf(Timestamp time);
  static Segment NameOf(Timestamp hour, uint64_t process, uint64_t number);

  // Gives all segments that may have statements of those times, oldest first.
  std::vector<Segment> List(Timestamp earliest, Timestamp latest) const;
  // It is empty if the segment is gone. Throws XX001 if it is damaged.
  pb::HistorySegment Read(const Segment& segment) const;

  // Returns once the store has what `edit` made of the segment's content. That may be called again, also with its own
  // result, and returns false if it finds nothing to change.
  void Revise(const Segment& segment, const std::function<bool(pb::HistorySegment&)>& edit) const;
  // Deletes the segments whose statements all began before that time.
  void Sweep(Timestamp oldest_kept) const;

 private:
  void RequireConditionalWrites() const;

  const std::shared_ptr<store::ObjectStore> store_;
  mutable std::atomic<bool> honours_conditions_ = false;
};

}  // namespace varve::coordinator
