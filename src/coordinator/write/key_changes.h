#pragma once

#include <string>

#include "coordinator/transaction/transaction.h"
#include "coordinator/write/write_tools.h"
#include "sql/definition.h"

// Declared keys and indexes. Their names are kept apart within a schema, since the catalogs join by them.
namespace varve::coordinator {

// A primary key also makes its columns NOT NULL, and a CHECK tests the table's rows.
void StageNewKey(const WriteTools& tools, Transaction& transaction, const catalog::TableName& table,
                 const sql::DeclaredKey& declared);
// Gives whether the table has one of that name.
bool StageKeyRemoval(Transaction& transaction, const catalog::TableDefinition& table, const std::string& name);
void StageIndexRemoval(Transaction& transaction, const sql::DropIndex& statement);
// For a table that comes back or is about to move into the schema: each key, sorted copy or summary whose name another
// table has there gets a number. `label` is that of the operation which brings it.
void StageFreeNames(Transaction& transaction, const catalog::TableDefinition& table, const std::string& schema,
                    std::string_view label);

}  // namespace varve::coordinator
