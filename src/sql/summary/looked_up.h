#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "catalog/snapshot.h"
#include "sql/summary/probe.h"
#include "sql/summary/queries.h"

namespace duckdb {
struct LogicalType;
}

namespace varve::sql {

// Gives the table that a look-up names, or null if there is none.
using FindTable = std::function<std::shared_ptr<const catalog::Table>(const SummaryLookUp&)>;

// The tables of a look-up and of its further ones, at the versions that `find` gives.
class LookedUpTables {
 public:
  // The look-up must outlive it.
  LookedUpTables(const SummaryLookUp& look_up, const FindTable& find) : are_whole_(Add(look_up, find)) {}

  // This is false if a table or column is missing, or a table is too large. Nothing else may then be called.
  bool are_whole() const { return are_whole_; }
  // Whether cells can be grouped by what it finds for a column of that type. Cells are grouped by the values' equality
  // and classes are compared by their text, so both must agree.
  bool CanClassify(const duckdb::LogicalType& from) const;
  // Returns a query of the tables' files. `query` makes its text from what may follow FROM for each table.
  Probe ProbeOf(const std::function<std::string(const TableText&)>& query) const;

 private:
  struct Table {
    const SummaryLookUp* look_up = nullptr;
    std::vector<catalog::pb::DataFile> files;
    std::vector<catalog::pb::Column> columns;
  };

  bool Add(const SummaryLookUp& look_up, const FindTable& find);

  std::vector<Table> tables_;
  catalog::pb::Column key_;  // It is that of the first table.
  const bool are_whole_;
};

}  // namespace varve::sql
