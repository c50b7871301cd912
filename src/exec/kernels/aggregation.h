#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "exec/kernels/aggregate_states.h"
#include "exec/kernels/grouping.h"

namespace varve::exec::kernels {

// A pipeline's aggregate over the rows of one run. Each group comes out once, if its keys are equal by their bytes.
class Aggregation {
 public:
  // `input` as for AggregateStates.
  explicit Aggregation(Terms& terms, const duckdb::DataChunk* input = nullptr);

  void Add(const Batch& batch);
  // After the last batch: fills `out`, which is fresh, with the next groups. False if there are none. It leaves out
  // most of those that the pipeline's shortlist rules out.
  bool Next(duckdb::DataChunk& out);

  // Apart from what DuckDB has counted.
  size_t bytes() const;
  // Whether a partial run should end, to keep its output small or its sums narrow.
  bool is_full() const;

 private:
  void Close();

  const Scan& scan_;
  const size_t full_bytes_;
  duckdb::ArenaAllocator arena_;
  Grouping grouping_;
  Sums sums_;
  std::deque<AggregateStates> states_;

  bool closed_ = false;
  std::optional<std::vector<int64_t>> chosen_;  // Otherwise all.
  size_t given_ = 0;
  Buffer groups_;
};

}  // namespace varve::exec::kernels
