#pragma once

#include <memory>
#include <string>
#include <vector>

#include "exec/kernels/grouping.h"
#include "exec/kernels/sums.h"

namespace varve::exec::kernels {

// A pipeline's partial aggregate, for one run. Sums, counts, averages and extremes have kernels. Any other aggregate
// updates DuckDB's own states, which are also what all of them send.
class Aggregation {
 public:
  explicit Aggregation(Terms& terms);
  ~Aggregation();

  void Add(const Batch& batch);
  // Hands over the groups, a chunk at a time. Only once.
  void Finish(absl::FunctionRef<void(duckdb::DataChunk&)> consume);

  // Whether the run should end, to keep its output small or its sums narrow.
  bool is_full() const;

 private:
  class States;

  const sql::kernels::Pipeline& pipeline_;
  const size_t full_bytes_;
  duckdb::ArenaAllocator arena_;
  Grouping grouping_;
  Sums sums_;
  std::vector<std::unique_ptr<States>> states_;
};

}  // namespace varve::exec::kernels
