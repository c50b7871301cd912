#pragma once

#include "coordinator/services/services.h"
#include "coordinator/transaction/transaction.h"

namespace varve::coordinator {

// The catalog judges a commit's reads by the bounds of the files that came or went, and a random key lies within those
// of any file. So after a refusal this looks at the rows themselves, up to the version of the context's snapshot.
//
// It returns whether bounds have put some read in doubt, and the rows have cleared them all. The transaction then
// knows that version, and may be committed again while the snapshot is held.
bool ClearReadsByRows(const Services& services, Transaction& work, const sql::StatementContext& context);

}  // namespace varve::coordinator
