#pragma once

#include "coordinator/transaction/transaction.h"
#include "sql/definition.h"

namespace varve::coordinator {

// The catalog decides whether the transaction's user may.
void StageAccessChange(Transaction& transaction, const sql::ChangeUser& statement);
void StageAccessChange(Transaction& transaction, const sql::ChangeGrants& statement);
void StageAccessChange(Transaction& transaction, const sql::ChangeRoles& statement);

// Once a REVOKE is staged, tells of its users' grants on a schema or an enclosing folder that still give what it took.
std::vector<std::string> NoticesOfWiderGrants(const Transaction& transaction, const sql::ChangeGrants& revocation);

}  // namespace varve::coordinator
