#pragma once

#include <duckdb.hpp>

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "exec/write/write_plan.pb.h"
#include "scan/file_scanner.h"
#include "sql/wire/batch.h"

namespace varve::exec {

duckdb::vector<duckdb::LogicalType> TypesOf(const pb::WritePlan& plan);

// In the order of their rows.
void ForEachChange(const pb::WritePlan& plan, const pb::RewriteInput& input,
                   const std::function<void(uint64_t row, const sql::pb::ChangeShape::Action&)>& visit);

// Returns at least the rows that the plan's slice has, by its inputs' footers.
uint64_t MostRowsOfSlice(scan::FileScanner& scanner, const pb::WritePlan& plan,
                         const std::shared_ptr<cache::ReadContext>& reads);

// The rows of a plan's inputs, in order and with their changes made. For one thread at a time.
class RewrittenRows {
 public:
  // For each row group of a plan's only input, the columns whose values are left unspecified.
  using UnreadColumns = std::vector<std::vector<size_t>>;

  // `plan` must outlive it.
  RewrittenRows(duckdb::DatabaseInstance& database, scan::FileScanner& scanner, const pb::WritePlan& plan,
                std::shared_ptr<cache::ReadContext> reads, UnreadColumns unread = {});

  // With the plan's columns. Valid until the next call; null at the end.
  duckdb::DataChunk* Next();
  // Of the rows that Next gave last.
  int input() const { return position_.input; }
  uint32_t row_group() const { return position_.row_group; }
  // Only for a plan without changes.
  std::span<const int64_t> positions() const {
    return {duckdb::FlatVector::GetData<int64_t>(read_.data.back()), read_.size()};
  }

 private:
  void WantOnlyUpdatedRows();
  bool ReadChunk();
  void StartInput();
  scan::ScanRequest RequestFor(uint32_t row_group) const;
  void PrefetchAhead();
  void ApplyChanges();
  // Whether there is a change at next_change_.
  bool FillChanges();
  bool IsLeftToMask(duckdb::idx_t change) const;

  const pb::WritePlan& plan_;
  scan::FileScanner& scanner_;
  const UnreadColumns unread_;
  duckdb::Connection connection_;
  duckdb::TableFilterSet key_range_;
  duckdb::TableFilterSet row_range_;  // And the range of keys.
  scan::ScanRequest request_;         // The plan's columns, then the row's number.
  std::unique_ptr<scan::UnitReader> reader_;

  struct Position {
    int input = -1;
    uint32_t row_group = 0;
  };
  bool Advance(Position& position) const;
  Position position_;
  Position prefetched_;

  sql::BatchReader change_batch_;
  duckdb::DataChunk changes_;
  duckdb::idx_t next_change_ = 0;
  duckdb::DataChunk read_;
  duckdb::DataChunk result_;
};

}  // namespace varve::exec
