#pragma once

#include <vector>

#include "catalog/state/ranged_files.h"

namespace varve::coordinator {

enum class Effort {
  kWorthwhile,  // Only merges that pay for themselves, so that a row is rewritten a few times in its life.
  kComplete,    // Until at most one file is small, none is masked, and no two overlap in the first cluster_by column.
};

// What one worker is given to sort, in full files and in files.
inline constexpr double kSortLoad = 6;
inline constexpr size_t kMostInputs = 1024;

// As a share of a full file.
double Load(const catalog::RangedFile& ranged);
bool IsSmall(const catalog::RangedFile& file, const catalog::pb::TableOptions& options);

// Those without a range come first. It shortens the bounds to what can be trusted.
void SortByRange(std::vector<catalog::RangedFile>& files);

// Whether to rewrite it just to be rid of its deleted rows.
bool WantsFolding(const catalog::pb::DataFile& file, Effort effort);

// Chooses sets of files that are each to be rewritten as one sorted run. No file is in two. Applying them and asking
// again comes to an end. The files' ranges are those of the first cluster_by column, if there is one. Small files
// are merged unasked once there are `small_files`.
std::vector<std::vector<catalog::LiveFile>> PlanCompaction(std::vector<catalog::RangedFile> files,
                                                           const catalog::pb::TableOptions& options, Effort effort,
                                                           size_t small_files = 10);

}  // namespace varve::coordinator
