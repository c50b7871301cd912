#pragma once

#include <vector>

#include "catalog/state/ranged_files.h"

namespace varve::coordinator {

enum class Effort {
  kWorthwhile,  // Only merges that pay for themselves, so that a row is rewritten a few times in its life.
  kComplete,    // Until at most one file is small, and no two overlap in the first cluster_by column.
};

// Chooses sets of files that are each to be rewritten as one sorted run. No file is in two. Applying them and asking
// again comes to an end. The files' ranges are those of the first cluster_by column, if there is one.
std::vector<std::vector<catalog::LiveFile>> PlanCompaction(std::vector<catalog::RangedFile> files,
                                                           const catalog::pb::TableOptions& options, Effort effort);

}  // namespace varve::coordinator
