#pragma once

#include <duckdb/planner/operator/logical_get.hpp>

#include "sql/logical/plan_tree.h"

namespace varve::sql {

// While it lives, a table's scan has only the columns that it reads or filters. Describing the others of a wide table
// would be most of the work of sending and opening a small fragment.
class NarrowedScan {
 public:
  explicit NarrowedScan(duckdb::LogicalGet& get);
  NarrowedScan(const NarrowedScan&) = delete;
  ~NarrowedScan() { Swap(); }

 private:
  // Gives the new index of a column.
  duckdb::idx_t Keep(duckdb::idx_t column);
  void Swap();

  duckdb::LogicalGet& get_;
  std::vector<duckdb::idx_t> kept_;
  // What the scan does not have at the moment.
  duckdb::vector<duckdb::LogicalType> types_;
  duckdb::vector<std::string> names_;
  google::protobuf::RepeatedPtrField<catalog::pb::Column> columns_;
  duckdb::vector<duckdb::ColumnIndex> ids_;
  duckdb::TableFilterSet filters_;
  using Filter = duckdb::unique_ptr<duckdb::TableFilter>;
  std::vector<std::pair<Filter*, Filter*>> places_of_filters_;
};

}  // namespace varve::sql
