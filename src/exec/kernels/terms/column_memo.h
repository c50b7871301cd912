#pragma once

#include <optional>
#include <string>

#include "exec/kernels/batches/memo.h"
#include "exec/kernels/terms/terms.h"

namespace varve::exec::kernels {

// The floor of a floating-point number or the like, if `expression` depends on nothing else, as a histogram's bins do.
const duckdb::Expression* RoundedNumberIn(const duckdb::Expression& expression);

// Counts the changes in what a column's codes mean. Most row groups have the same small dictionary as the last.
class Meanings {
 public:
  // Not 0.
  uint64_t Of(const columns::Column& column, uint64_t unit);

 private:
  uint64_t unit_ = 0;
  uint64_t changes_ = 0;
  std::string last_, next_;
};

// Computes something once for each combination of what decides an expression: its columns' values, or as little as
// their day or their first characters, a rounded number, or the branch that a CASE takes.
class ColumnMemo {
 public:
  // Gives the results for the rows of a batch, using terms that it is given.
  using Compute = absl::FunctionRef<void(Terms&, const Batch&, int64_t* results)>;

  ColumnMemo(Terms& terms, const duckdb::Expression& expression, uint64_t entries_per_row);
  ~ColumnMemo();

  // Null if there are too many combinations.
  const int64_t* Get(const Batch& batch, Compute compute);

  // What it remembers by; empty where Get gives null.
  std::optional<Codes> CodesOf(const Batch& batch);

 private:
  class Cause;

  std::optional<Codes> Combine(const Batch& batch);

  std::vector<std::unique_ptr<Cause>> causes_;
  Memo memo_;
  std::vector<int64_t> layout_, next_layout_;  // Of the combined codes.
  uint64_t layouts_ = 0;
  uint64_t crowded_unit_ = 0;
  Buffer combined_, scratch_;
  // Its own terms, since a miss must not overwrite results for the whole batch.
  Terms misses_;
  Batch missed_;
};

}  // namespace varve::exec::kernels
