#pragma once

#include <duckdb/planner/expression.hpp>

#include <optional>
#include <string>
#include <vector>

#include "columns/column.h"
#include "exec/kernels/joins/row_mask.h"

namespace varve::exec::kernels {

// Without a collation.
bool IsPlainText(const duckdb::LogicalType& type);

// A filter that compares one column of text with constants. A dictionary is sorted, so its entries need not be tried.
class TextSearch {
 public:
  // Empty unless it is a comparison, a prefix, an IN list or an OR of those. No NULL passes any of them.
  static std::optional<TextSearch> For(const duckdb::Expression& filter);

  // Makes `bits` those of the entries that pass.
  void Mark(const columns::Strings& dictionary, std::vector<uint64_t>& bits) const;
  size_t ranges() const { return ranges_.size(); }
  // For a column of plain text.
  void Keep(const columns::Column& column, RowMask& mask) const;

 private:
  // The texts from `from` up to `until`, or without end.
  struct Range {
    std::string from;
    std::optional<std::string> until;
  };

  bool Add(const duckdb::Expression& filter);
  bool AddComparison(duckdb::ExpressionType comparison, const duckdb::Expression& column,
                     const duckdb::Expression& constant);
  bool AddPrefix(const duckdb::Expression& column, const duckdb::Expression& constant);

  std::vector<Range> ranges_;
};

}  // namespace varve::exec::kernels
