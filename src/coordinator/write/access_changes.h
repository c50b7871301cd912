#pragma once

#include "coordinator/transaction/transaction.h"
#include "sql/definition.h"

namespace varve::coordinator {

// The catalog decides whether the transaction's user may.
void StageAccessChange(Transaction& transaction, const sql::ChangeUser& statement);
void StageAccessChange(Transaction& transaction, const sql::ChangeGrants& statement);
void StageAccessChange(Transaction& transaction, const sql::ChangeRoles& statement);

}  // namespace varve::coordinator
