#pragma once

#include <duckdb/common/types/data_chunk.hpp>

#include <optional>
#include <string_view>
#include <vector>

#include "sql/logical/plan_tree.h"
#include "sql/wire/fragment_plan.pb.h"

namespace varve::sql {

// Turns each row of a partial aggregate whose sets have parts into a row for each part, so that the parts of one large
// set can meet on many workers. The last group becomes the part's number. Other aggregates are NULL but in the first.
class SetCutter {
 public:
  // Nothing if the plan's sets have no parts. `types` are those of its partial aggregate.
  static std::optional<SetCutter> For(const pb::FragmentPlan& plan, const Types& types);

  // `groups` must stay as it is while its rows are taken and used.
  void Start(duckdb::DataChunk& groups);
  // Fills `out`, which is fresh. False if no row was left.
  bool Next(duckdb::DataChunk& out);

 private:
  struct Row {
    uint32_t group = 0;
    uint32_t part = 0;
  };

  size_t part_column_ = 0;
  std::vector<size_t> set_columns_;

  duckdb::DataChunk* groups_ = nullptr;
  std::vector<Row> rows_;
  std::vector<std::string_view> pieces_;  // By row, and then by set.
  size_t given_ = 0;
};

// For DuckDB's operators: puts a SetCutter above the partial aggregate of `root`, if `plan` needs one.
void CutSets(const pb::FragmentPlan& plan, duckdb::LogicalOperator& root);

}  // namespace varve::sql
