#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

#include "catalog/files/file_block.h"
#include "catalog/files/stats_block.h"

namespace varve::catalog {

inline constexpr size_t kSegmentFiles = 128;
inline constexpr size_t kSummaryFanout = 32;

// The versions [added, removed) in which some consecutive files of a segment are live.
struct Life {
  Version added = 0;
  Version removed = kNever;
  size_t files = 0;
};

// Encloses the lives of some files, which are in the order in which they were added.
struct Versions {
  Version first_added = kNever;
  Version last_added = 0;
  Version first_removed = kNever;
  Version last_removed = 0;
  Version last_removal = 0;  // As last_removed, but without the files that are still live.

  static Versions Of(const Life& life);
  void Include(const Versions& other);
  bool AllLiveAt(Version version) const { return last_added <= version && version < first_removed; }
  bool MayBeLiveAt(Version version) const { return first_added <= version && version < last_removed; }
};

class IndexNode;
using IndexNodePtr = std::shared_ptr<const IndexNode>;

// Part of a FileIndex: a segment of files, or a summary of other nodes. Never changed once it is shared.
class IndexNode {
 public:
  // `block` may be given if it holds exactly these files.
  IndexNode(std::span<const IndexedFile> files, StatsBlock stats, FileBlock block = {});
  IndexNode(FileBlock block, std::vector<Life> lives, StatsBlock stats);
  IndexNode(std::vector<IndexNodePtr> children, StatsBlock stats);

  // The same files, all removed at `removed`, and all added at `added` unless that is 0. A summary only notes this, and
  // passes it on to each child that is asked for, so a clone or a restore need not visit the segments.
  IndexNodePtr Relived(Version added, Version removed) const;

  // 0 for a segment, 1 for a summary of segments.
  int height() const { return height_; }
  bool is_segment() const { return height_ == 0; }
  size_t size() const { return is_segment() ? stats_.rows() : below_->children.size(); }
  size_t capacity() const { return is_segment() ? kSegmentFiles : kSummaryFanout; }
  // A row for each file or child.
  const StatsBlock& stats() const { return stats_; }
  const Versions& versions() const { return versions_; }

  // Of a segment.
  const FileBlock& block() const { return block_; }
  const std::vector<Life>& lives() const { return lives_; }
  // A summary has no files, and a segment no children.
  std::vector<IndexedFile> Files() const;
  std::vector<IndexNodePtr> Children() const;
  IndexNodePtr Child(size_t index) const;

  // Of a summary: all files under it, live or not, and their rows.
  uint64_t file_count() const { return below_->file_count; }
  uint64_t row_count() const { return below_->row_count; }

  // Whether the node knows the IDs of all files under it, for the next two. Higher ones would cost each commit too
  // much.
  bool is_tallied() const { return height_ <= 1; }
  void AddTo(FileTally& tally) const;
  // Whether the set has all of them, some or none.
  Match AreIn(const IdSet& set) const;

 private:
  struct Below {
    std::vector<IndexNodePtr> children;
    FileTally files;
    uint64_t file_count = 0;
    uint64_t row_count = 0;
  };

  int height_ = 0;
  Versions versions_;
  StatsBlock stats_;
  FileBlock block_;
  std::vector<Life> lives_;  // In a summary: one, if it overrides those below.
  std::shared_ptr<const Below> below_;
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
