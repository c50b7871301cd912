#pragma once

#include <string>

#include "catalog/snapshot.h"
#include "coordinator/write/copy_spool.h"

namespace varve::coordinator {

// Says that a load made the table, and with which columns.
std::string CreationNotice(const catalog::TableDefinition& table);

// Names the files whose content the table has been given before, or that the load has twice.
void NoticeRepeats(const CopySpool& spool, catalog::TableId table, catalog::Snapshot& snapshot,
                   const load::Notify& notify);

}  // namespace varve::coordinator
