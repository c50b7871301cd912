#pragma once

#include <duckdb/common/types.hpp>

#include <memory>
#include <span>

#include "columns/column.h"

namespace varve::exec::kernels {

// A column of a whole table, for reading rows in any order: it has no runs and no zones. Made on several threads.
class WholeColumn : public columns::Column {
 public:
  // The pieces, which are not empty, one after another. Throws 53200 for more than `max_text_bytes` of text.
  static WholeColumn Of(std::span<const Column> pieces, const duckdb::LogicalType& type, bool wants_dictionary,
                        size_t max_text_bytes);
  // The integers from `first` on.
  static WholeColumn Counting(int64_t first, uint32_t rows);
  // Its rows at `sources`. Where that is -1, a value that must not be used.
  WholeColumn Reordered(std::span<const int32_t> sources) const;

  size_t bytes() const;

 private:
  void NewData(size_t bytes_per_row);
  void NewCodes(uint64_t greatest);
  // `text_of(i)` gives each of `count` strings.
  void NewStrings(uint32_t count, const auto& text_of);
  void JoinValidity(std::span<const Column> pieces);
  void JoinOffsets(std::span<const Column> pieces);
  bool JoinDictionaries(std::span<const Column> pieces);
  void JoinStrings(std::span<const Column> pieces);
  void JoinValues(std::span<const Column> pieces, const duckdb::LogicalType& type);
  // `recode(piece)` gives the function from its codes, or its rows if it has none, to the new codes.
  void JoinCodes(std::span<const Column> pieces, const auto& recode);

  size_t max_text_bytes_ = 0;
  std::shared_ptr<char[]> data_;
  std::shared_ptr<uint64_t[]> validity_;
  std::shared_ptr<uint32_t[]> offsets_;
  std::shared_ptr<char[]> text_;
};

}  // namespace varve::exec::kernels
