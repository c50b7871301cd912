#pragma once

#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_get.hpp>

#include <cstdint>

#include "sql/logical/partitioning.h"

// Guesses at numbers of rows and of distinct values. DuckDB's own are made before anything has run, and take most
// groupings to keep most of their input.
namespace varve::sql {

// Gives every operator its types and DuckDB's estimate of its rows.
void PrepareEstimates(duckdb::ClientContext& context, duckdb::LogicalOperator& plan);

// How many combinations `keys` take over the rows of `input`.
double EstimateGroups(duckdb::ClientContext& context, duckdb::LogicalOperator& input, const Keys& keys);
double EstimateGroups(duckdb::ClientContext& context, duckdb::LogicalAggregate& aggregate);

// How many values a column has in its whole table, whichever files the scan reads. It is 0 if nothing is known.
uint64_t EstimateValuesInTable(duckdb::LogicalGet& scan, duckdb::ColumnBinding column);

// The share of the rows of `scan` whose `column` is among the values of `key` in `rows`.
double EstimateMatchingShare(duckdb::ClientContext& context, duckdb::LogicalOperator& scan,
                             const duckdb::Expression& column, duckdb::LogicalOperator& rows,
                             const duckdb::Expression& key);

// Passes what is now known about the children's sizes on to `op`. An only child was thought to have `input_rows`.
void ReviseEstimate(duckdb::ClientContext& context, duckdb::LogicalOperator& op, uint64_t input_rows);

// Whether it is likely to hold only some of the keys that its tables have.
bool DropsRows(duckdb::LogicalOperator& plan);

}  // namespace varve::sql
