#pragma once

#include "catalog/derived/state_name.h"

// Whoever reads a summary's cells, be it a query or a step, finds their state here.
namespace varve::sql {

// Whether the part is a state that may be read. The steps of release 0.5.0 could store wrong cells, and its states do
// not say whether a step made them. So none of them may.
bool IsReadable(const catalog::DerivedPart& part);

// Returns the serving state with the shortest tail, or null. The set must outlive it.
const catalog::DerivedPart* ServingState(const catalog::DerivedSet& set, const catalog::Table& table,
                                         const catalog::FindLookedUp& find);
// Returns the table's state that has come furthest, whether or not it serves now. Null if the table has none.
const catalog::DerivedPart* LatestState(const catalog::DerivedSet& set, catalog::TableId table);

}  // namespace varve::sql
