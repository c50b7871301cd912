#pragma once

#include "coordinator/transaction/transaction.h"
#include "coordinator/write/write_tools.h"
#include "sql/definition.h"

namespace varve::coordinator {

// Stages ALTER TABLE ... PUBLISH, which does to a table what has been done to its clone. It throws 40001 if both have
// changed the same rows or the columns, or have loaded the same object. docs/inside/writes.md has the design.
void StagePublication(Transaction& transaction, const WriteTools& tools, const sql::PublishClone& statement);

}  // namespace varve::coordinator
