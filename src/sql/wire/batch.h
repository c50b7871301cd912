#pragma once

#include <duckdb/common/serializer/memory_stream.hpp>
#include <duckdb/common/types/data_chunk.hpp>

#include <string>
#include <string_view>

#include "sql/wire/overflow.h"

// A batch is a sequence of chunks. It holds no types: both ends know them from the plan. No rows make no bytes.
namespace varve::sql {

class BatchWriter {
 public:
  BatchWriter(duckdb::Allocator& allocator, const duckdb::vector<duckdb::LogicalType>& types,
              Overflow* overflow = nullptr, duckdb::idx_t chunk_rows = STANDARD_VECTOR_SIZE);

  void Append(duckdb::DataChunk& chunk);
  // The bytes so far. It ends the current chunk, which may be large if its rows are wide.
  size_t Measure() {
    Flush();
    return overflowed_bytes_ + stream_.GetPosition();
  }
  // What has not gone to the overflow.
  std::string Finish();

 private:
  void Flush();

  duckdb::DataChunk pending_;
  duckdb::MemoryStream stream_;
  Overflow* overflow_;
  size_t overflowed_bytes_ = 0;
};

class BatchReader {
 public:
  // `batch` must outlive the reader, but not the chunks.
  explicit BatchReader(std::string_view batch = {}) : rest_(batch) {}

  // `out` has the batch's types and was reset. False at the end.
  bool Next(duckdb::DataChunk& out);
  bool ended() const { return rest_.empty(); }

 private:
  std::string_view rest_;
};

}  // namespace varve::sql
