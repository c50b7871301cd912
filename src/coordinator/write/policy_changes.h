#pragma once

#include <functional>

#include "coordinator/transaction/transaction.h"
#include "sql/definition.h"

namespace varve::coordinator {

// The statement's conditions must have been defined for `table`, and its roles named.
void StagePolicyChange(Transaction& transaction, const catalog::TableDefinition& table,
                       const sql::ChangePolicy& statement);

// Those that govern a version of a table, with its column IDs.
catalog::pb::RowSecurity TodaysSecurity(Transaction& transaction, const catalog::TableDefinition& past);

// For a table that has just been created or restored. It keeps the policies that it had `before`. If it had none, or
// only those of its rows' source are enabled, it gets these. Throws 2BP01 if one needs a column that it lacks.
// After a RESTORE, `restored` is its source.
void KeepPolicies(Transaction& transaction, const catalog::TableName& name, const catalog::TableDefinition* before,
                  catalog::pb::RowSecurity of_source = {}, const catalog::TableDefinition* restored = nullptr);

// For a table as its writer sees it. False only if every subquery reads plain tables of which no rows are held.
bool PoliciesMayReadHeldRows(const Transaction& transaction, const catalog::TableDefinition& table);

// Before a column is dropped. Without `cascade`, throws 2BP01 if a policy needs it.
void DropPoliciesOn(Transaction& transaction, const catalog::TableName& name, catalog::ColumnId column, bool cascade);

}  // namespace varve::coordinator
