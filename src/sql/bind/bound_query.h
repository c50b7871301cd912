#pragma once

#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/expression/bound_parameter_data.hpp>
#include <duckdb/planner/logical_operator.hpp>

#include <functional>
#include <string>

namespace varve::sql {

using ParameterValues = duckdb::case_insensitive_map_t<duckdb::BoundParameterData>;  // By number, as text.

class Workspace;

// A logical plan, before its scans have files.
struct BoundQuery {
  duckdb::shared_ptr<duckdb::Binder> binder;
  duckdb::unique_ptr<duckdb::LogicalOperator> plan;
  duckdb::vector<std::string> names;
  duckdb::vector<duckdb::LogicalType> types;                  // A bare NULL still has the type "NULL".
  std::function<void(BoundQuery& optimised)> before_pruning;  // May be empty.
  bool is_optimized = false;
  bool has_branch_subquery = false;  // One that rows may pass by, and that was not left out.
  // What the plan rests on beside settings and its tables' definitions and rounded bounds. Any thread may ask them for
  // a later statement, whose BoundTables are in the same slots. They must hold no table or snapshot.
  std::vector<std::function<bool(Workspace&)>> premises;
};

// Binds a copy of a SELECT, or of a statement that writes as the query for its rows or changes. Parameters become
// constants, so that they prune files like any other.
BoundQuery BindQuery(duckdb::ClientContext& connection, const duckdb::SQLStatement& statement,
                     ParameterValues parameters);

// What every plan needs that comes from DuckDB's binder. BindQuery does it.
void FinishBinding(BoundQuery& query, const duckdb::SQLStatement& statement);

// Adds the columns that a table made from the result stores without listing them. They have this name, as no other can.
inline constexpr std::string_view kNameOfPlaces("\0", 1);
void AppendPlacesOfNewTable(BoundQuery& query, bool with_arrays = true);

// Puts what `change` makes of each column, and of its position, in the column's place.
using ColumnChanger =
    std::function<duckdb::unique_ptr<duckdb::Expression>(duckdb::unique_ptr<duckdb::Expression>, size_t)>;
void ChangeResult(BoundQuery& query, const ColumnChanger& change);
void CastResult(BoundQuery& query, const duckdb::vector<duckdb::LogicalType>& types);

}  // namespace varve::sql
