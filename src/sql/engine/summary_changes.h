#pragma once

#include <optional>
#include <set>

#include "sql/engine/summary_target.h"

namespace varve::sql {

// Finds the rows that a state stands for and the target lacks, or the other way round, apart from the state's tail.
// Returns a query that gives those columns of them, under the names of TextOfColumn, and perhaps of further rows. Its
// column `sign` says how many such rows the target has gained. Rows that differ only in other columns are left out. Its
// text is empty if nothing has changed.
//
// It needs only the table's versions on either side of each change. If those have left retention, or the state is of
// another table, as a clone's first is, it compares the target with a version that has the state's rows: `held` if that
// is not null, or else one that it can find. Each version that it reads must have all of `columns` as the target has
// them. It returns nothing if it finds none, or about the whole table differs.
std::optional<Probe> ChangedRows(const SummaryTarget& target, const catalog::pb::StateName& state,
                                 const std::set<catalog::ColumnId>& columns, const catalog::Table* held);

}  // namespace varve::sql
