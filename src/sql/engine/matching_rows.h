#pragma once

#include <vector>

#include "catalog/snapshot.h"
#include "sql/engine/engine.h"

namespace varve::sql {

// Judges each row of the files as statistics would judge a file that has only this row. It does not apply the table's
// row policies. The predicate's columns of all rows pass through the calling thread.
bool MayAnyRowMatch(Engine& engine, const catalog::TableDefinition& table,
                    const std::vector<catalog::pb::DataFile>& files, const catalog::Predicate& predicate,
                    StatementContext context);

}  // namespace varve::sql
