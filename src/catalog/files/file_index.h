#pragma once

#include <map>
#include <memory>
#include <span>
#include <vector>

#include "catalog/checkpoint.pb.h"
#include "catalog/files/index_node.h"
#include "catalog/files/kept_versions.h"
#include "catalog/snapshot.h"

namespace varve::catalog {

// Some files of an index, with the versions that added them, which tell where to look.
struct FileSelection {
  IdSet ids;
  IdSet added;                // Versions.
  Version or_after = kNever;  // They may also have been added by any version after this one.

  static FileSelection Of(std::span<const IndexedFile> files);
  bool MayBeIn(const IndexNode& node) const;
  // kAll only for a node that is tallied.
  Match Covers(const IndexNode& node) const;
};

// What one step of collection has found, and how much more it may do.
struct Garbage {
  size_t max_files = 0;
  size_t max_repacks = 0;
  FileTally dead;
  size_t repacks = 0;

  bool full() const { return dead.ids.size() >= max_files || repacks >= max_repacks; }
};

// A table's files over many versions, in the order of their commits: a tree of immutable nodes with segments of files
// as its leaves. A change rebuilds one path, so a copy costs O(1) and is never affected by the original.
class FileIndex {
 public:
  // Versions must not decrease from one change to the next. Files that are not committed yet are born in version 0.
  // They have no column with an ID above `last_column`. A masked one takes its statistics and its birth from the entry
  // of its data file among `replaced`; XX000 if there is none.
  void Append(std::span<const pb::NewFile* const> files, Version version, Version born,
              ColumnId last_column = kLoadedVersionColumn, const FileSelection& replaced = {});
  // Adds the files that `source` has at `at`, or the selected ones among them, and returns them. Segments that are
  // taken whole are shared, and not unpacked.
  FileTally Adopt(const FileIndex& source, Version at, const FileSelection* only, Version version);
  // Ends the life of those that are live, and returns them.
  FileTally Remove(const FileSelection& files, Version version);
  // Forgets every change after `version`.
  void Rewind(Version version);
  // Takes out the files that no kept version before `end` has, oldest first, until `garbage` is full.
  void Collect(const KeptVersions& kept, Version end, Garbage& garbage);

  bool empty() const { return !root_; }
  // Unless it is empty.
  const IndexNode& root() const { return *root_; }
  std::vector<LiveFile> Prune(const Predicate& predicate, Version at) const;
  // As those of Table.
  std::vector<LiveFile> PruneTo(const Predicate& predicate, Version at, Match match, uint64_t enough_rows) const;
  FileCount Count(const Predicate& predicate, Version at) const;
  std::vector<LiveFile> List(const FileSelection& files, Version at) const;
  // Those that are live at `at` but not at `other`, which may be earlier or later. None is live at 0.
  FileSelection OnlyAt(Version at, Version other) const;
  // The files that a version in (after, through] added or removed, and that may hold a matching row.
  std::vector<IndexedFile> Changed(Version after, Version through, const Predicate& predicate = {}) const;
  // The first encloses the files that are not yet collected, and the second counts all that were ever appended.
  Bounds Enclose(ColumnId column) const;
  uint64_t EstimateDistinct(ColumnId column) const;

  void Save(pb::SavedIndex& saved, BlobNumbers& blobs) const;
  static FileIndex Load(const pb::SavedIndex& saved, const Blobs& blobs);

 private:
  struct Totals {
    StatsRow stats;
    std::map<ColumnId, uint64_t> distinct;

    void Include(const pb::NewFile& file, const StatsRow& row);
    void Include(const Totals& other);
  };

  void SetRoot(IndexEntries nodes);

  IndexNodePtr root_;
  std::shared_ptr<const Totals> totals_;
};

}  // namespace varve::catalog
