#pragma once

#include <optional>

#include "exec/kernels/groups/key_table.h"
#include "exec/kernels/groups/looked_up_numbers.h"
#include "exec/kernels/terms/column_memo.h"
#include "exec/kernels/terms/vocabulary.h"

namespace varve::exec::kernels {

// Stands one integer for each value of an expression, the same for a whole run: the value itself, its code, number or
// first row in a joined table, its number in a vocabulary, or else a number that it gets when it first comes. Values
// are equal if their bytes are.
class GroupKey {
 public:
  enum class Wanted : uint8_t {
    kCheapest,
    kValues,        // Of a narrow integer, unless it has a vocabulary.
    kSmallNumbers,  // From 0 up.
  };

  GroupKey(Terms& terms, const duckdb::Expression& expression, const Numberings* numberings = nullptr,
           Wanted wanted = Wanted::kCheapest);

  // Null unless `expression` is a plain text of a joined table that is kept.
  static std::shared_ptr<const EqualRows> EqualRowsOf(const Scan& scan, const duckdb::Expression& expression);
  // Before the first batch: rows stand for the texts.
  void UseRows(std::shared_ptr<const EqualRows> equal_rows);

  Integers Get(const Batch& batch);
  // After UseRows: the row of the joined table that each key stands for.
  Integers RowsOf(const Integers& keys, size_t count) {
    return looked_up_ ? looked_up_->RowsOf(keys, count, rows_) : keys;
  }
  // `out` is fresh. Strings point into this object or a joined table.
  void Decode(const Integers& keys, size_t count, duckdb::Vector& out);

  // `other` is for the same expression in another run. If it has its own numbers, this gives each one's number here.
  bool CanAbsorb(const GroupKey& other) const {
    return vocabulary_ == other.vocabulary_ && !equal_rows_ == !other.equal_rows_ && !looked_up_ == !other.looked_up_;
  }
  std::vector<int64_t> Absorb(GroupKey& other);

  bool is_value() const { return !looked_up_ && dictionary_ == nullptr && !equal_rows_ && !vocabulary_ && !by_column_; }
  // Whether the integers count up from 0 as values come, and are never NULL.
  bool is_numbered() const { return by_column_.has_value(); }
  size_t numbers() const { return integers_.size() + texts_.size(); }
  // Then these are their bounds.
  Integers Numbers(const int64_t* items) const;
  // And this gives the numbers of integers that come from elsewhere than a batch.
  Integers NumbersOf(const Integers& values, size_t count);
  // Unless NULLs are flagged, or there was none.
  std::optional<int64_t> number_of_null() const { return number_of_null_; }
  void TradeSizes(SizeNotes& notes);
  size_t bytes() const;

 private:
  void Number(const Keys& keys, size_t count, int64_t* out);
  Integers FirstEqualRows(const Batch& batch);
  void LookUpInVocabulary(const Batch& batch, int64_t* out);

  Terms& terms_;
  const duckdb::Expression& expression_;
  Term& term_;
  std::unique_ptr<LookedUpNumbers> looked_up_;
  const columns::Column* dictionary_ = nullptr;
  std::shared_ptr<const EqualRows> equal_rows_;

  std::shared_ptr<Vocabulary> vocabulary_;
  std::shared_ptr<const ColumnNumbers> column_numbers_;
  uint64_t unit_ = 0;  // That those are of.

  std::optional<ColumnMemo> by_column_;
  KeyTable integers_{1};
  ValueIds texts_;
  size_t expected_numbers_ = 0;
  std::optional<int64_t> number_of_null_;
  IntegerRoom room_, rows_;
  Buffer found_;
};

}  // namespace varve::exec::kernels
