#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

#include "catalog/stats_block.h"

namespace varve::catalog {

inline constexpr size_t kSegmentFiles = 128;
inline constexpr size_t kSummaryFanout = 32;

// Live in the versions [added, removed).
struct IndexedFile {
  FileId id = 0;
  uint64_t row_count = 0;
  uint64_t bytes = 0;
  uint32_t row_groups = 0;
  uint32_t footer_bytes = 0;
  Version born = 0;
  Version added = 0;
  Version removed = kNever;

  static IndexedFile From(const pb::DataFile& file, Version added);
  pb::DataFile ToDataFile() const;
  bool IsLiveAt(Version version) const { return added <= version && version < removed; }
};

struct IndexNode;
using IndexNodePtr = std::shared_ptr<const IndexNode>;

// Part of a FileIndex: a segment of files, or a summary of other nodes. Never changed once it is shared.
struct IndexNode {
  std::vector<IndexedFile> files;
  std::vector<IndexNodePtr> children;
  std::shared_ptr<const StatsBlock> stats;  // A row for each file or child.
  Version first_added = 0;
  Version last_added = 0;
  Version first_removed = 0;
  Version last_removed = 0;
  Version last_removal = 0;  // As last_removed, but without the files that are still live.

  bool is_segment() const { return children.empty(); }
  size_t size() const { return files.size() + children.size(); }
  size_t capacity() const { return is_segment() ? kSegmentFiles : kSummaryFanout; }
  void ComputeVersions();
};

// Files, or nodes of one height, in a form that can be edited.
struct IndexEntries {
  std::vector<IndexedFile> files;
  std::vector<IndexNodePtr> children;
  std::vector<StatsRow> stats;

  static IndexEntries Of(const IndexNode& node);
  void Add(const IndexedFile& file, StatsRow row);
  void Add(IndexNodePtr child, StatsRow row);
  void AddAll(IndexEntries other);
  void RemoveLastChild();
  // Packs them into as few nodes as hold them, and returns those.
  IndexEntries Seal() const;
};

}  // namespace varve::catalog
