#pragma once

#include <duckdb.hpp>

#include <memory>
#include <vector>

#include "exec/write/rewritten_rows.h"
#include "sql/copies/key_classes.h"

namespace varve::exec {

// The rows of a sorted copy, still in the order of its sources. For one thread at a time.
class CopiedRows {
 public:
  // `plan` has a copy, and must outlive it.
  CopiedRows(duckdb::DatabaseInstance& database, scan::FileScanner& scanner, const pb::WritePlan& plan,
             std::shared_ptr<cache::ReadContext> reads);

  // With the plan's columns. Valid until the next call; null at the end.
  duckdb::DataChunk* Next();

 private:
  const pb::WritePlan& plan_;
  const pb::WritePlan reading_;  // Of the table's columns, the file's ID and the position.
  RewrittenRows rows_;
  std::vector<sql::KeyClasses> mappings_;
  duckdb::DataChunk result_;
  std::pair<int, int64_t> last_origin_{-1, 0};  // The input and the position of the last row so far.
};

// Reads the leading sort column of the files that were written for `plan`.
sql::pb::CopyFacts IndexCopy(duckdb::DatabaseInstance& database, scan::FileScanner& scanner, const pb::WritePlan& plan,
                             const std::vector<catalog::pb::NewFile>& files, std::shared_ptr<cache::ReadContext> reads);

}  // namespace varve::exec
