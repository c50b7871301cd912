#pragma once

#include "coordinator/transaction/transaction.h"
#include "sql/definition.h"

namespace varve::coordinator {

// The catalog decides whether the transaction's user may.
void StageAccessChange(Transaction& transaction, const sql::ChangeUser& statement);
void StageAccessChange(Transaction& transaction, const sql::ChangeGrants& statement);
void StageAccessChange(Transaction& transaction, const sql::ChangeRoles& statement);

// Once a REVOKE is staged, tells of the grants that still give its users what it took: those to their roles or to
// everyone, and those on the whole table, its schema or an enclosing folder.
std::vector<std::string> NoticesOfWiderGrants(const Transaction& transaction, const sql::ChangeGrants& revocation);

}  // namespace varve::coordinator
