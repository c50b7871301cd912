#pragma once

#include <functional>
#include <memory>

#include "catalog/derived/derived_files.h"

// A summary's *state* names the rows that its cells sum, and not the files that hold them. They are the rows of one
// table at the version `as_of` whose _loaded_version is at most `through`, or is `as_of` itself. The table's other rows
// are the state's *tail*, which a query reads beside the cells.
//
//   version 10   a load                  state A has as_of 10 and through 10
//   version 11   a load                  A serves, and the rows of 11 are its tail
//   version 12   a compaction            A serves, since rows keep their _loaded_version
//   version 13   a MERGE, begun at 11    A no longer serves. The MERGE brings state B, with as_of 13 and through 11
//
// A state also names the version of each table that its keys look up. So whether it serves is known without reading
// data.
namespace varve::catalog {

// Gives the table under a looked-up name, or null if there is none.
using FindLookedUp = std::function<std::shared_ptr<const Table>(const pb::StateName::LookedUp&)>;

// Returns the last version that wrote the table's rows or changed its columns, or kStaged if it has uncommitted
// changes.
Version ContentVersion(const Table& table);

// Whether the table has all the state's rows unchanged, and besides them only later loads.
bool HasRowsOf(const pb::StateName& state, const Table& table);
bool IsNamedBy(const pb::StateName::LookedUp& name, const Table& table);
// Whether the state's cells and its tail together stand for the table's rows. No uncommitted table is ever served.
bool Serves(const pb::StateName& state, const Table& table, const FindLookedUp& find);

// Returns the state that has come furthest of those that qualify, or null. The set must outlive it.
const DerivedPart* FurthestState(const DerivedSet& set, const std::function<bool(const DerivedPart&)>& qualifies);

}  // namespace varve::catalog
