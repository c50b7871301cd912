#pragma once

#include "sql/keys/small_tables.h"
#include "sql/logical/plan_tree.h"

// Tools and wide views join every dimension, and as an outer join. These steps need no constants.
namespace varve::sql {

// That no two rows of a bound table agree in some columns.
struct UniqueKey {
  // By the data of the table that the connection's statement has in the slot.
  bool Holds(duckdb::ClientContext& connection) const;

  uint32_t slot = 0;
  TableColumns columns;
};

// For a bound plan. Drops the left joins that give it no column and repeat no row, and returns what that rests on.
std::vector<UniqueKey> DropUnusedJoins(duckdb::ClientContext& connection, OperatorPtr& plan);

// For an optimised plan. An outer join becomes an inner one if a later join drops its padded rows. DuckDB does that
// only for a filter, and so stops at a snowflake's last table.
void MakeJoinsInner(duckdb::LogicalOperator& plan);

}  // namespace varve::sql
