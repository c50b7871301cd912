#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "catalog/blobs.h"
#include "catalog/checkpoint.pb.h"
#include "catalog/ids.h"

namespace varve::catalog {

// A hash of an object's URL.
using ObjectName = std::array<uint64_t, 2>;

// Which of the store's objects one table has had, at each of its versions. Nothing leaves it by itself, since that
// object would be loaded again. Copies share nearly all their memory.
class ObjectRecord {
 public:
  struct Entry {
    ObjectName name;
    uint64_t tag = 0;  // The loader's own. 0 says that the table has not had the object after all.
    Version version = 0;
  };
  // A table has had this if it may have had objects for which there was no room.
  static constexpr ObjectName kGap{};

  ObjectRecord() = default;
  ObjectRecord(const pb::SavedObjectRecord& saved, const Blobs& blobs);
  void Save(pb::SavedObjectRecord& saved, BlobNumbers& blobs) const;

  std::optional<Entry> Find(const ObjectName& name) const;
  // One for each object that the table has had, in the order of their names.
  std::vector<Entry> Entries() const;
  ObjectRecord At(Version version) const;
  // What Add must be given for this to say what `wanted` does.
  std::vector<Entry> WayTo(const ObjectRecord& wanted) const;
  Version last_forgot() const { return last_forgot_; }

  // The names must differ, and `version` be no older than any before.
  void Add(std::vector<Entry> entries, Version version);
  // In the past too, or it would make no room.
  void Forget(std::vector<ObjectName> names, Version version);

 private:
  friend class ObjectRecords;

  // Entries in the order of their names, and for each name the newest first. Those after `through` do not count.
  struct Run {
    size_t size() const { return blob->size() / sizeof(Entry); }
    Entry operator[](size_t index) const;

    Blob blob;
    Version through = 0;
  };

  static std::vector<Entry> Merged(std::span<const Run> runs);
  static Run RunOf(std::span<const Entry> entries, Version through);

  std::vector<Run> runs_;  // The oldest first.
  Version last_forgot_ = 0;
};

// Those of all tables.
class ObjectRecords {
 public:
  // Of 32 bytes each.
  static constexpr size_t kMostEntries = 4'000'000;

  ObjectRecords() = default;
  ObjectRecords(const pb::CheckpointHead& head, const Blobs& blobs);
  void Save(pb::CheckpointHead& head, BlobNumbers& blobs) const;

  // Null if the table has none.
  std::shared_ptr<const ObjectRecord> Of(TableId table) const;
  // What clones share counts once.
  size_t CountEntries() const;

  void Set(TableId table, std::shared_ptr<const ObjectRecord> record) { by_table_[table] = std::move(record); }
  void EraseTablesIf(const auto& is_gone) {
    std::erase_if(by_table_, [&](const auto& entry) { return is_gone(entry.first); });
  }

 private:
  std::map<TableId, std::shared_ptr<const ObjectRecord>> by_table_;
};

// Applies the loads and restores of one write to records, within the room that all tables share.
class ObjectRecorder {
 public:
  ObjectRecorder(size_t entries, Version version) : entries_(entries), version_(version) {}

  // Throws 40001 or 54000 only for objects that must be new. If there is no room for others, it records a gap.
  void Load(ObjectRecord& record, const pb::ObjectChange& change);
  void Restore(ObjectRecord& record, const ObjectRecord& past);

 private:
  void AddOrLeaveGap(ObjectRecord& record, std::vector<ObjectRecord::Entry> entries);

  size_t entries_;
  Version version_;
};

}  // namespace varve::catalog
