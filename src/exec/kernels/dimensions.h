#pragma once

#include <duckdb/common/types/column/column_data_collection.hpp>

#include <string>

#include "base/bounded_map.h"
#include "exec/kernels/join_side.h"
#include "scan/file_scanner.h"
#include "sql/kernels/pipeline.h"

namespace varve::exec::kernels {

// Puts the tables that are looked up into memory, counted against the worker's. Whole columns and key indexes are kept
// for later queries under their files' IDs, which never change their meaning. Throws 53200 for a table that is
// larger than the capacity, or does not fit in what is left. Thread-safe.
class Dimensions {
 public:
  Dimensions(duckdb::DatabaseInstance& database, scan::FileScanner& scanner, size_t capacity_bytes);

  // For a relation that is a table: all its rows, whatever its filters.
  IndexedTable Load(duckdb::ClientContext& context, const sql::kernels::Relation& relation,
                    const std::shared_ptr<cache::ReadContext>& reads);
  // Starts fetching what Load will need.
  void Prefetch(const sql::kernels::Relation& relation, const std::shared_ptr<cache::ReadContext>& reads);
  // For a relation that was computed. Nothing is kept.
  IndexedTable Index(const sql::kernels::Relation& relation, duckdb::ColumnDataCollection& rows);

 private:
  // `object`, which now holds a reservation of memory. Throws 53200 if there is none left.
  template <typename T>
  std::shared_ptr<const T> Counted(std::shared_ptr<const T> object, size_t bytes);
  std::shared_ptr<const columns::Column> Finish(cache::Chunk entry, size_t& bytes);
  std::shared_ptr<const KeyIndex> NewIndex(const sql::kernels::Relation& relation, const IndexedTable& table);
  std::vector<cache::Chunk> ReadColumns(duckdb::ClientContext& context, const sql::kernels::Relation& relation,
                                        const std::vector<size_t>& wanted,
                                        const std::shared_ptr<cache::ReadContext>& reads);

  duckdb::BufferManager& memory_;
  scan::FileScanner& scanner_;
  const size_t capacity_bytes_;
  BoundedMap<std::string, void> kept_;
};

}  // namespace varve::exec::kernels
