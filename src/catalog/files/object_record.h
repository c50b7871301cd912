#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <cstdint>
#include <functional>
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
  // The loader makes these bits of a tag from an object's size and ETag, and never leaves them all 0.
  static constexpr uint64_t kContentBits = (1 << 24) - 1;
  // The table has not had the object after all. Unlike a tag of 0, this goes once no kept version needs it.
  static constexpr uint64_t kForgotten = ~kContentBits;
  // The digest of an object that MARK_LOADED recorded.
  static constexpr uint32_t kUnread = kContentBits;

  // Release 0.4.0 gave this number to all of a transaction's later loads.
  static constexpr uint64_t kLastLoadNumber = 15;
  // These are the notes of entries that releases after 0.5.0 make. Others have 0.
  static constexpr uint64_t kFoundNew = 1;  // ONLY_NEW loaded it, without RELOAD.
  static constexpr uint64_t kRenewed = 2;   // It was stored again with the same content, and not loaded.

  struct Entry {
    bool is_had() const { return tag != 0 && tag != kForgotten; }
    bool is_unread() const { return digest == kUnread; }
    uint64_t content() const { return tag & kContentBits; }
    uint64_t pattern() const { return tag & ~kContentBits; }

    ObjectName name;
    uint64_t tag = 0;
    Version version : 36 = 0;
    // Release 0.4.0 noted by which of that version's loads, from 1, the table first got the object's rows.
    uint64_t note : 4 = 0;
    uint64_t digest : 24 = 0;  // Of the content that was read, if that is known.
  };
  // A table has had this if it may have had objects for which there was no room.
  static constexpr ObjectName kGap{};
  // This is no object, but a note of release 0.4.0. See replay/row_notes.h.
  static constexpr ObjectName kOtherRows{0, 1};

  ObjectRecord() = default;
  ObjectRecord(const pb::SavedObjectRecord& saved, const Blobs& blobs);
  void Save(pb::SavedObjectRecord& saved, BlobNumbers& blobs) const;

  std::optional<Entry> Find(const ObjectName& name, Version at = kNever) const;
  // Of those that are still kept, whatever became of the object later.
  std::optional<Entry> FindOldest(const ObjectName& name, Version after = 0) const;
  // Returns the version that first loaded an object which the table has, or nothing if it lacks the object. That is 0
  // if the object was ever marked, since its rows may then have come at any time before.
  std::optional<Version> FirstLoad(const ObjectName& name) const;
  // One for each object that the table has had, in the order of their names.
  std::vector<Entry> Entries() const;
  // These are the same entries, each with its FirstLoad as its version.
  std::vector<Entry> FirstLoads() const;
  // These come in the order of their names, and for each name the newest first.
  std::vector<Entry> EntriesOfAllVersions() const { return Merged(runs_); }
  // Returns the newest load or mark of each object after that version, even if it has been forgotten since. They come
  // in the order of their names.
  std::vector<Entry> TakenAfter(Version version) const;
  ObjectRecord At(Version version) const;
  // What Add must be given for this to say what `wanted` does.
  std::vector<Entry> WayTo(const ObjectRecord& wanted) const;
  // The last version that took an object out.
  Version last_forgot() const { return last_forgot_; }
  bool has_objects() const;
  // Returns the version whose rows the table has, if it has not been written since a restore to that. This is 0, the
  // empty database, for a table that was created empty and never written, and kNever for any other.
  Version rows_as_of() const { return as_of_until_ == kNever ? rows_as_of_ : kNever; }
  // Only the fields that replay/row_notes.h uses are set in this.
  const pb::SavedObjectRecord& old_notes() const { return old_notes_; }
  pb::SavedObjectRecord& old_notes() { return old_notes_; }
  // Whether that version recorded an object.
  bool HasEntryOf(Version version) const;
  // Whether WithoutForgotten has anything to do.
  bool HasForgottenBy(Version version) const;
  // Says the same for that version and all later ones, in less room.
  ObjectRecord WithoutForgotten(Version version) const;

  // The names must differ, and `version` be no older than any before.
  void Add(std::vector<Entry> entries, Version version);
  // `version` is that of the commit which does this to the table.
  void NoteRowsAsOf(Version as_of, Version version);
  void NoteUnknownRows(Version version) { as_of_until_ = version; }
  // Takes them out of the past too, as logged writes of 0.3.0 do.
  void Erase(std::vector<ObjectName> names, Version version);

 private:
  friend class EntryCounter;
  friend class ObjectRecorder;

  // Entries in the order of their names, and for each name the newest first. Those after `through` do not count.
  struct Run {
    Run(Blob entries, Version last);

    size_t size() const { return blob->size() / sizeof(Entry); }
    Entry operator[](size_t index) const;
    auto PlacesOf(const ObjectName& name) const;

    Blob blob;
    Version through = 0;
    // These are of the whole blob, so that they are the same after a checkpoint.
    size_t forgotten = 0;
    Version first_forgotten = kNever;
  };

  static std::vector<Entry> Merged(std::span<const Run> runs);
  static Run RunOf(std::span<const Entry> entries, Version through);

  std::vector<Run> runs_;  // The oldest first.
  Version last_forgot_ = 0;
  // The table had just the rows of `rows_as_of_` in the versions [as_of_since_, as_of_until_).
  Version rows_as_of_ = 0;
  Version as_of_since_ = 0;
  Version as_of_until_ = 0;
  pb::SavedObjectRecord old_notes_;
};

