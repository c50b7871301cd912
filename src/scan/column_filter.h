#pragma once

#include <duckdb.hpp>
#include <duckdb/planner/table_filter.hpp>
#include <duckdb/planner/table_filter_state.hpp>

#include <optional>
#include <vector>

#include "columns/code_filter.h"

namespace varve::scan {

// A request's filter on one column, applied to the scan-ready form of one unit after another. Comparisons of integers
// become sets of codes, and DuckDB judges each entry of a dictionary once; these two ways apply optional filters too.
// For the rest, DuckDB judges the decoded rows.
class ColumnFilter {
 public:
  // `context` and `filter` must outlive it.
  ColumnFilter(duckdb::ClientContext& context, const duckdb::TableFilter& filter, duckdb::LogicalType type);

  // `column` must outlive the calls that follow.
  void Start(const columns::Column& column);
  // The start of the first zone, from the one at `row`, in which a row may pass.
  uint32_t SkipZones(uint32_t row) const { return codes_ ? codes_->SkipZones(row) : row; }
  // The cheap step, over `count` rows from `first`.
  void Narrow(uint32_t first, uint32_t count, columns::RowBits& bits);
  bool needs_refining() const { return row_test_ != nullptr || (codes_ && codes_->needs_refining()); }
  // The other step, for the rows that are left. `out` may be `rows.offsets`.
  uint32_t Refine(columns::Rows rows, uint32_t* out);

 private:
  // Filters for DuckDB to evaluate, all of which must pass.
  class Test {
   public:
    void Add(duckdb::unique_ptr<duckdb::TableFilter> filter);
    bool empty() const { return parts_.empty(); }
    // Narrows `passing`, which starts unset, and gives its size.
    duckdb::idx_t Apply(duckdb::ClientContext& context, duckdb::Vector& values, duckdb::idx_t count,
                        duckdb::SelectionVector& passing);

   private:
    std::vector<std::pair<duckdb::unique_ptr<duckdb::TableFilter>, duckdb::unique_ptr<duckdb::TableFilterState>>>
        parts_;
  };

  void AddConjunct(const duckdb::TableFilter& filter);
  void FindIntegerCodes();
  void FindDictionaryCodes();

  duckdb::ClientContext& context_;
  const duckdb::LogicalType type_;
  columns::IntegerSet integers_ = columns::AllIntegers();
  std::vector<const duckdb::TableFilter*> changing_;  // On integers, and tightened as the query runs.
  Test beyond_integers_;
  Test required_;
  Test with_optional_;

  const columns::Column* column_ = nullptr;
  std::optional<columns::CodeFilter> codes_;
  Test* row_test_ = nullptr;
  duckdb::DataChunk decoded_;
};

}  // namespace varve::scan
