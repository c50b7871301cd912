#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "sql/summary/probes.h"
#include "sql/summary/regions.h"

// What a query must know of the rows that were loaded after a state was made. See catalog/derived/state_name.h.
namespace varve::sql {

// Says for each entry of a table whether all its rows are in some region, or perhaps only some.
using Matches = absl::flat_hash_map<catalog::FileId, catalog::Match>;

// Returns the entries that may have rows inside the region.
Matches FilesMeeting(const catalog::Table& table, const pb::Region& region);
// The same for the tail of a state that serves the table. It is kept for each version.
std::shared_ptr<const Matches> FilesOfTail(Probes& probes, const catalog::Table& table,
                                           const catalog::pb::StateName& state);

// A value that both the cells and the tail have would be counted twice, as when a load continues a basket. This returns
// the ranges of the state's enclosing column that have all rows of such values. Each load is compared once for all
// queries, and statistics mostly spare even that. It is empty if finding out fails, or does not pay yet: the
// query would read `spared_rows` without it, and a search begins only if such queries have been enough to repay it.
std::optional<IntegerSet> FindContinuedValues(Probes& probes, const catalog::Table& table,
                                              const catalog::DerivedPart& state, catalog::ColumnId counted,
                                              uint64_t spared_rows);

}  // namespace varve::sql
