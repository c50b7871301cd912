#pragma once

#include "coordinator/transaction/transaction.h"
#include "sql/statement.h"

// What a session needs to know of a statement before it runs.
namespace varve::coordinator {

// The query whose parameters are the statement's, or null.
const sql::Query* QueryOf(const sql::Statement& statement);
bool Writes(const sql::Statement& statement);
bool CommitsOrRollsBack(const sql::Statement& statement);
bool CreatesTemporaryTable(const sql::Statement& statement);
// Whether the object that it names as its target is temporary, by the transaction's search path.
bool TargetsTemporary(const sql::Statement& statement, const Transaction& transaction);

}  // namespace varve::coordinator
