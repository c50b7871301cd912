#pragma once

#include <span>

#include "coordinator/transaction/transaction.h"
#include "sql/engine/engine.h"

namespace varve::coordinator {

// For a query in a transaction. The optimiser drops the conditions that no row of today can meet, so the result plans
// the query again without statistics. That is paid only if the transaction comes to write a table that it read.
Transaction::RowsRead RowsReadBy(sql::Engine& engine, const sql::Query& query,
                                 std::span<const pgtypes::Parameter> parameters, sql::StatementContext context);

}  // namespace varve::coordinator
