#pragma once

#include <vector>

#include "catalog/snapshot.h"
#include "pgtypes/values.h"

namespace duckdb {
class DataChunk;
}

namespace varve::sql {

// A running query. It keeps its context, and so its pin, until it is destroyed, which may be on any thread.
class Cursor : public pgtypes::Rows {
 public:
  // The result as a table's columns, with IDs from 1. Throws 0A000 for a type that a table cannot hold.
  virtual std::vector<catalog::pb::Column> TableColumns() const = 0;
  // Those that it reads at the snapshot's own version.
  virtual std::vector<catalog::TableId> TablesRead() const { return {}; }
  // Computes the remaining rows and keeps them, in memory or on disk, so that it needs no table's files any more.
  virtual void Materialize() {}
  // For exec/, instead of Encode. Valid until the next call; null at the end.
  virtual duckdb::DataChunk* NextChunk() = 0;
};

}  // namespace varve::sql
