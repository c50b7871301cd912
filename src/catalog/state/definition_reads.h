#pragma once

#include "catalog/tables/tables.h"

namespace varve::catalog {

// Throws 40001 if another commit has changed what the write's `policies_read` or `dependents_read` name.
void CheckDefinitionReads(const Tables& tables, const pb::Write& write, Version newest);

}  // namespace varve::catalog
