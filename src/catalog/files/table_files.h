#pragma once

#include <memory>
#include <vector>

#include "catalog/files/file_index.h"
#include "catalog/snapshot.h"

namespace varve::catalog {

// The files of one version of a table: those that are live in `index` at `at`.
struct TableFiles {
  TableId table = 0;
  Version generation = 0;  // The version that began the index.
  FileIndex index;
  Version at = 0;
  bool committed = true;
  uint64_t row_count = 0;
  uint64_t file_count = 0;
  // This is the last committed version that added, changed or removed rows. A compaction does none of that.
  Version rows_written = 0;
  // This is the last committed version that did more to the rows than load new files.
  Version rows_revised = 0;
};

std::shared_ptr<const Table> MakeTable(std::shared_ptr<const TableDefinition> definition, TableFiles files);

struct IndexDiff {
  FileSelection added;    // In the index of `after`.
  FileSelection removed;  // In that of `before`.
};

// The files that only one of them has.
IndexDiff Diff(const TableFiles& before, const TableFiles& after);

// With those that only its row rule reads, since the user's grants hide them.
std::vector<pb::Column> ScannedColumns(const TableDefinition& table);

}  // namespace varve::catalog
