#pragma once

#include <cmath>
#include <cstdint>
#include <map>
#include <span>
#include <vector>

namespace varve::coordinator {

// Rows that were drawn at random from a larger lot, each with the same chance. A *key* of the sample has the number of
// each row's class. It tells how many cells any keys would make in the lot, also if they depend on each other, as a
// city and its currency do. journal/choice-by-price.md has its errors. For one thread.
class RowSample {
 public:
  using Key = size_t;

  RowSample(size_t rows, double chance) : rows_(rows), chance_(chance) {}

  size_t rows() const { return rows_; }
  double rows_of_lot() const { return static_cast<double>(rows_ + 1) / chance_; }

  // `codes` has a value for each row, and equal values are one class.
  Key Add(std::span<const int64_t> codes);
  // The value of each of the key's classes.
  std::span<const int64_t> CodesOf(Key key) const { return keys_[key].codes; }
  // Adds a key that unites classes of `fine`. `codes` has a value for each of those.
  Key AddCoarser(Key fine, std::span<const int64_t> codes);
  // The lot is known to have at most so many of the key's classes. Where most of them occur once in the sample, as a
  // large shop's products do, the sample alone would suggest several times as many.
  void Limit(Key key, double classes);

  // The combinations of classes that the lot has. The keys must ascend.
  double Cells(const std::vector<Key>& keys);
  // The same from single keys and pairs alone, which is quick and often too high.
  double GuessCells(std::vector<Key> keys);
  // Whether no two rows of the sample agree in `key` and differ in `other`.
  bool Determines(Key key, Key other) const;
  // Of the rows that have an earlier one of their class in `key`, the share that agrees with the latest of those in
  // `other`. It is 1 if there is none.
  double ShareAgreeing(Key key, Key other) const;

 private:
  struct Classes {
    std::vector<uint32_t> of_rows;
    std::vector<int64_t> codes;
    double most = HUGE_VAL;
    std::vector<double> cells_with;  // Each other key or itself, or 0 while that is not known.
  };

  static Classes Numbered(std::span<const int64_t> codes);
  double CellsOfPair(Key one, Key other);

  size_t rows_;
  double chance_;
  std::vector<Classes> keys_;
  std::map<std::vector<Key>, double> cells_;
};

}  // namespace varve::coordinator
