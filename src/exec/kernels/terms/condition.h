#pragma once

#include <memory>

#include "exec/kernels/terms/code_trial.h"

namespace varve::exec::kernels {

// The condition of a CASE. One about a date, as in this year against the last, is mostly the same for a whole row
// group, which its few codes show without a look at its rows.
class Condition {
 public:
  Condition(Terms& terms, const duckdb::Expression& expression);

  // Whether it is true, if that is known to be alike for all rows of the current unit.
  std::optional<bool> OfWholeUnit();
  const int64_t* Truth(const Batch& batch) { return term_.Truth(batch); }

 private:
  const Scan& scan_;
  Term& term_;
  std::unique_ptr<CodeTrial> trial_;  // If one scanned column decides it.
  uint32_t column_ = 0;
  uint64_t unit_ = 0;
  std::optional<bool> of_unit_;
};

}  // namespace varve::exec::kernels
