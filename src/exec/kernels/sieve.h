#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "exec/kernels/terms.h"
#include "exec/kernels/text_search.h"

namespace varve::exec::kernels {

// Lists the positions of the rows that pass a filter or a match, and counts them.
size_t ListPassing(Terms& terms, const sql::kernels::Step& step, const Batch& batch, int64_t* positions);

// Applies a filter or a match that looks at one column of the scanned relation, without decoding that column. The
// codes that pass follow from a range or a join's keys, or else from trying each code once.
class Sieve {
 public:
  // Null if the step is of no such kind.
  static std::unique_ptr<Sieve> For(const Scan& scan, const sql::kernels::Step& step);

  Sieve(const Scan& scan, const sql::kernels::Step& step, uint32_t column);

  // `rows` counts the mask's bits, before and after. False if the step must still run on rows.
  bool Apply(RowMask& mask, size_t& rows);

  const sql::kernels::Step& step() const { return step_; }
  uint32_t column() const { return column_; }
  double passing_share() const { return passing_share_; }
  // What removing a row has cost so far. The lowest goes first.
  double rank() const { return cost_ / (1.001 - passing_share_); }

 private:
  void FindValues();
  // For a range of a joined table's keys that count up. Says whether the step was one.
  bool KeepCountingKeys(RowMask& mask) const;
  // For a match that must run on rows: removes those without a key. Always false.
  bool KeepKeyed(const columns::Column& column, RowMask& mask, size_t& rows) const;
  // Speeds up a test that was made from `values_`.
  void AddFlags(const columns::Column& column, size_t rows, simd::CodeTest& test);
  // The entries of a dictionary that have a partner, if their rows in the joined table are known.
  std::optional<CodeChoice> ChooseEntries(const columns::Column& column, size_t rows);
  std::optional<CodeChoice> Tabulate(const columns::Column& column, size_t rows);
  void TryEachCode(const columns::Column& column);

  const Scan& scan_;
  const sql::kernels::Step& step_;
  const uint32_t column_;
  double cost_ = 0;
  double passing_share_ = 0;

  // What passes, if that is known in advance. For an anti join, what does not.
  const IntegerBits* values_ = nullptr;
  IntegerBits own_values_;
  std::vector<uint64_t> own_bits_;
  std::optional<TextSearch> search_;
  bool null_passes_ = false;
  bool inverts_ = false;
  RowMask matching_;
  std::vector<uint8_t> flags_;  // For the values from `first_flag_` to `last_flag_`.
  int64_t first_flag_ = 0;
  int64_t last_flag_ = 0;
  std::vector<uint8_t> entry_flags_;
  std::vector<uint64_t> code_bits_;

  // A made-up unit that has each code of the column once, and then a NULL if the column has one.
  columns::Column domain_;
  std::vector<uint32_t> domain_codes_;
  std::vector<uint64_t> domain_validity_;
  Scan domain_scan_;
  Terms domain_terms_{domain_scan_, false};
  Batch domain_batch_;
  Buffer positions_;
  std::vector<uint64_t> tried_bits_;
  IntegerBits codes_;
  bool null_code_passes_ = false;
  bool fails_ = false;  // Some value raised an error, which perhaps no selected row has.
};

}  // namespace varve::exec::kernels
