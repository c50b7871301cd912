#pragma once

#include "catalog/state/state.h"
#include "coordinator/transaction/transaction.h"

namespace varve::coordinator {

// Does to the table's record of objects what its clone has done to its own since the version `base`. It throws 40001
// if both have loaded the same object, and 55000 if the table would refuse an object that ONLY_NEW gave the clone.
void StagePublishedObjects(Transaction& transaction, const catalog::State& state, const catalog::TableDefinition& table,
                           const catalog::TableDefinition& clone, catalog::Version base);

}  // namespace varve::coordinator
