#pragma once

#include <duckdb.hpp>

#include <cstdint>
#include <vector>

#include "load/support/vector_leaves.h"

namespace varve::load {

using Chunks = std::vector<duckdb::unique_ptr<duckdb::DataChunk>>;

// A copy no larger than it need be: a small row group that kept whole chunks would hold far more than it counts.
inline duckdb::unique_ptr<duckdb::DataChunk> CopyRows(const duckdb::DataChunk& chunk, duckdb::idx_t begin,
                                                      duckdb::idx_t end) {
  auto copy = duckdb::make_uniq<duckdb::DataChunk>();
  copy->Initialize(duckdb::Allocator::DefaultAllocator(), chunk.GetTypes(), end - begin);
  for (size_t i = 0; i < chunk.ColumnCount(); ++i) {
    duckdb::VectorOperations::Copy(chunk.data[i], copy->data[i], end, begin, 0);
  }
  copy->SetCardinality(end - begin);
  return copy;
}

// What the rows of a chunk take once they are copied. The chunk must outlive this.
class RowBytes {
 public:
  explicit RowBytes(duckdb::DataChunk& chunk) : columns_(chunk.ColumnCount()) {
    for (size_t i = 0; i < columns_.size(); ++i) {
      duckdb::Vector::RecursiveToUnifiedFormat(chunk.data[i], chunk.size(), columns_[i]);
    }
  }

  uint64_t Of(duckdb::idx_t begin, duckdb::idx_t end) const {
    uint64_t bytes = 0;
    for (const auto& column : columns_) bytes += DecodedBytes(column, begin, end);
    return bytes;
  }

  // How many rows from `begin` on, up to `most`, take at most `bytes`; but one at least.
  duckdb::idx_t Fitting(duckdb::idx_t begin, duckdb::idx_t most, uint64_t bytes) const {
    while (most > 1 && Of(begin, begin + most) > bytes) most /= 2;
    return most;
  }

 private:
  std::vector<duckdb::RecursiveUnifiedVectorFormat> columns_;
};

// Measured by the thread that has the rows in its cache, and not by the one that all rows pass through.
struct SizedChunk {
  explicit SizedChunk(duckdb::unique_ptr<duckdb::DataChunk> chunk)
      : rows(std::move(chunk)), bytes(RowBytes(*rows).Of(0, rows->size())) {}

  duckdb::unique_ptr<duckdb::DataChunk> rows;
  uint64_t bytes = 0;
};

}  // namespace varve::load
