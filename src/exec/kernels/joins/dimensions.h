#pragma once

#include <duckdb/common/types/column/column_data_collection.hpp>

#include <string>

#include "exec/kernels/batches/kept.h"
#include "exec/kernels/joins/join_side.h"
#include "exec/kernels/joins/kept_versions.h"
#include "scan/file_scanner.h"

namespace varve::exec::kernels {

// Puts the tables that are looked up into memory, counted against the worker's. Whole columns and indexes are kept
// for later queries under their files' IDs, which never change their meaning. Throws 53200 for a table that is
// larger than the capacity, or does not fit in what is left. Thread-safe.
class Dimensions {
 public:
  Dimensions(duckdb::DatabaseInstance& database, scan::FileScanner& scanner, size_t capacity_bytes);

  // For a relation that is a table: all its rows, whatever its filters. `relation` must outlive the result.
  IndexedTable Load(duckdb::ClientContext& context, const sql::kernels::Relation& relation,
                    const std::shared_ptr<cache::ReadContext>& reads);
  // Starts fetching what Load will need. False if it has all of that.
  bool Prefetch(const sql::kernels::Relation& relation, const std::shared_ptr<cache::ReadContext>& reads);
  // For a relation that was computed. Nothing is kept.
  IndexedTable Index(const sql::kernels::Relation& relation, duckdb::ColumnDataCollection& rows);

  // For what is quick to make again, so that it never pushes a table out.
  Kept& derived() { return derived_; }

 private:
  class Loading;

  scan::FileScanner& scanner_;
  Kept tables_;
  Kept derived_;
  KeptVersions versions_;
};

}  // namespace varve::exec::kernels
