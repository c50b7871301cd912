#pragma once

#include <bit>

#include "exec/kernels/terms/column_memo.h"

namespace varve::exec::kernels {

// Drops most rows whose group has already had their value, for an aggregate that ignores repeats.
class FirstRows {
 public:
  // Gets the values and the groups of the rows that are left.
  using Consume = absl::FunctionRef<void(duckdb::Vector& values, const int64_t* groups, size_t count)>;

  FirstRows(Terms& terms, const duckdb::Expression& value)
      : value_(value), column_(terms, value, kEntriesPerRow), terms_(terms.scan(), false) {}

  // False, having done nothing, unless the values have few codes.
  bool Filter(const Batch& batch, const simd::Groups& groups, Consume consume) {
    const std::optional<Codes> codes = column_.CodesOf(batch);
    if (!codes || codes->integers.min != 0) return false;
    const int bits = std::bit_width(static_cast<uint64_t>(codes->integers.max) + 1);
    const int64_t null_code = (int64_t{1} << bits) - 1;
    const int64_t last = ((groups.bounds.max + 1) << bits) - 1;
    if (last > kMaxPairs || !seen_.Accepts(0, last, batch.size)) return false;
    const int64_t* values = codes->integers.values;
    if (codes->integers.nulls != nullptr) {
      simd::Choose(codes->integers.nulls, scratch_.Fill(null_code, batch.size), values, batch.size, scratch_.get());
      values = scratch_.get();
    }
    simd::Scale(groups.ids, int64_t{1} << bits, 0, batch.size, pairs_.get());
    simd::Apply(simd::Operation::kOr, pairs_.get(), values, batch.size, pairs_.get());
    const Codes pairs{{pairs_.get(), nullptr, 0, last}, codes->epoch * 64 + bits};
    seen_.Get(pairs, batch.size, [&](const int64_t* positions, size_t count, int64_t* results) {
      first_.Take(batch, positions, count);
      simd::LookUp(groups.ids, kBatchRows, positions, count, scratch_.get());
      consume(terms_.Get(value_).AsVector(first_), scratch_.get(), count);
      std::fill_n(results, count, 0);
    });
    return true;
  }

 private:
  static constexpr uint64_t kEntriesPerRow = 1;
  // They are cleared for each unit, and a unit's rows should repeat them.
  static constexpr int64_t kMaxPairs = 1 << 16;

  const duckdb::Expression& value_;
  ColumnMemo column_;
  Memo seen_{kEntriesPerRow};
  Terms terms_;
  Batch first_;
  Buffer pairs_, scratch_;
};

}  // namespace varve::exec::kernels
