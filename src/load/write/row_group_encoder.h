#pragma once

#include <duckdb.hpp>
#include <parquet_writer.hpp>

#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "catalog/write.pb.h"
#include "load/write/column_summary.h"
#include "load/write/parquet_format.h"

namespace varve::load {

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
                  std::filesystem::path scratch_dir, Readers readers = Readers::kVarve);

  // `chunks` have the table's columns. Throws 23502 for a NULL in a NOT NULL column.
  std::unique_ptr<EncodedRowGroup> Encode(Chunks chunks) const;

 private:
  Dictionaries DictionariesFor(const EncodedRowGroup& group) const;
  duckdb::ParquetWriter& WriterWith(Dictionaries dictionaries) const;
  // Makes the chunk's vectors those of the stored types.
  void CastForStorage(duckdb::DataChunk& chunk) const;

  duckdb::ClientContext& context_;
  const std::vector<catalog::pb::Column>& columns_;
  duckdb::vector<duckdb::LogicalType> stored_types_;
  const std::filesystem::path scratch_dir_;
  const Readers readers_;
  mutable std::mutex mutex_;
  mutable std::map<Dictionaries, std::unique_ptr<duckdb::ParquetWriter>> writers_;  // Their files stay empty.
};

}  // namespace varve::load
