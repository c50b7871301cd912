#pragma once

#include <duckdb/common/types/column/column_data_collection.hpp>
#include <duckdb/planner/operator/logical_get.hpp>

#include <optional>
#include <span>
#include <vector>

#include "catalog/snapshot.h"

namespace varve::sql {

// Limits each Varve scan of the optimised plan to the files that may hold a matching row, if `enabled`. It leaves them
// unlisted where they may be pruned further. The scans of a table that the statement changes are always pruned, and
// only here: the conditions become its read set.
void PruneScans(duckdb::ClientContext& connection, duckdb::LogicalOperator& plan, bool enabled,
                std::optional<catalog::TableId> changed);

// The part of a condition on the scan's columns that statistics can judge.
catalog::Predicate TranslateCondition(duckdb::LogicalGet& scan, const duckdb::Expression& condition);

// Call this with all that policies ask of the scan's rows. Unless statistics prove each file wholly open or wholly
// hidden, it sets `has_hidden_rows`. Then the query's own conditions prune only the open files, and nothing prunes it
// further: which files are read must not depend on the values in hidden rows, or an error or a delay would tell them.
void NoteVisibleRows(duckdb::ClientContext& connection, duckdb::LogicalGet& scan,
                     std::span<const duckdb::unique_ptr<duckdb::Expression>> tests);

// The rest is for scans that PruneScans has seen.

// Lists the files of each scan that has at most `most`. The others get their true counts. A table that is joined to a
// larger one gets all its files if pruning would spare few of its rows.
void ListFiles(duckdb::LogicalOperator& plan, uint64_t most = UINT64_MAX);

// The ID of `column`, if the scan can be pruned further by it.
std::optional<catalog::ColumnId> PrunableColumn(duckdb::LogicalGet& scan, duckdb::ColumnBinding column);
// The files that may hold a row that meets both the scan's own conditions and `further`.
std::vector<catalog::LiveFile> FindFiles(duckdb::LogicalGet& scan, catalog::Predicate further);
// Only for guesses, since no kept result comes to depend on it.
catalog::FileCount CountFiles(duckdb::LogicalGet& scan, catalog::Predicate further);
// Drops the scan's other files.
void KeepFiles(duckdb::LogicalGet& scan, const std::vector<catalog::LiveFile>& files);

// Whether a value of `column` tends to occur in few of the scan's files.
bool IsClusteredBy(duckdb::LogicalGet& scan, duckdb::ColumnBinding column);
// Drops the files in which `column` has none of the values of the only column of `keys`.
void PruneByKeys(duckdb::LogicalGet& scan, duckdb::ColumnBinding column, const duckdb::ColumnDataCollection& keys,
                 bool null_matches);

// Gives the table with the statistics that its row rule withholds. Nothing notes what is asked of it.
std::shared_ptr<const catalog::Table> WithoutRule(const std::shared_ptr<const catalog::Table>& table);

}  // namespace varve::sql
