#pragma once

#include "coordinator/upkeep/builder.h"

namespace varve::coordinator {

// The workers compute a part's cells as an ordinary query, and the coordinator writes them.
std::unique_ptr<Builder> NewSummaryBuilder();

}  // namespace varve::coordinator
