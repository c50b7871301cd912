#pragma once

#include <duckdb/parser/sql_statement.hpp>

#include <cstddef>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "pgtypes/values.h"
#include "sql/statement.h"
#include "sql/syntax/query_shape.h"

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

  // A COPY ... TO gives each bare numeric its zeros: as text, or in Parquet by further columns as a table has them.
  struct Exported {
    bool is_parquet = false;
    std::vector<std::string> partition_by;  // These are text in any case.
    bool is_binary = false;
  };

  bool is_select() const { return !statement || statement->type == duckdb::StatementType::SELECT_STATEMENT; }
  // Equal for queries that differ only in their comments.
  const std::string& plain_text() const { return shape ? shape->plain_text() : text; }

  std::string text;
  std::optional<QueryShape> shape;  // Only of a SELECT of users' tables that is all in its text.
  Dialect dialect = Dialect::kDuckDb;
  // A SELECT, or a write whose rows or changes are wanted. Null if its shape was known, and so may have a kept plan:
  // TreeOf gives it in any case.
  duckdb::unique_ptr<duckdb::SQLStatement> statement;
  std::vector<PivotColumns> pivots;
  std::vector<std::string> column_names;  // These replace the first columns' own.
  bool makes_table = false;               // It is the query of a CREATE TABLE.
  std::optional<Exported> exported;
  size_t parameter_count = 0;
  std::set<size_t> skipped_parameters;  // From 0: those below parameter_count that the text does not have.
  std::set<size_t> version_parameters;  // From 0: those in AT or table_changes, on which the columns depend.
  std::map<size_t, duckdb::LogicalType> cast_parameters;  // Those whose first use is a cast.
  std::map<size_t, pgtypes::TypeOid> cast_arrays;         // The first array of texts that each is cast to.
  bool asks_catalogs = false;                             // A SELECT of pg_catalog and information_schema alone.
  OverOwnTables over_own_tables;
};

}  // namespace varve::sql
