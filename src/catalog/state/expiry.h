#pragma once

#include "catalog/state/state.h"

// This is the catalog's side of VACUUM, which lets the past of some tables go before their retention ends.
namespace varve::catalog {

// Throws 42501 unless the writer has ADMIN on each table of the write's expiry.
void RequireToExpire(const State& state, const pb::Write& write);

// Moves the tables' horizons, and gives the commit's row for the history. Collection follows as it does after a round,
// and so spares whatever is pinned.
pb::HistoryRecord ApplyExpiry(State& state, const pb::Expiry& expiry);

// Adds `source` to the `cloned_from` of a clone, whose options begin as a copy of the source's.
void NoteClonedFrom(const TableName& source, pb::TableOptions& options);

}  // namespace varve::catalog
