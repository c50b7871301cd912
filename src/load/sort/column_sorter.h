#pragma once

#include <duckdb.hpp>

#include <atomic>
#include <filesystem>
#include <memory>
#include <span>
#include <vector>

#include "base/cancel.h"
#include "load/sort/spooled_column.h"

namespace varve::load {

// Sorts some millions of rows a column at a time. It packs the columns into scratch files as they arrive, finds each
// row's place from the keys alone, and then moves each value once, straight to its place. Rows with equal keys keep the
// order of their arrival. Sorter takes any rows, but moves each value eight times. journal/settling.md compares them.
class ColumnSorter {
 public:
  // The places of all rows must fit in memory, and no column may be nested.
  static bool Suits(const duckdb::vector<duckdb::LogicalType>& types, std::span<const size_t> key_columns,
                    uint64_t rows, uint64_t memory_bytes);

  // Rows arrive in `shares`, which follow each other.
  ColumnSorter(const duckdb::vector<duckdb::LogicalType>& types, std::vector<size_t> key_columns, size_t shares,
               const std::filesystem::path& scratch_dir, const Cancellation& cancel);

  // These two need little memory. Different shares may be filled at once.
  void Add(size_t share, duckdb::DataChunk& rows);
  void EndShare(size_t share);

  uint64_t rows() const { return rows_; }
  uint64_t decoded_bytes() const { return (rows_ * fixed_row_bytes_) + text_bytes_; }
  ScratchSpace& space() { return space_; }

  // Once all shares have ended, this finds the rows' places, and cuts each of the consecutive `stretches` of the result
  // into groups of at most so many rows and decoded bytes.
  void Sort(std::span<const uint64_t> stretches, uint64_t most_rows, uint64_t most_bytes);
  const std::vector<SortedGroup>& groups() const { return groups_; }
  // Shows each group's values of the column, and then forgets it. Different columns may be taken at once. It uses
  // about `memory_bytes`, but at least those of one group.
  void Take(size_t column, uint64_t memory_bytes, const SpooledColumn::VisitGroup& visit);
  uint64_t bytes_of_places() const { return places_.size() * sizeof(uint32_t); }

 private:
  void FindPlaces();

  const std::vector<size_t> key_columns_;
  ScratchSpace space_;
  std::vector<std::unique_ptr<SpooledColumn>> columns_;
  std::unique_ptr<SpooledColumn> text_lengths_;  // It has the sum of each row's.
  uint64_t fixed_row_bytes_ = 0;
  std::atomic<uint64_t> rows_ = 0;
  std::atomic<uint64_t> text_bytes_ = 0;
  std::vector<uint32_t> places_;
  std::vector<SortedGroup> groups_;
};

}  // namespace varve::load
