#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "catalog/index_node.h"
#include "catalog/kept_versions.h"
#include "catalog/records.h"
#include "catalog/snapshot.h"

namespace varve::catalog {

// A table's files over many versions, in the order of their commits: a tree of immutable nodes with segments of files
// as its leaves. A change rebuilds one path, so a copy costs O(1) and is never affected by the original.
class FileIndex {
 public:
  // Versions must not decrease from one change to the next.
  void Append(std::span<const pb::NewFile* const> files, Version version);
  // Ends the life of one file and returns its rows, if it is live.
  std::optional<uint64_t> Remove(FileId file, Version added, Version version);
  // Takes out, and returns, the oldest `limit` files that no kept version before `end` has.
  std::vector<FileId> Collect(const KeptVersions& kept, Version end, size_t limit);

  bool empty() const { return !root_; }
  std::vector<LiveFile> Prune(const Predicate& predicate, Version at) const;
  // Over all files that were ever appended.
  Bounds Enclose(ColumnId column) const;
  uint64_t EstimateDistinct(ColumnId column) const;

  void Describe(pb::SavedIndex& saved) const;
  void SaveSegments(RecordWriter& writer) const;
  static FileIndex Load(const pb::SavedIndex& saved, RecordReader& segments);

 private:
  struct Totals {
    StatsRow stats;
    std::map<ColumnId, uint64_t> distinct;

    void Include(const pb::NewFile& file, const StatsRow& row);
  };

  void SetRoot(IndexEntries nodes);

  IndexNodePtr root_;
  std::shared_ptr<const Totals> totals_;
};

}  // namespace varve::catalog
