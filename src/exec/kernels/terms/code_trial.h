#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "exec/kernels/terms/column_memo.h"

namespace varve::exec::kernels {

// Finds the codes of a scanned column that pass a test, by trying each once. Nothing else may decide the test.
class CodeTrial {
 public:
  // Lists the positions of the rows that pass, and counts them.
  using Test = std::function<size_t(Terms&, const Batch&, int64_t* positions)>;

  CodeTrial(const Scan& scan, Test test);

  // Empty unless so many `rows` repay it. Valid until the next call.
  std::optional<CodeChoice> Passing(const columns::Column& column, size_t rows);

 private:
  void TryEachCode(const columns::Column& column);

  const Scan& scan_;
  const Test test_;
  // A made-up unit that has each code of the column once, and then a NULL if the column has one.
  columns::Column domain_;
  Meanings meanings_;
  uint64_t domain_meaning_ = 0;
  std::vector<uint32_t> domain_codes_;
  std::vector<uint64_t> domain_validity_;
  Scan domain_scan_;
  Terms domain_terms_{domain_scan_, false};
  Batch domain_batch_;
  Buffer positions_;
  std::vector<uint64_t> tried_bits_;
  IntegerBits codes_;
  bool null_code_passes_ = false;
  bool fails_ = false;  // Some value, which perhaps no selected row has, raised an error.
};

}  // namespace varve::exec::kernels
