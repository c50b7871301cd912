#pragma once

#include <duckdb/main/client_context.hpp>
#include <duckdb/planner/logical_operator.hpp>

#include <string>

// The coordinator's view of which path a fragment takes.
namespace varve::sql::fused {

inline constexpr const char* kSetting = "fused_kernels";

// By the session's setting.
bool IsAllowed(duckdb::ClientContext& context);

// For EXPLAIN: the path that workers will choose for `root`, and why not the fused one.
std::string DescribePath(bool allowed, duckdb::LogicalOperator& root);

}  // namespace varve::sql::fused
