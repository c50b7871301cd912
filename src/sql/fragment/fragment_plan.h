#pragma once

#include <duckdb/main/client_context.hpp>

#include <functional>
#include <string>
#include <vector>

#include "sql/logical/plan_tree.h"
#include "sql/wire/fragment_plan.pb.h"

// A fragment's operators on their way from the coordinator to a worker.
namespace varve::sql {

std::string PlanFormat();

// The caller adds what concerns the leaves that read earlier results, and the output.
pb::FragmentPlan EncodePlan(duckdb::ClientContext& context, duckdb::LogicalOperator& root);

// Throws if the bytes are damaged or come from another version.
pb::FragmentPlan ParsePlan(const std::string& bytes);

// Makes the leaf, usually a LogicalStandIn, that takes the place of `placeholder`.
using ShuffleLeafMaker = std::function<OperatorPtr(duckdb::LogicalOperator& placeholder, const pb::ShuffleRead&)>;

// The filters that DuckDB's joins make as they run.
enum class JoinFilters : uint8_t {
  kPlanned,
  kNone,  // A key filter stays the semi join as which it came, and is then exact.
};

// Gives `context`, which must be in a transaction, the query's settings and time, and returns operators that are ready
// for physical planning. Unless partitions drive them, their leftmost leaf is the driving scan.
OperatorPtr DecodePlan(duckdb::ClientContext& context, const pb::FragmentPlan& plan,
                       const ShuffleLeafMaker& make_shuffle_leaf = {},
                       JoinFilters join_filters = JoinFilters::kPlanned);

}  // namespace varve::sql
