#pragma once

#include <duckdb/common/types/column/column_data_collection.hpp>

#include <memory>
#include <string>
#include <vector>

#include "sql/summary/probe.h"

namespace duckdb {
class SQLStatement;
}

namespace varve::sql {

// Rows in the coordinator's memory, which probes can read. A probe that reads nothing else asks no worker, and so costs
// about a millisecond, where one with a shuffle costs a hundred. The rows do not change once they are shared.
class FetchedRows {
 public:
  FetchedRows(std::vector<std::string> names, const duckdb::vector<duckdb::LogicalType>& types);

  void Append(duckdb::DataChunk& chunk) { rows_->Append(chunk); }

  const std::vector<std::string>& names() const { return names_; }
  const duckdb::ColumnDataCollection& rows() const { return *rows_; }
  size_t size() const { return rows_->Count(); }

  // Gives what may follow FROM to read them as `facts`, in a probe that lists them. No other rows have the same text.
  std::string Text() const;
  // Puts the rows in the place of that text. They must outlive the statement's plan.
  void BindIn(duckdb::SQLStatement& statement) const;

 private:
  const std::string table_name_;
  const std::vector<std::string> names_;
  const std::unique_ptr<duckdb::ColumnDataCollection> rows_;
};

}  // namespace varve::sql
