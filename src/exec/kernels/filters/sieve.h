#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "exec/kernels/terms/code_trial.h"
#include "exec/kernels/terms/granule.h"
#include "exec/kernels/terms/text_search.h"

namespace varve::exec::kernels {

// Lists the positions of the rows that pass a filter or a match, and counts them.
size_t ListPassing(Terms& terms, const sql::kernels::Step& step, const Batch& batch, int64_t* positions);

// Applies a filter or a match that looks at one column of the scanned relation, without decoding that column. The
// codes that pass follow from a range or a join's keys, or else from trying each code once. An OR of such filters is
// the union of their sieves.
class Sieve {
 public:
  // Null if the step is of no such kind.
  static std::unique_ptr<Sieve> For(const Scan& scan, const sql::kernels::Step& step);

  Sieve(const Scan& scan, const sql::kernels::Step& step, std::optional<uint32_t> column);

  // `rows` counts the mask's bits, before and after. False if the step must still run on rows.
  bool Apply(RowMask& mask, size_t& rows);

  const sql::kernels::Step& step() const { return step_; }
  std::optional<uint32_t> column() const { return column_; }
  double passing_share() const { return passing_share_; }
  // What removing a row has cost so far. The lowest goes first.
  double rank() const { return cost_ / (1.001 - passing_share_); }

 private:
  void FindValues();
  // Finds none unless every part has a sieve.
  void FindAlternatives();
  // Each of these says whether it could.
  bool KeepByColumn(RowMask& mask, size_t rows);
  bool KeepGranules(const columns::Column& column, RowMask& mask, size_t rows);
  bool KeepFewKeys(const columns::Column& column, RowMask& mask);
  bool KeepByPartners(RowMask& mask, size_t rows);
  bool KeepAlternatives(RowMask& mask);
  void Keep(const columns::Column& column, const CodeChoice& choice, RowMask& mask);
  // For a range of a joined table's keys that count up. Says whether the step was one.
  bool KeepCountingKeys(RowMask& mask) const;
  // For a column of UUIDs or the like without codes, and an equality.
  bool KeepWideValue(const columns::Column& column, RowMask& mask);
  // These two are for a match that must still run on rows. They remove those without a key, and most of those whose
  // UUID or text has no partner.
  void KeepKeyed(RowMask& mask) const;
  void KeepByPrints(RowMask& mask, size_t rows);
  // For a key filter whose side has nothing but prints. The step is then done with.
  bool KeepByPrintsAlone(RowMask& mask);
  // These two speed up a test that was made from `values_`. The first says whether it could.
  bool KeepScreened(const columns::Column& column, size_t rows, const simd::CodeTest& test, RowMask& mask);
  void AddFlags(const columns::Column& column, size_t rows, simd::CodeTest& test);
  // The entries of a dictionary that have a partner, if their rows in the joined table are known.
  std::optional<CodeChoice> ChooseEntries(const columns::Column& column, size_t rows);
  std::optional<CodeChoice> Tabulate(const columns::Column& column, size_t rows);

  const Scan& scan_;
  const sql::kernels::Step& step_;
  const std::optional<uint32_t> column_;
  double cost_ = 0;
  double passing_share_ = 0;
  bool prints_pay_ = true;

  // What passes, if that is known in advance. For an anti join, what does not.
  const IntegerBits* values_ = nullptr;
  IntegerBits own_values_;
  std::vector<uint64_t> own_bits_;
  std::optional<TextSearch> search_;
  Granule granule_;
  std::optional<simd::RealRange> reals_;
  std::optional<IntegerBits> partners_;  // The rows of the joined table.
  std::optional<std::vector<int64_t>> few_keys_;
  std::deque<sql::kernels::Step> parts_;
  std::vector<std::vector<std::unique_ptr<Sieve>>> alternatives_;
  bool null_passes_ = false;
  bool inverts_ = false;
  RowMask matching_, undecided_;
  std::optional<std::unique_ptr<simd::Screen>> screen_;  // It is null if `values_` are too many for one.
  std::vector<uint8_t> flags_;                           // For the values from `first_flag_` to `last_flag_`.
  int64_t first_flag_ = 0;
  int64_t last_flag_ = 0;
  std::vector<uint8_t> entry_flags_;
  std::vector<uint64_t> code_bits_;

  std::unique_ptr<CodeTrial> trial_;
  bool may_cost_too_much_ = false;  // For some value, which perhaps no selected row has.
};

}  // namespace varve::exec::kernels
