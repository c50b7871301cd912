#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/time.h"
#include "catalog/ids.h"
#include "coordinator/system/activity.pb.h"

namespace varve::coordinator {

inline constexpr const char* kSegmentPrefix = "meta/history/";

// A *segment* has some of the statements that one process began in one hour. Each of its contents is an object with a
// key of its own:
//
//   meta/history/00499883/9f2c41d07be355a1-000007/00...03    hour, process and number, revision
struct SegmentName {
  // A writer gives this revision to the content that fills its segment, so that the index has one run for many.
  static constexpr uint64_t kFilled = uint64_t{1} << 62;

  static int64_t HourOf(Timestamp time);
  static std::optional<SegmentName> OfKey(const std::string& key);
  std::string Key() const;
  // It has a higher revision, which nobody else takes.
  SegmentName Successor() const;

  bool operator==(const SegmentName&) const = default;

  int64_t hour = 0;
  uint64_t process = 0;
  uint64_t number = 0;
  uint64_t revision = 0;  // It is 0 while the segment has no content.
};

// A segment is kept for `retention` after the log's clock has shown `saved_by`.
struct SegmentLife {
  Duration saved_by{};
  Duration retention{};

  bool operator==(const SegmentLife&) const = default;
};

// A coordinator's process is known by the first lease that it has had.
using HistoryWriter = catalog::LeaseId;

// It says who has confirmed a save. All other writers up to `last_lease` may hold statements that nobody has seen.
struct RollCall {
  catalog::LeaseId last_lease = 0;
  std::set<HistoryWriter> present;
};

// It asks the index to name an object that has just been stored.
struct Replacement {
  SegmentName earlier;
  SegmentName later;
  uint64_t sweep = 0;  // The index had this mark before the object was sent.
};

// It is a replacement by which a segment's own process adds statements.
struct Batch {
  Replacement replacement;
  HistoryWriter writer = 0;
  uint64_t number = 0;
  SegmentLife life;
};

// Says which objects the query history has, how long each stays, and who may add to it. It does no I/O. Each change
// returns whether it has changed anything, and may be repeated. A replacement that is refused once is refused for good,
// and an object that is no longer named is never named again.
class HistoryIndex {
 public:
  explicit HistoryIndex(pb::HistoryIndex stored) : stored_(std::move(stored)) {}
  // Takes in the segments that a store without an index has. Their lives begin with the next Expire.
  static HistoryIndex OfKeys(const std::vector<std::string>& sorted_keys);
  const pb::HistoryIndex& stored() const { return stored_; }

  // Gives the segments that may have statements of those times, oldest first.
  std::vector<SegmentName> Between(Timestamp earliest, Timestamp latest) const;
  // Gives the same segment with its present revision, if the history has it.
  std::optional<SegmentName> Current(SegmentName name) const;
  bool Names(const SegmentName& name) const { return Current(name) == name; }
  bool IsDamaged(const SegmentName& name) const;
  bool NoteDamaged(const SegmentName& name);

  bool Replace(const Replacement& replacement);
  bool Enter(const Batch& batch);
  bool HasEntered(const Batch& batch) const;

  // Whoever has missed a deletion's roll call is excluded, and must drop its unsaved statements to be admitted again.
  bool ExcludeAbsent(const RollCall& call);
  bool Excludes(HistoryWriter writer) const;
  bool Admit(HistoryWriter writer);

  // A segment expires only once both its own retention and that of `now` are over.
  bool Expire(SegmentLife now);
  // After this, no object that has been stored so far can come to be named. No mark recurs.
  void BeginSweep();
  uint64_t sweep() const { return stored_.sweep(); }

 private:
  // Gives the run of just that segment, which is new or is split off.
  pb::HistoryIndex::Run& Isolate(const SegmentName& name);
  bool Allows(const Replacement& replacement) const;
  // Sorts the runs, and joins neighbours that are alike.
  void Tidy();

  pb::HistoryIndex stored_;
};

}  // namespace varve::coordinator
