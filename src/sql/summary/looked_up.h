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
  LookedUpTables(const SummaryLookUp& look_up, const FindTable& find) : lack_(Add(look_up, find)) {}

  // This is false if a table or column is missing, or a table is too large. ProbeOf may then not be called.
  bool are_whole() const { return lack_.empty(); }
  // Says why cells cannot be grouped by what it finds for a column of that type. It is empty if they can.
  std::string WhyNoClasses(const duckdb::LogicalType& from) const;
  // Returns a query of the tables' files. `query` makes its text from what may follow FROM for each table.
  Probe ProbeOf(const std::function<std::string(const TableText&)>& query) const;

 private:
  struct Table {
    const SummaryLookUp* look_up = nullptr;
    std::vector<catalog::pb::DataFile> files;
    std::vector<catalog::pb::Column> columns;

    duckdb::LogicalType TypeOf(const std::string& column) const;
  };

  // Returns what is lacking, or nothing.
  std::string Add(const SummaryLookUp& look_up, const FindTable& find);
  const Table& TableOf(const SummaryLookUp& look_up) const;

  std::vector<Table> tables_;
  const std::string lack_;
};

}  // namespace varve::sql
