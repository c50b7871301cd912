#pragma once

#include <duckdb.hpp>
#include <duckdb/planner/table_filter.hpp>
#include <duckdb/planner/table_filter_state.hpp>
#include <parquet_reader.hpp>

#include <array>
#include <memory>
#include <span>
#include <vector>

#include "cache/chunk.h"
#include "scan/footer.h"

namespace varve::scan {

// The rows of one vector that have passed the filters so far.
struct Selection {
  duckdb::idx_t total = 0;
  duckdb::idx_t count = 0;
  duckdb::SelectionVector rows;  // Ascending; unset while it holds them all.
};

// Decodes one column of one row group, a vector at a time, with DuckDB's readers working on the cache's memory.
// Values outside the selection are unspecified.
class ColumnDecoder {
 public:
  // `pages` has a chunk for each of the column's leaves. `footer` must outlive the decoder.
  ColumnDecoder(duckdb::ClientContext& context, catalog::FileId file, const Footer& footer, uint32_t row_group,
                const FileColumn& column, std::vector<cache::Chunk> pages);

  // Forwards only.
  void SkipTo(uint64_t row);
  void Read(const Selection& selection, duckdb::Vector& out);
  // Narrows `selection`. A decoder that ever leads must always lead, with the same filter: it may then test each
  // dictionary entry once instead of each row.
  void Filter(const duckdb::TableFilter& filter, duckdb::TableFilterState& state, bool leads, Selection& selection,
              duckdb::Vector& out);

 private:
  duckdb::unique_ptr<duckdb::ColumnReader> NewReader(duckdb::ParquetReader& host, duckdb::ParquetColumnSchema& schema,
                                                     catalog::FileId file, size_t& next_leaf);

  duckdb::ClientContext& context_;
  duckdb::ParquetColumnSchema schema_;
  const std::vector<cache::Chunk> held_;
  uint64_t next_row_ = 0;
  duckdb::vector<duckdb_parquet::ColumnChunk> chunks_;
  std::shared_ptr<duckdb::ThriftFileTransport> transport_;
  duckdb_apache::thrift::protocol::TCompactProtocolT<duckdb::ThriftFileTransport> protocol_;
  duckdb::unique_ptr<duckdb::ColumnReader> reader_;
  std::array<uint8_t, STANDARD_VECTOR_SIZE> definitions_{};
  std::array<uint8_t, STANDARD_VECTOR_SIZE> repetitions_{};
};

}  // namespace varve::scan
