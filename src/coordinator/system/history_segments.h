#pragma once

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
// A *segment* has some of the statements that one process began in one hour. Its content is that of its highest
// revision, and each revision is an object that is created once:
//
//   meta/history/00499883/9f2c41d07be355a1-000007/00...03    hour, process and number, revision
//
// Whoever changes a segment creates the revision after the one that it has read, and then reads again. So two writers
// lose no change of each other's, and a request that lands late is either a valid next revision or is not the highest.
// Thread-safe.
class HistorySegments {
 public:
  // This is the start of its objects' keys.
  using Segment = std::string;

  explicit HistorySegments(std::shared_ptr<store::ObjectStore> store) : store_(std::move(store)) {}

  static Timestamp HourOf(Timestamp time);
  static Segment NameOf(Timestamp hour, uint64_t process, uint64_t number);

  // Gives the keys of the highest revisions of all segments that may have statements of those times, oldest first.
  std::vector<std::string> List(Timestamp earliest, Timestamp latest) const;
  // Gives the listed revision, or a later one if that is gone. Throws XX001 if it is damaged.
  pb::HistorySegment Read(const std::string& key) const;
  static Segment SegmentOf(const std::string& key);

  // Returns once `edit` has found nothing to change in the segment's content, which it says by returning false.
  void Revise(const Segment& segment, const std::function<bool(pb::HistorySegment&)>& edit) const;
  // Deletes the revisions that have a successor, and the segments whose statements all began before that time.
  void Sweep(Timestamp oldest_kept) const;

 private:
  struct Highest {
    uint64_t revision = 0;  // It is 0 if the segment has none.
    pb::HistorySegment content;
    std::vector<std::string> lower_keys;
  };

  Highest ReadHighest(const Segment& segment) const;

  const std::shared_ptr<store::ObjectStore> store_;
};

}  // namespace varve::coordinator
