#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "exec/kernels/batches/batch.h"

namespace varve::exec::kernels {

// Integers that stand for values: equal codes mean equal values, as long as `epoch` stays the same.
struct Codes {
  Integers integers;
  uint64_t epoch = 0;
};

// Remembers a small natural number for each code, in an array. It is filled by the rows that come, so nothing is ever
// computed, and no error raised, for a value that no selected row has.
class Memo {
 public:
  // Gives the results for the rows at `positions`.
  using Compute = absl::FunctionRef<void(const int64_t* positions, size_t count, int64_t* results)>;

  // The array may have this many entries for each row seen so far.
  explicit Memo(uint64_t entries_per_row) : entries_per_row_(entries_per_row) {}

  // Says whether the codes from `min` to `max` are few enough. Counts the rows either way.
  bool Accepts(int64_t min, int64_t max, size_t rows);
  // The codes' bounds were accepted last.
  const int64_t* Get(const Codes& codes, size_t count, Compute compute);

 private:
  uint64_t MaxEntries() const;
  void Cover(const Codes& codes);
  void FillMisses(const int64_t* keys, size_t count, Compute compute);

  const uint64_t entries_per_row_;
  uint64_t rows_seen_ = 0;
  uint64_t epoch_ = 0;
  // Entry 0 is for NULL, which is taken as the code `first_`. Negative entries are unknown.
  std::vector<int32_t> entries_;
  int64_t first_ = 0;
  int64_t last_ = 0;
  Buffer keys_, results_, missed_, positions_, computed_;
};

}  // namespace varve::exec::kernels
