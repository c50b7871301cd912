#pragma once

#include <duckdb/parser/sql_statement.hpp>

#include <cstddef>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "sql/statement.h"

namespace varve::sql {

// Binding consumes a statement, so it is given copies of these.
struct ParsedQuery {
  // A PIVOT without an IN list takes its columns from the data: `values` must run first, to define the ENUM
  // `type_name`.
  struct PivotColumns {
    std::string type_name;
    duckdb::unique_ptr<duckdb::SQLStatement> values;
  };

  // What a query that seems to read only the catalogs means instead, if a user's table has one of those names.
  struct OverOwnTables {
    std::vector<std::string> names;
    Query query;
  };

  std::string text;
  Dialect dialect = Dialect::kDuckDb;
  duckdb::unique_ptr<duckdb::SQLStatement> statement;  // A SELECT, or a write whose rows or changes are wanted.
  std::vector<PivotColumns> pivots;
  std::vector<std::string> column_names;  // These replace the first columns' own.
  bool makes_table = false;               // It is the query of a CREATE TABLE.
  size_t parameter_count = 0;
  std::set<size_t> version_parameters;  // From 0: those in AT or table_changes, on which the columns depend.
  std::map<size_t, duckdb::LogicalType> cast_parameters;  // Those whose first use is a cast.
  bool asks_catalogs = false;                             // A SELECT of pg_catalog and information_schema alone.
  OverOwnTables over_own_tables;
};

}  // namespace varve::sql
