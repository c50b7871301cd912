#pragma once

#include <duckdb/common/types/data_chunk.hpp>

#include <array>
#include <vector>

#include "sql/wire/fragment_plan.pb.h"

namespace varve::exec {

// Makes one row of neighbouring ones that differ only in columns that will be summed, as the lines of a basket do.
// Where rows have no such runs, it seldom looks for them.
class RunFolder {
 public:
  // The last of `types` is the route's, which follows from the columns that are not summed.
  RunFolder(const sql::pb::Folding& folding, const duckdb::vector<duckdb::LogicalType>& types);

  // Gives `chunk`, or its folded rows, which are valid until the next call and as long as `chunk` is.
  duckdb::DataChunk& Fold(duckdb::DataChunk& chunk);

 private:
  size_t FindRuns(duckdb::DataChunk& chunk);

  std::vector<bool> is_summed_;
  int chunks_until_look_ = 0;
  std::array<uint8_t, STANDARD_VECTOR_SIZE> starts_run_{};
  duckdb::SelectionVector starts_{STANDARD_VECTOR_SIZE + 1};
  duckdb::DataChunk folded_;
};

}  // namespace varve::exec
