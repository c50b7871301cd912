#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "catalog/files/object_record.h"
#include "catalog/names.h"
#include "catalog/replay/row_notes.h"

// Release 0.4.0 refused ONLY_NEW where it guessed that a table had an object's rows from an earlier table of its name.
// A logged write that it refused must be refused again, so its guesses are kept here. No new write comes this way.
namespace varve::catalog {

// The records that tables had when they were dropped, renamed or restored, in the order of those events. They outlast
// all retention. A name sees its own, and those left wherever one of its tables went by a rename.
class EarlierTables {
 public:
  // Of the newest records, and again of renames without one. The last record of a name that is in use does not count
  // here, but against kMostEntries.
  static constexpr size_t kMostRecords = 10'000;
  static constexpr size_t kMostSpareEntries = 250'000;

  struct Earlier {
    NameKey name;
    Version left = 0;
    std::shared_ptr<const ObjectRecord> record;  // Null if only the rename is known.
    std::optional<NameKey> new_name;             // The same as `name` for an UNDROP.
    bool goes_on = false;
    bool is_own_past = false;  // Undone by the table that still has the name.
  };

  EarlierTables() = default;
  EarlierTables(const pb::CheckpointHead& head, const Blobs& blobs);
  void Save(pb::CheckpointHead& head, BlobNumbers& blobs) const;

  // The newest first.
  std::vector<std::shared_ptr<const ObjectRecord>> Of(const TableName& name, bool with_own_past = true) const;
  const std::vector<Earlier>& all() const { return tables_; }

  // `left` must be no older than any before. `record` may be null.
  void Add(const TableName& name, Version left, std::shared_ptr<const ObjectRecord> record,
           std::optional<NameKey> new_name = std::nullopt);
  // For the record that a restore undid.
  void AddUndone(const TableName& name, Version version, std::shared_ptr<const ObjectRecord> record);
  // The table that UNDROP brings back may be that of any name that has followed this one.
  void AddReturn(const TableName& name, Version version);
  // Whether another name sees what is loaded under this one.
  bool IsFollowed(const TableName& name) const;
  // As Add, for a table that goes on. The name's next record includes this one, and so takes its place.
  void AddSoFar(const TableName& name, Version version, std::shared_ptr<const ObjectRecord> record);
  // For a table whose replacement goes on with its record. It takes only what this commit added, since older records
  // lose their identity in a checkpoint, and all replicas must do the same.
  void TakeBack(const TableName& name, Version left, const ObjectRecord& record);
  void Forget(const TableName& name, std::span<const ObjectName> objects, Version version);
  // Keeps each record whole or not at all. What it shares with `present` takes no room.
  void Trim(const ObjectRecords& present, const std::function<bool(const NameKey&)>& is_in_use);

 private:
  void EraseSoFar(const NameKey& name);
  // The places in `tables_` of the records that the name sees.
  std::vector<size_t> SeenBy(const TableName& name) const;

  std::vector<Earlier> tables_;  // The oldest first.
};

// Tells whether a table may have the rows of objects that it has not recorded. `own` must outlive it.
//
// Any row may be a copy, and any object an export, whatever its folder. But nothing is a copy of rows that came after
// it. Rows count as coming no earlier than their table's name, since loads under other names are not known.
// And a restored table has its version's rows, so what any table loaded between that and the restore raises no doubt
// until a statement copies rows into it.
class Doubts {
 public:
  // `earlier` has the newest first.
  Doubts(const ObjectRecord& own, std::vector<std::shared_ptr<const ObjectRecord>> earlier);
  // For writes of rules 4. A restore then ended all doubt of the table's own loads and marks, and none of other
  // tables'.
  static Doubts OfRules4(const ObjectRecord& own, const EarlierTables& earlier, const TableName& name);

  bool Cover(const ObjectName& object);

 private:
  using Entry = ObjectRecord::Entry;
  using Moment = std::array<uint64_t, 2>;  // A version, and one of its loads.

  // When the newest source is known to have existed.
  struct Age {
    Moment newest{};
    bool had_all = true;  // The earlier table had each source, unchanged.
  };

  // When the table surely had had the object with this content. The version is kNever if it had not.
  static Moment HadBy(const ObjectRecord& record, const Entry& object);
  bool IsUndone(const ObjectRecord& earlier, const Entry& had) const;
  const Age& AgeBy(const ObjectRecord& earlier);
  bool MayHaveCopy(const ObjectRecord& earlier, const Entry& first);

  const ObjectRecord& own_;
  std::vector<Undone> undone_;
  bool dates_undone_marks_ = false;
  std::vector<std::shared_ptr<const ObjectRecord>> earlier_;
  std::optional<std::vector<Entry>> sources_;  // The objects whose rows the table has read.
  std::map<const ObjectRecord*, Age> ages_;
};

}  // namespace varve::catalog
