#pragma once

#include "catalog/derived/derived_files.h"

namespace varve::sql {

// A measure has a type, which follows from its column's. This returns the summary with the types that queries ask for
// once columns of the table have been widened. Measures of expressions keep theirs, since only binding could tell. A
// set of a column that has become too wide for one turns into a count.
catalog::pb::DerivedDefinition WithWidenedMeasures(const catalog::pb::DerivedDefinition& summary,
                                                   const catalog::TableDefinition& table);

}  // namespace varve::sql
