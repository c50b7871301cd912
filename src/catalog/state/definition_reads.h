#pragma once

#include "catalog/state/draft.h"
#include "catalog/tables/tables.h"

namespace varve::catalog {

// Throws 40001 if another commit has changed what the write's `policies_read` or `dependents_read` name.
void CheckDefinitionReads(const Tables& tables, const pb::Write& write, Version newest);
// Throws 40001 if the draft gives a key, sorted copy or summary a name that another table of its schema has taken since
// the version `seen`.
void CheckDeclaredNames(const Tables& tables, const Draft& draft, Version seen, Version newest);

}  // namespace varve::catalog