// Throws 40001 if a restore or a load has taken objects out of it after that version. It may be null.
void RequireNoneForgotten(const ObjectRecord* record, Version since);

std::vector<ObjectRecord::Entry> TakenBy(const pb::ObjectChange& change);
std::vector<ObjectRecord::Entry> ForgottenBy(const pb::ObjectChange& change);
// Besides those objects, this has the gap that MARK_LOADED ends.
std::vector<ObjectName> NamesForgottenBy(const pb::ObjectChange& change);

// Counts once what records share.
class EntryCounter {
 public:
  // Returns how many entries only this record has brought into memory.
  size_t Add(const ObjectRecord& record);
  // Without what only past versions still need. Each forgotten entry takes an earlier one with it.
  size_t present() const { return entries_ - std::min(entries_, 2 * forgotten_); }

 private:
  absl::flat_hash_set<Blob> seen_;
  size_t entries_ = 0;
  size_t forgotten_ = 0;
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
  EntryCounter Counted() const;

  void Set(TableId table, std::shared_ptr<const ObjectRecord> record) { by_table_[table] = std::move(record); }
  // `oldest_kept` gives a table's oldest readable version, or nothing if the table is gone.
  void Collect(const std::function<std::optional<Version>(TableId)>& oldest_kept);

 private:
  std::map<TableId, std::shared_ptr<const ObjectRecord>> by_table_;
};

// Applies the loads and restores of one write to records, within the room that all tables share.
class ObjectRecorder {
 public:
  // Without `keeps_past`, it does what 0.3.0 did: forgetting changes all versions, and a restore is no forgetting.
  // Without `notes_loads`, it does what 0.5.0 did: a load of an object that the record has leaves no trace.
  ObjectRecorder(size_t entries, Version version, bool keeps_past, bool notes_loads = false)
      : entries_(entries), version_(version), keeps_past_(keeps_past), notes_loads_(notes_loads) {}

  // Throws 40001 or 54000 only for objects that must be new. If there is no room for others, it records a gap.
  // Only the replay of 0.4.0 gives a `number`, which counts the write's loads from 1.
  void Load(ObjectRecord& record, const pb::ObjectChange& change, uint64_t number = 0);
  void Restore(ObjectRecord& record, const ObjectRecord& past);

 private:
  void Renew(ObjectRecord& record, const pb::ObjectChange& change) const;
  void Supersede(ObjectRecord& record, std::vector<ObjectRecord::Entry> entries) const;
  void Forget(ObjectRecord& record, std::vector<ObjectRecord::Entry> entries);
  void AddOrLeaveGap(ObjectRecord& record, std::vector<ObjectRecord::Entry> entries);

  size_t entries_;
  Version version_;
  bool keeps_past_;
  bool notes_loads_;
};

}  // namespace varve::catalog
