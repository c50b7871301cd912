#pragma once

#include "coordinator/transaction/transaction.h"
#include "sql/dialect.h"

// What a removal reaches, among the objects that the user can see.
namespace varve::coordinator {

// Whether DROP ... IF EXISTS finds it. Elsewhere names match in any letter case, but this must drop nothing that
// PostgreSQL would leave.
bool ExistsAsWritten(const Transaction& transaction, const catalog::TableName& name, sql::Dialect dialect);
// With `cascade`, also of what a schema holds and, with `reaches_views`, of the views that read any of it.
void StageDrop(Transaction& transaction, const catalog::TableDefinition& object, bool cascade,
               bool reaches_views = true);
// Throws 2BP01 if a view, a function or a policy of another table reads it, even one that the user cannot see.
void RequireUnread(Transaction& transaction, const catalog::TableDefinition& object, bool only_tied_views);
// Throws 0A000 if another table has a foreign key to it. A key that is not enforced must not cost that table its rows.
void RefuseCascadeToRows(const Transaction& transaction, const catalog::TableDefinition& table);

}  // namespace varve::coordinator
