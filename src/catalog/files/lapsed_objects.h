#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "catalog/files/object_record.h"
#include "catalog/names.h"

// A job knows its table by name, and nobody can tell which objects' rows a rebuilt or restored table holds. So the
// tables that ever shared a name, a family, remember their loads together. An object has *lapsed* for a table if its
// family has recorded it, but the table's own record lacks it. ONLY_NEW refuses such an object unless it is told to
// RELOAD, or the table has just the rows of a version from before the object's first load.
//
// For example, `sales` loads a.csv, and then a copy of its rows is renamed to `sales`. The copy has no record, so a.csv
// has lapsed for it, and the next job stops where it would double those rows. A clone of the copy has the same rows, so
// a.csv lapses for its family too.
namespace varve::catalog {

// A set of objects that never changes. The version of each entry is the object's ObjectRecord::FirstLoad.
class ObjectSet {
 public:
  // An object that is given twice keeps its earlier version.
  explicit ObjectSet(std::vector<ObjectRecord::Entry> entries);
  explicit ObjectSet(Blob blob) : blob_(std::move(blob)) {}

  std::optional<Version> FirstLoad(const ObjectName& object) const;
  std::vector<ObjectRecord::Entry> Entries() const;
  size_t size() const { return blob_->size() / sizeof(ObjectRecord::Entry); }
  const Blob& blob() const { return blob_; }

 private:
  Blob blob_;
};

// What one family has recorded, at one moment.
struct FamilyLoads {
  // Tells whether ONLY_NEW must refuse an object that `own`, the record of one of its tables, lacks.
  bool Bars(const ObjectRecord& own, const ObjectName& object) const;
  // Returns what had lapsed by that version for a table with that record, with ObjectRecord::kGap for anything else.
  std::vector<ObjectRecord::Entry> Doubts(const ObjectRecord& own, Version at) const;
  bool HasGap() const;
  void Merge(const FamilyLoads& other);

  std::set<NameKey> names;
  std::vector<std::shared_ptr<const ObjectRecord>> records;  // These belong to its tables.
  std::vector<ObjectSet> lapsed;                             // These objects have left such records.
  bool has_lost_some = false;                                // There was no room for all of those.
};

// A record that a drop, a rename or a restore has taken from under a name.
struct LeftRecord {
  NameKey name;
  NameKey new_name;                            // It is `name` unless the table was renamed.
  std::shared_ptr<const ObjectRecord> record;  // It is null if the table had none.
};

// What a write means for its tables' families.
struct FamilyChanges {
  using Committed = std::function<std::shared_ptr<const FamilyLoads>(const TableName&)>;

  // Returns what a name's family has recorded once these changes are made. What they forget still counts.
  FamilyLoads LoadsOf(const TableName& name, const Committed& committed) const;

  std::vector<LeftRecord> left;
  std::vector<std::pair<NameKey, ObjectSet>> inherited;  // These clones have their sources' doubts.
  std::vector<std::pair<NameKey, std::vector<ObjectName>>> forgotten;
  std::vector<std::pair<NameKey, std::shared_ptr<const ObjectRecord>>> changed;  // These tables are still there.
};

// The objects that have left the records of tables, in one set for each family. They outlast all retention. A family
// whose set has to make room gets a gap in its place, which stands for every object, so nothing is forgotten silently.
class LapsedObjects {
 public:
  static constexpr size_t kMostSets = 10'000;
  static constexpr size_t kMostEntries = 1'000'000;

  LapsedObjects() = default;
  LapsedObjects(const pb::SavedLapsedObjects& saved, const Blobs& blobs);
  void Save(pb::SavedLapsedObjects& saved, BlobNumbers& blobs) const;

  // The catalog's families forget old names, and the sets do not. So a set stays even without objects, if it ties a
  // name to the table that has taken that name's objects along. This returns the names of all sets that have one of
  // `names`.
  std::set<NameKey> NamesTiedTo(const std::set<NameKey>& names) const;
  // Fills in `lapsed` and `has_lost_some`, by the family's names.
  void Tell(FamilyLoads& family) const;

  // Joins the sets of all these names, and adds `entries`. It leaves out those that one of `live` has had just as long.
  void Add(std::set<NameKey> names, std::vector<ObjectRecord::Entry> entries,
           std::span<const std::shared_ptr<const ObjectRecord>> live);
  // These objects are new if they come again. ObjectRecord::kGap among them ends the family's gap.
  void Forget(const std::set<NameKey>& names, std::span<const ObjectName> objects);
  // Brings the sets within their bounds. The oldest go first, and those of names in use last.
  void Trim(const std::function<bool(const NameKey&)>& is_in_use);

 private:
  struct Set {
    std::set<NameKey> names;
    ObjectSet objects;
  };

  bool HasGap(const std::set<NameKey>& names) const;
  void LeaveGap(const std::set<NameKey>& names);

  std::vector<std::shared_ptr<const Set>> sets_;  // The one that was changed last is at the end.
  std::vector<uint64_t> gaps_;                    // These are the sorted hashes of names.
};

}  // namespace varve::catalog
