#pragma once

#include <duckdb/execution/aggregate_hashtable.hpp>

#include <optional>

#include "sql/logical/plan_tree.h"

namespace varve::sql {

// Groups rows in memory, on the calling thread.
class GroupTable {
 public:
  // `calls` must outlive it, and have no DISTINCT, FILTER or ORDER BY.
  GroupTable(duckdb::ClientContext& connection, const Expressions& groups, const Expressions& calls);

  // Its columns are the groups, and then each call's arguments.
  void Add(duckdb::DataChunk& rows);
  // Without groups: makes sure of a result, also if there are no rows.
  void AddOnlyGroup();
  size_t size() const { return table_->Count(); }
  // The groups, and then the calls' results. Valid until the next call; null from the end on.
  duckdb::DataChunk* Next();

 private:
  duckdb::Allocator& allocator_;
  const size_t group_count_;
  duckdb::DataChunk keys_;  // Without groups, a constant: the table needs a key.
  duckdb::DataChunk arguments_;
  Types result_types_;
  std::optional<duckdb::GroupedAggregateHashTable> table_;

  std::optional<duckdb::TupleDataScanState> position_;
  duckdb::DataChunk found_keys_;
  duckdb::DataChunk results_;
  duckdb::DataChunk out_;
};

}  // namespace varve::sql
