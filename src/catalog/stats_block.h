#pragma once

#include <array>
#include <cstddef>
#include <span>
#include <string>
#include <vector>

#include "catalog/bounds.h"
#include "catalog/checkpoint.pb.h"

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

// A few StatsRows, stored column by column. Each column is one string, the same in memory as in a checkpoint, in which
// what the minimums have in common stands once, and likewise the maximums.
class StatsBlock {
 public:
  static constexpr size_t kMaxRows = 128;
  using Matches = std::array<Match, kMaxRows>;

  explicit StatsBlock(std::span<const StatsRow> rows);
  explicit StatsBlock(pb::SavedStats&& saved);
  void Save(pb::SavedStats& saved) const;

  std::vector<StatsRow> Unpack() const;
  // One row that encloses them all.
  StatsRow Summarize() const;
  // For each row.
  Matches Judge(const Predicate& predicate) const;

 private:
  struct Column {
    ColumnId id;
    std::string packed;
  };

  size_t rows_;
  std::vector<Column> columns_;  // By ID.
};

}  // namespace varve::catalog
