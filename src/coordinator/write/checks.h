#pragma once

#include "coordinator/transaction/transaction.h"
#include "coordinator/write/write_tools.h"

// An INSERT tests CHECK constraints in its plan. All other rows are tested by a query of the files that have them, most
// of which its statistics skip. These throw 23514.
namespace varve::coordinator {

// Tests the files that the operation brings, and notes that in it.
void CheckNewFiles(const WriteTools& tools, Transaction& transaction, const catalog::TableDefinition& table,
                   catalog::pb::Operation& operation);

// Tests all rows that the table has now, against its constraint of that name or else against all. The commit gets 40001
// if a row that may fail has come meanwhile.
void CheckAllRows(const WriteTools& tools, Transaction& transaction, const catalog::TableName& table,
                  const std::optional<std::string>& constraint = std::nullopt);

}  // namespace varve::coordinator
