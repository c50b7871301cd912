#pragma once

#include "catalog/state/draft.h"
#include "catalog/tables/tables.h"

namespace varve::catalog {

// Grants on a schema cover whichever table has a name, so a swap would open all rows to those whom policies bound.
// Throws 55000 if the draft puts a table without row security in the place of one that has it, unless it says DISABLE
// for either. A table takes a place if it gets the name in the commit that frees it, or is later renamed to it.
// `rules` are those of the write.
void CheckProtectedNames(const Tables& tables, const Draft& draft, Version newest, uint32_t rules);

// A rebuild moves a table aside, and renames another to its name. Once a protected table has been dropped under such a
// spare name, later commits' rebuilds may move their tables there. The commit that drops it may not, since the name
// might be a published one. Call this when the draft has been applied.
void NoteSpareNames(Tables& tables, const Draft& draft);

}  // namespace varve::catalog
