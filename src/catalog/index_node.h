#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

#include "catalog/file_block.h"
#include "catalog/stats_block.h"

namespace varve::catalog {

inline constexpr size_t kSegmentFiles = 128;
inline constexpr size_t kSummaryFanout = 32;

// The versions [added, removed) in which some consecutive files of a segment are live.
struct Life {
  Version added = 0;
  Version removed = kNever;
  size_t files = 0;
};

struct IndexNode;
using IndexNodePtr = std::shared_ptr<const IndexNode>;

// Part of a FileIndex: a segment of files, or a summary of other nodes. Never changed once it is shared.
struct IndexNode {
  FileBlock block;
  std::vector<Life> lives;
  std::vector<IndexNodePtr> children;
  StatsBlock stats;  // A row for each file or child.
  Version first_added = 0;
  Version last_added = 0;
  Version first_removed = 0;
  Version last_removed = 0;
  Version last_removal = 0;  // As last_removed, but without the files that are still live.

  bool is_segment() const { return children.empty(); }
  size_t size() const { return is_segment() ? stats.rows() : children.size(); }
  size_t capacity() const { return is_segment() ? kSegmentFiles : kSummaryFanout; }
  bool AllLiveAt(Version version) const { return last_added <= version && version < first_removed; }
  bool MayHaveFilesAt(Version version) const { return first_added <= version && version < last_removed; }
  // None in a summary.
  std::vector<IndexedFile> Files() const;
  void SetLives(std::span<const IndexedFile> files);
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
