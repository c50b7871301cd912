#pragma once

#include <map>
#include <optional>
#include <string>

#include "coordinator/session/temporary_lineage.h"
#include "coordinator/transaction/transaction.h"

// A request's first commit may have changed the temporary tables of a session that is gone, or tables that this session
// has replaced since. The client cannot tell a repeat from a first try, and its next statements expect the changes.
namespace varve::coordinator {

// What becomes of a repeat's changes to a temporary table. Of two, the later one in this list holds.
enum class RepeatedChange {
  kKept,
  kDoubtful,  // A stand-in takes the name.
  kPresent,   // The table has them from an earlier try.
};

// Gives a hash of a temporary table's rows, whatever their order.
std::string QueryOfHash(const catalog::TableDefinition& table);

// Of the least and greatest values in each column of a temporary table. Empty if they may depend on how its rows fell
// into files, as they do once some have been removed.
std::optional<uint64_t> HashBoundsOf(const Transaction& transaction, const std::string& name);

// Starts the transaction anew, with just those of its changes to temporary tables that are to be committed, and leaves
// the same ones staged in the lineage. `fates` has each table that is staged there.
void RestageTemporaryChanges(Transaction& transaction, TemporaryLineage& lineage,
                             std::map<std::string, RepeatedChange>& fates);

}  // namespace varve::coordinator
