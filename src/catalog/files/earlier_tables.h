#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "catalog/files/object_record.h"
#include "catalog/names.h"

// A job knows its table by name, and a rebuilt table may have got the old one's rows in any way. So ONLY_NEW loads an
// object that an earlier table of the name had only if the present one provably lacks its rows.
namespace varve::catalog {

// The records that tables had when they were dropped or renamed. They stay with the name, also past all retention.
class EarlierTables {
 public:
  // Of the newest records. The last one of a name that is in use does not count here, but against kMostEntries.
  static constexpr size_t kMostRecords = 10'000;
  static constexpr size_t kMostSpareEntries = 250'000;

  EarlierTables() = default;
  EarlierTables(const pb::CheckpointHead& head, const Blobs& blobs);
  void Save(pb::CheckpointHead& head, BlobNumbers& blobs) const;

  // The newest first.
  std::vector<std::shared_ptr<const ObjectRecord>> Of(const TableName& name) const;
  EarlierTables At(Version version) const;

  // `left` must be no older than any before. `table` is 0 unless it lives on. The name then also gets a record that
  // follows it, beside the one that stays as it is, since a copy may have the rows of what the table takes back later.
  void Add(const TableName& name, TableId table, Version left, std::shared_ptr<const ObjectRecord> record);
  // What a renamed table or its replacement loads may still be copied to its old name, until a table there is filled.
  // Returns these tables with its new ID and record under such names, or null if there is none.
  std::shared_ptr<const EarlierTables> Following(TableId before, TableId now,
                                                 const std::shared_ptr<const ObjectRecord>& record,
                                                 const std::function<bool(const NameKey&)>& is_filled) const;
  // For a table whose replacement goes on with its record. It takes only what this commit added, since older records
  // lose their identity in a checkpoint, and all replicas must do the same.
  void TakeBack(const TableName& name, Version left, const ObjectRecord& record);
  void Forget(const TableName& name, std::span<const ObjectName> objects, Version version);
  // Keeps each record whole or not at all. What it shares with `present` takes no room.
  void Trim(const ObjectRecords& present, const std::function<bool(const NameKey&)>& is_in_use);

 private:
  struct Earlier {
    NameKey name;
    TableId id = 0;  // Of the table that it follows.
    Version left = 0;
    std::shared_ptr<const ObjectRecord> record;
  };

  std::vector<Earlier> tables_;  // The oldest first.
};

// Tells whether a table may have the rows of objects that it has not recorded. `own` must outlive it.
//
// Any object may be an export of an earlier table, whatever its folder. The one proof that it lacks another's rows is
// that this table had it, as it is now, by the time when those rows first came.
class Doubts {
 public:
  static constexpr std::string_view kRemedy =
      "COPY just the objects whose rows it has with MARK_LOADED, and the others without ONLY_NEW";

  // `earlier` has the newest first.
  Doubts(const ObjectRecord& own, std::vector<std::shared_ptr<const ObjectRecord>> earlier);

  bool Cover(const ObjectName& object);

 private:
  using Moment = std::array<uint64_t, 2>;  // A version, and one of its loads.

  // When that table had got all the sources.
  Moment CompletionIn(const ObjectRecord& earlier);

  const ObjectRecord& own_;
  std::vector<std::shared_ptr<const ObjectRecord>> earlier_;
  std::optional<std::vector<ObjectRecord::Entry>> sources_;  // Of all the table's rows.
  std::map<const ObjectRecord*, Moment> completions_;
};

}  // namespace varve::catalog
