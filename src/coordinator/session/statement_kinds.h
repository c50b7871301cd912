#pragma once

#include "coordinator/transaction/transaction.h"
#include "sql/parse/statement_facts.h"

// What a session needs to know of a statement before it runs.
namespace varve::coordinator {

bool Writes(const sql::Statement& statement);
// Whether the data itself does not say which column a field is for, or of which type it is.
bool DependsOnColumns(const sql::CopyIn& copy);
// For such a COPY: the column that each field goes to, and its type if that decides how the field is read.
std::vector<std::string> FieldsOf(const sql::CopyIn& copy, const catalog::TableDefinition& table);

bool CreatesTemporaryTable(const sql::Statement& statement);
// The same with the schema pg_temp, if it creates a table or view that the search path puts there.
std::optional<sql::Statement> MadeTemporaryByPath(const sql::Statement& statement, const Transaction& transaction);
// Whether the object that it names as its target is temporary, by the transaction's search path.
bool TargetsTemporary(const sql::Statement& statement, const Transaction& transaction);

}  // namespace varve::coordinator
