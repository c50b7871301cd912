#pragma once

#include <memory>
#include <vector>

#include "exec/kernels/terms/terms.h"

namespace varve::exec::kernels {

// Numbers the values of a joined table's column, and finds a row's number in one step from the integer by which it
// enters the chain of joins to that table. The array for that is kept until one of the tables changes. Only for rows
// that have passed all of the pipeline's steps.
class LookedUpNumbers {
 public:
  static constexpr int64_t kNumberOfNull = 0;

  struct Arrays;

  // Null unless each key of the chain finds at most one row, the first keys lie close together, and there is room.
  static std::unique_ptr<LookedUpNumbers> For(Terms& terms, sql::kernels::Slot slot);

  LookedUpNumbers(Term& key, std::shared_ptr<const Arrays> arrays) : key_(key), arrays_(std::move(arrays)) {}

  Integers Get(const Batch& batch);
  // For each number, a row of the table that has its value.
  Integers RowsOf(const Integers& numbers, size_t count, IntegerRoom& room) const;

 private:
  Term& key_;
  const std::shared_ptr<const Arrays> arrays_;
  Buffer places_, numbers_;
};

}  // namespace varve::exec::kernels
