#pragma once

#include <span>
#include <string>

#include "catalog/snapshot.h"
#include "coordinator/copy/load_history.h"
#include "load/loader.h"

namespace varve::coordinator {

// Says that a load made the table, and with which columns.
std::string CreationNotice(const catalog::TableDefinition& table);

// For a replacement whose query gave no rows, which may have been meant as a new start.
std::string KeptObjectsNotice(const catalog::TableDefinition& table);

// Names the defaults, constraints and declarations of a table that its replacement lacks. It is empty if there are
// none.
std::string EndedByReplacementNotice(const catalog::TableDefinition& replaced);

// Names the files whose content the table has been given before, or that the load has twice.
void NoticeRepeats(std::span<const std::string> names, std::span<const uint64_t> fingerprints,
                   const LoadHistory& history, const load::Notify& notify);

}  // namespace varve::coordinator
