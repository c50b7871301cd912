#pragma once

#include <duckdb.hpp>
#include <parquet_writer.hpp>

#include <filesystem>
#include <memory>
#include <vector>

#include "catalog/write.pb.h"
#include "exec/load/column_summary.h"

namespace varve::exec {

using Chunks = std::vector<duckdb::unique_ptr<duckdb::DataChunk>>;

// Ready to be appended to any file of its table.
struct EncodedRowGroup {
  uint64_t rows = 0;
  std::vector<ColumnSummary> summaries;
  std::unique_ptr<duckdb::ColumnDataCollection> values;  // The pages' dictionaries point into these.
  duckdb::PreparedRowGroup pages;
};

// Does the costly part of writing, which needs no order and does not know its file yet. Thread-safe.
class RowGroupEncoder {
 public:
  RowGroupEncoder(duckdb::ClientContext& context, const std::vector<catalog::pb::Column>& columns,
                  const std::filesystem::path& scratch_dir);

  // `chunks` have the table's columns. Throws 23502 for a NULL in a NOT NULL column.
  std::unique_ptr<EncodedRowGroup> Encode(Chunks chunks) const;

 private:
  // Makes the chunk's vectors those of the stored types.
  void CastForStorage(duckdb::DataChunk& chunk) const;

  duckdb::ClientContext& context_;
  const std::vector<catalog::pb::Column>& columns_;
  duckdb::vector<duckdb::LogicalType> stored_types_;
  // These only encode; their files stay empty.
  std::unique_ptr<duckdb::ParquetWriter> writer_;
  std::unique_ptr<duckdb::ParquetWriter> plain_writer_;
};

}  // namespace varve::exec
