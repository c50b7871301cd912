#pragma once

#include <vector>

#include "catalog/snapshot.h"

namespace varve::sql {

// Files that came or went within a range of versions, and can be read alike.
struct ChangedFiles {
  // Those of the range's end, with the IDs and absent values by which these files have them.
  std::vector<catalog::pb::Column> columns;
  bool rewrites = false;                     // Their versions both added and removed files.
  std::vector<catalog::pb::DataFile> files;  // Each with its `change`.
};

// Where `others` has the same data file, only the rows that it has masked differ.
std::vector<catalog::LiveFile> WithoutSharedRows(std::vector<catalog::LiveFile> files,
                                                 const std::vector<catalog::LiveFile>& others);

// Reads each file by its own version's definition, and so by no column that this lacks. At least one group rewrites,
// and one does not. Throws 0A000 if a column had another type than it has in `last`.
std::vector<ChangedFiles> GroupChangedFiles(const catalog::TableDefinition& last,
                                            const std::vector<catalog::VersionChange>& changes);

}  // namespace varve::sql
