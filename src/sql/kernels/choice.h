#pragma once

#include <duckdb/main/client_context.hpp>
#include <duckdb/planner/logical_operator.hpp>

#include <optional>
#include <string>

#include "sql/kernels/pipeline.h"
#include "sql/short_cuts.h"

// Which path a fragment takes.
namespace varve::sql::kernels {

inline constexpr const char* kSetting = "fused_kernels";

// By the session's setting.
bool IsAllowed(duckdb::ClientContext& context);
// For one fragment, which takes the general path if the kernels would use a short cut that is forbidden.
bool IsAllowed(duckdb::ClientContext& context, duckdb::LogicalOperator& root);
std::vector<ShortCut> ShortCutsIn(const Pipeline& pipeline);

struct Choice {
  std::optional<Pipeline> pipeline;  // Empty if the general path runs everything.
  size_t depth = 0;                  // How many steps above the pipeline, down the left side, that path runs.
  std::string reason;                // Why it runs any.
};

// The leftmost leaf of `root` is the driving scan.
Choice ChoosePath(duckdb::LogicalOperator& root);
// For a fragment that reads partitions: the lowest aggregate or DISTINCT on its leftmost path.
Choice ChooseGrouping(duckdb::LogicalOperator& root);

// For EXPLAIN: the path that workers will choose for `root`, and why not the fused one.
std::string DescribePath(bool allowed, duckdb::LogicalOperator& root);

}  // namespace varve::sql::kernels
