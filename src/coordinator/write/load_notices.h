#pragma once

#include <span>
#include <string>

#include "catalog/snapshot.h"
#include "load/loader.h"

namespace varve::coordinator {

// Says that a load made the table, and with which columns.
std::string CreationNotice(const catalog::TableDefinition& table);

// Names the files whose content the table has been given before, or that the load has twice.
void NoticeRepeats(std::span<const std::string> names, std::span<const uint64_t> fingerprints, catalog::TableId table,
                   catalog::Snapshot& snapshot, const load::Notify& notify);

}  // namespace varve::coordinator
