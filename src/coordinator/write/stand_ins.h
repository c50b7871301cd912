#pragma once

#include "coordinator/transaction/transaction.h"

// A repeat cannot always make a temporary table as its first try did. A view that fails then takes the name, which
// would otherwise find a lasting table, or older rows.
namespace varve::coordinator {

// In the session's own schema. Leaves a table that has the name, unless it `replaces` that.
void StageStandIn(Transaction& transaction, const std::string& name, bool replaces);

// For a statement that would drop or replace the table. Whether the name meant one.
bool DropStandIn(Transaction& transaction, const catalog::TableName& name);

}  // namespace varve::coordinator
