#pragma once

#include <duckdb/common/types/data_chunk.hpp>

#include <deque>
#include <mutex>
#include <optional>
#include <vector>

#include "embedded/integer_set.h"

namespace varve::sql {

// The rows of some flat chunks in the order of one column, which must suit a key set. It is made when it is first
// asked. A row's number is its chunk's times STANDARD_VECTOR_SIZE, plus its place there. Thread-safe.
class RowIndex {
 public:
  static constexpr size_t kBytesPerRow = sizeof(uint32_t);

  // The chunks must outlive it, unchanged.
  RowIndex(const std::deque<duckdb::DataChunk>& chunks, size_t column) : chunks_(chunks), column_(column) {}

  // The rows that have one of the values, ascending. Empty if testing all rows would cost less.
  std::optional<std::vector<uint32_t>> Find(const embedded::IntegerSet& values) const;

 private:
  template <typename T>
  void Sort() const;

  const std::deque<duckdb::DataChunk>& chunks_;
  const size_t column_;
  mutable std::mutex mutex_;
  mutable std::optional<std::vector<uint32_t>> rows_;  // Without those that are NULL.
};

}  // namespace varve::sql
