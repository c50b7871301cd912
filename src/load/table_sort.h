#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <span>

#include "load/sort/column_sorter.h"
#include "load/sort/sorter.h"
#include "load/write/file_writer.h"

namespace varve::load {

class LoadSession;

// Sorts rows whose number is known beforehand, and writes them as table files. It goes by columns where that suits
// them, and otherwise by rows.
class TableSort {
 public:
  struct Shape {
    // The table's columns come first. Any further ones are not written.
    duckdb::vector<duckdb::LogicalType> types;
    std::vector<size_t> key_columns;
    uint64_t most_rows = 0;
    size_t shares = 1;
  };
  struct Tools {
    LoadSession& session;
    WriteResources& resources;
    SortLimits limits;
    uint64_t memory_bytes = 0;  // Write may use this, unless the sort is small.
    std::filesystem::path scratch_dir;
  };
  using VisitNumbers = std::function<void(std::span<const int64_t>)>;

  // The target must outlive this.
  TableSort(const WriteTarget& target, const Shape& shape, Tools tools);

  // Different shares may be filled at once.
  void Add(size_t share, duckdb::DataChunk& rows);
  void EndShare(size_t share);
  // If so, Write needs little memory. Otherwise the sort holds none until then, so that it can wait for its turn.
  bool PrepareToWrite();
  // A file ends after each of the `file_rows`, which add up to all rows unless there are none, and wherever it grows
  // too large. If there is a `last_column`, it is shown the sorted values of that BIGINT, which is no column of the
  // table.
  std::vector<catalog::pb::NewFile> Write(std::vector<uint64_t> file_rows = {}, const VisitNumbers& last_column = {});

 private:
  std::vector<catalog::pb::NewFile> WriteByRows(std::span<const uint64_t> file_rows, const VisitNumbers& last_column);
  std::vector<catalog::pb::NewFile> WriteByColumns(std::span<const uint64_t> file_rows,
                                                   const VisitNumbers& last_column);

  const WriteTarget& target_;
  const Tools tools_;
  const size_t column_count_;
  // Exactly one of these is set.
  std::optional<ColumnSorter> by_columns_;
  std::optional<Sorter> by_rows_;
};

}  // namespace varve::load
