#pragma once

#include "coordinator/transaction/transaction.h"
#include "sql/definition.h"
#include "sql/derived/query_needs.h"

// Sorted copies and summaries belong to their table, and their names are unique within its schema.
namespace varve::coordinator {

// `needs` are those of the statement's query.
void StageDeclaration(Transaction& transaction, const sql::DeclareDerived& statement, sql::QueryNeeds needs);
void StageDeclarationRemoval(Transaction& transaction, const sql::DeclareDerived& statement);
// Call it after columns of the table have changed, so that its summaries go on serving the same queries.
void StageWidenedSummaries(Transaction& transaction, const catalog::TableName& name);

}  // namespace varve::coordinator
