#pragma once

#include <duckdb.hpp>

#include <atomic>
#include <filesystem>
#include <span>
#include <vector>

#include "catalog/write.pb.h"
#include "load/support/sized_chunk.h"
#include "load/write/encoded_column.h"

namespace varve::load {

// Does the costly part of writing table files, which needs no order and does not know its file yet. Thread-safe.
class RowGroupEncoder {
 public:
  RowGroupEncoder(duckdb::ClientContext& context, const std::vector<catalog::pb::Column>& columns,
                  std::filesystem::path scratch_dir);

  // `chunks` have the table's columns, and at least one row. Throws 23502 for a NULL in a NOT NULL column.
  EncodedRowGroup Encode(Chunks chunks) const;
  // The same for chunks that have only the table's columns at these positions.
  std::vector<EncodedColumn> EncodeColumns(std::span<const size_t> positions, Chunks chunks) const;
  // The same for one column that is not nested. `values` is flat, and may have more rows than a chunk.
  EncodedColumn EncodeColumn(size_t position, duckdb::Vector& values, size_t rows) const;

 private:
  EncodedColumn EncodeScalar(size_t position, std::span<const ColumnPiece> pieces) const;
  std::vector<EncodedColumn> EncodeByLibrary(const std::vector<catalog::pb::Column>& columns, Chunks chunks) const;

  duckdb::ClientContext& context_;
  const std::vector<catalog::pb::Column>& columns_;
  duckdb::vector<duckdb::LogicalType> stored_types_;
  const std::filesystem::path scratch_dir_;
  mutable std::atomic<uint64_t> library_calls_ = 0;
};

}  // namespace varve::load
