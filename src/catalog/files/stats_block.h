#pragma once

#include <array>
#include <cstddef>
#include <span>
#include <string>
#include <vector>

#include "catalog/blobs.h"
#include "catalog/files/bounds.h"

namespace varve::catalog {

// The bounds of one file, or of a group of files. Nothing is known about a column that it leaves out.
class StatsRow {
 public:
  struct Cell {
    ColumnId column;
    Bounds bounds;
  };

  StatsRow() = default;
  explicit StatsRow(const pb::NewFile& file);

  Bounds Find(ColumnId column) const;
  void Include(const StatsRow& other);
  void Set(ColumnId column, const Bounds& bounds);
  const std::vector<Cell>& cells() const { return cells_; }

 private:
  friend class StatsBlock;
  std::vector<Cell> cells_;  // By column.
};

// A few StatsRows, stored column by column. What a column's minimums have in common stands once, and likewise the
// maximums.
class StatsBlock {
 public:
  static constexpr size_t kMaxRows = 128;
  using Matches = std::array<Match, kMaxRows>;

  StatsBlock() = default;
  explicit StatsBlock(std::span<const StatsRow> rows);
  explicit StatsBlock(Blob blob) : blob_(std::move(blob)) {}
  const Blob& blob() const { return blob_; }

  size_t rows() const;
  // These two copy, without unpacking it, each column whose layout suits the new bounds, as it does in most commits.
  StatsBlock WithMoreRows(std::span<const StatsRow> more) const;
  // With the last row widened to enclose `more`.
  StatsBlock WithWiderLastRow(const StatsRow& more) const;

  std::vector<StatsRow> Unpack() const;
  std::vector<Bounds> Unpack(ColumnId column) const;
  // One row that encloses them all.
  StatsRow Summarize() const;
  // For each row.
  Matches Judge(const Predicate& predicate) const;

 private:
  Blob blob_;
};

}  // namespace varve::catalog
