#pragma once

#include <duckdb.hpp>

#include <cstdint>
#include <mutex>

namespace varve::load {

// What DuckDB allocates for a chunk of so many text columns, however few its rows.
inline uint64_t ChunkBytes(size_t columns) { return columns * STANDARD_VECTOR_SIZE * sizeof(duckdb::string_t); }

// What it allocates besides for the elements of fixed-size arrays in a column of this type.
uint64_t ArrayBytes(const duckdb::LogicalType& type);

// Each step of a query allocates a whole chunk, even if its vectors only ever refer to those of the step before. Such
// memory is never touched, but DuckDB counts it, and for a wide file it exceeds a small limit. This raises the limit
// by as much while a load runs.
class VectorAllowance {
 public:
  class Grant {
   public:
    Grant(VectorAllowance& allowance, size_t columns);
    Grant(const Grant&) = delete;
    ~Grant();

   private:
    VectorAllowance& allowance_;
    const int64_t bytes_;
  };

  VectorAllowance(duckdb::DatabaseInstance& database, size_t threads);

 private:
  void Change(int64_t bytes);

  duckdb::BufferManager& buffers_;
  const size_t threads_;
  std::mutex mutex_;
  uint64_t limit_;
};

}  // namespace varve::load
