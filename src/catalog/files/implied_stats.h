#pragma once

#include "catalog/files/stats_block.h"

// What the catalog knows about a file without being told by its writer.
namespace varve::catalog {

// Its statistics are, for each file, the highest column ID that the table had given out when the file was written.
inline constexpr ColumnId kLastColumn = kLoadedVersionColumn + 1;

// With those of kLoadedVersionColumn completed, and of kLastColumn. `born` is 0 for a file that is not committed.
StatsRow StatsWithImplied(const pb::NewFile& file, Version born, ColumnId last_column);

// The same predicate, spelled so that files without one of its columns are judged to have NULL there.
// `last_columns` encloses kLastColumn over all the files.
Predicate WithAbsentColumns(const Predicate& predicate, const Bounds& last_columns);

// Comes before that. Files without a column that was added with a default may match any condition on it.
Predicate WithAbsentValues(Predicate predicate, const std::vector<pb::Column>& columns);

// Holds for the files that were written after the column was added.
Predicate HasColumn(ColumnId column);

}  // namespace varve::catalog
