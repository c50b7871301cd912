#pragma once

#include <duckdb.hpp>
#include <parquet_writer.hpp>

#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "catalog/write.pb.h"
#include "load/support/sized_chunk.h"
#include "load/write/column_summary.h"
#include "load/write/parquet_format.h"

namespace varve::load {

// This is ready to be flushed by any of DuckDB's writers of the same columns.
struct LibraryRowGroup {
  uint64_t rows = 0;
  std::vector<ColumnSummary> summaries;
  std::unique_ptr<duckdb::ColumnDataCollection> values;  // The pages' dictionaries point into these.
  duckdb::PreparedRowGroup pages;
};

// Encodes row groups with DuckDB's Parquet writer. That serves exports, and the nested columns of table files.
// Thread-safe.
class LibraryEncoder {
 public:
  LibraryEncoder(duckdb::ClientContext& context, const std::vector<catalog::pb::Column>& columns,
                 std::filesystem::path scratch_dir, Readers readers = Readers::kVarve);

  // `chunks` have the table's columns. Throws 23502 for a NULL in a NOT NULL column.
  std::unique_ptr<LibraryRowGroup> Encode(Chunks chunks) const;

 private:
  Dictionaries DictionariesFor(const LibraryRowGroup& group) const;
  duckdb::ParquetWriter& WriterWith(Dictionaries dictionaries) const;

  duckdb::ClientContext& context_;
  const std::vector<catalog::pb::Column>& columns_;
  duckdb::vector<duckdb::LogicalType> stored_types_;
  const std::filesystem::path scratch_dir_;
  const Readers readers_;
  mutable std::mutex mutex_;
  mutable std::map<Dictionaries, std::unique_ptr<duckdb::ParquetWriter>> writers_;  // Their files stay empty.
};

}  // namespace varve::load
