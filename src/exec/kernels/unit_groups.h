#pragma once

#include <string>

#include "exec/kernels/group_tally.h"
#include "scan/file_scanner.h"

namespace varve::exec::kernels {

// One run of a plan that has pb::OwnKeys. The groups whose key no other unit has are made, judged and sent with each
// unit, while they are in the processor's cache. The rest are sent in parts, as usual.
std::string GroupUnitByUnit(const TallySetup& setup, scan::FileScanner& scanner,
                            const std::shared_ptr<cache::ReadContext>& reads, Cursor& cursor,
                            columns::UnitSource& units);

}  // namespace varve::exec::kernels
