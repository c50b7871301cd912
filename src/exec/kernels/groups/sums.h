#pragma once

#include <span>
#include <vector>

#include "exec/kernels/terms/term.h"

namespace varve::exec::kernels {

// Counts and sums by group, in 64 bits. A sum takes a batch only if the values' bounds prove that it cannot overflow.
class Sums {
 public:
  // Gives the number of a total over the rows where `filter` is true and `value` is not NULL. Either may be null.
  size_t Declare(Term* value, Term* filter, bool needs_sum);

  // It will have about so many groups.
  void Reserve(size_t groups) { cells_.reserve((groups + groups / 8) * stride_); }
  void Grow(size_t groups);
  // There are `all_groups` by now.
  void Add(const Batch& batch, const simd::Groups& groups, size_t all_groups);
  // As for an Accumulator. It has grown to hold the groups.
  bool CanAbsorb(const Sums& other) const;
  void Absorb(const Sums& other, std::span<const int64_t> groups);
  // If not, the last batch is in neither the count nor the sum.
  bool TookBatch(size_t total) const { return totals_[total].took_batch; }
  // Flags for the rows of the last batch that it left out. Null if there were none.
  const int64_t* SkippedRows(size_t total) const { return totals_[total].skipped_rows; }

  std::vector<int64_t> GroupsWithRows() const;
  void CountsOf(size_t total, const int64_t* groups, size_t count, int64_t* out) const;
  void SumsOf(size_t total, const int64_t* groups, size_t count, int64_t* out) const;
  size_t bytes() const { return cells_.capacity() * sizeof(int64_t); }
  // A fresh run would be faster than going on.
  bool is_nearly_full() const;

 private:
  struct Total {
    Term* value = nullptr;
    Term* filter = nullptr;
    size_t cell = 0;          // 0 if it needs no sum.
    size_t skipped_cell = 0;  // Counts the rows that it leaves out. 0 until there is one.
    uint64_t magnitude = 0;   // No group's sum is further from 0.
    bool took_batch = true;
    const int64_t* skipped_rows = nullptr;
    Buffer flags, values;
  };

  // Gives what to add to the total's cell, if anything.
  const int64_t* Prepare(Total& total, const Batch& batch);
  // Gives each group a further cell, whose place it returns.
  size_t AddCell();

  std::vector<Total> totals_;
  // For each group, its rows and then the totals' cells, which one miss of the cache brings together.
  std::vector<int64_t> cells_;
  size_t stride_ = 1;
  std::vector<simd::Addend> addends_;
};

}  // namespace varve::exec::kernels
