#pragma once

#include <duckdb/planner/logical_operator.hpp>
#include <duckdb/storage/statistics/base_statistics.hpp>

// DuckDB's optimiser notes on an operator what it has proved of its values, such as that they are never NULL, and the
// executor trusts that. A later rewrite must not inherit it for other values.
namespace varve::sql {

// One for each group of an aggregate, or two for each condition of a join. There may be none, and any may be null.
using KeyStatistics = duckdb::vector<duckdb::unique_ptr<duckdb::BaseStatistics>>;

// Null unless `op` is an aggregate or a join by comparisons.
KeyStatistics* KeyStatisticsOf(duckdb::LogicalOperator& op);

// A plan leaves the optimiser through this. Only the statistics of keys stay, since the estimates need them. So a
// rewrite may give an aggregate's calls any arguments.
void KeepOnlyKeyStatistics(duckdb::LogicalOperator& plan);

// A rewrite must call this if it gives `op` other groups or conditions, or rows that it did not get before.
KeyStatistics TakeKeyStatistics(duckdb::LogicalOperator& op);

}  // namespace varve::sql
