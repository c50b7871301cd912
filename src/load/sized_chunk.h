#pragma once

#include <duckdb.hpp>

#include <cstdint>

#include "load/vector_leaves.h"

namespace varve::load {

// Measured by the thread that has the rows in its cache, and not by the one that all rows pass through.
struct SizedChunk {
  explicit SizedChunk(duckdb::unique_ptr<duckdb::DataChunk> chunk) : rows(std::move(chunk)) {
    for (duckdb::Vector& column : rows->data) bytes += DecodedBytes(column, rows->size());
  }

  duckdb::unique_ptr<duckdb::DataChunk> rows;
  uint64_t bytes = 0;
};

}  // namespace varve::load
