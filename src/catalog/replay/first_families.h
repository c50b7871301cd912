#pragma once

#include "catalog/tables/tables.h"

// Releases up to 0.4.0 knew no families, so these are worked out from the names and definitions that they kept.
namespace varve::catalog {

// Where those releases forgot a table or a name that may have a say in a kept version, this marks it as Families would
// have. `now` is the newest version.
Families FirstFamilies(const Tables& tables, Version now);

// For a checkpoint of 0.3.0 or before.
ReusedNames FirstReusedNames(const Tables& tables);

// Those releases did not note DISABLE ROW LEVEL SECURITY. This takes an open table to have had it if it took its name
// straight from a protected one, which is how dbt's model looks after its row security was turned off.
void NoteOpenedTables(Tables& tables, Version now);

}  // namespace varve::catalog
