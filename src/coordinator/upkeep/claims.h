#pragma once

#include <vector>

#include "catalog/derived/derived_files.h"

namespace varve::coordinator {

using Definitions = std::vector<catalog::pb::DerivedDefinition>;

// Those of its declarations, with the types that their columns have now.
Definitions DeclaredFor(const catalog::TableDefinition& table);
// Those that were chosen for it and still fit it.
Definitions ChosenFor(const catalog::TableDefinition& table, const catalog::DerivedFiles& registry);
// What leaves the table with just these claims. It is empty if the table has them already.
catalog::pb::DerivedChange ChangeOfClaims(const catalog::DerivedFiles& registry, catalog::TableId table,
                                          const Definitions& declared, const Definitions& chosen);

}  // namespace varve::coordinator
