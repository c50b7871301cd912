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
inline constexpr const char* kHistoryIndexKey = "meta/history-index";

// A *segment* is an object with some of the statements that one process began in one hour:
//
//   meta/history/00499883/9f2c41d07be355a1-000007    hour, process and number
struct SegmentName {
  static int64_t HourOf(Timestamp time);
  static std::optional<SegmentName> OfKey(const std::string& key);
  std::string Key() const;

  int64_t hour = 0;
  uint64_t process = 0;
  uint64_t number = 0;
  uint64_t revision = 0;  // Release 0.5.0 stored each content under a key of its own, which ends with this.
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

// Says which segments the query history has, how long each stays, and who may write to them. It does no I/O. Each
// change returns whether it has changed anything, and may be repeated.
class HistoryIndex {
 public:
  struct Segment {
    std::string key;
    bool may_repeat = false;  // Another segment with this mark may have some of its statements too.
  };

  explicit HistoryIndex(pb::HistoryIndex stored) : stored_(std::move(stored)) {}
  // Takes in the segments that a store without an index has. Their lives begin with the next Expire.
  static HistoryIndex OfKeys(const std::vector<std::string>& sorted_keys);
  const pb::HistoryIndex& stored() const { return stored_; }

  // Gives the segments that may have statements of those times, oldest first.
  std::vector<Segment> Between(Timestamp earliest, Timestamp latest) const;
  // The store must have the segment unless it has expired, or is known to be damaged.
  bool MayBeAbsent(const std::string& key) const;
  bool NoteDamaged(const std::string& key);

  // Makes an empty segment the one to which `writer` appends. After a failure, its earlier one may yet get a write.
  bool Open(HistoryWriter writer, const SegmentName& name, SegmentLife life, bool after_failure);
  bool MayAppend(HistoryWriter writer, const std::string& key) const;

  // Whoever has missed a deletion's roll call is excluded, and must drop its unsaved statements to be admitted again.
  bool ExcludeAbsent(const RollCall& call);
  bool Excludes(HistoryWriter writer) const;
  bool Admit(HistoryWriter writer);
  // A write that nobody waits for may be on its way to these segments.
  std::set<std::string> Unsettled() const;
  bool NoteSettled(const std::set<std::string>& keys);

  // A segment expires only once both its own retention and that of `now` are over. It is no longer shown from then on,
  // but stays in the index until its object is gone.
  bool Expire(SegmentLife now);
  std::set<std::string> Expired() const;
  bool NoteDeleted(const std::set<std::string>& keys);

 private:
  pb::HistoryIndex::Run& Add(const SegmentName& name, SegmentLife life);
  const pb::HistoryIndex::Run* Find(const std::string& key) const;

  pb::HistoryIndex stored_;
};

}  // namespace varve::coordinator
