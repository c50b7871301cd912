#pragma once

#include "sql/logical/plan_tree.h"

namespace varve::sql {

// Drops files from pruned scans that the operators above them do not need to read: those past a LIMIT, those that
// cannot reach a top-N, min or max, and those whose rows count(*) can take from the catalog.
void AnswerFromCatalog(duckdb::Binder& binder, OperatorPtr& plan);

}  // namespace varve::sql
