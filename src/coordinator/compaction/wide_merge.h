#pragma once

#include <functional>
#include <string>
#include <vector>

#include "coordinator/compaction/compaction_plan.h"

// Merging more overlapping files than one worker should sort. In groups of a few, that takes about as many passes as
// there are runs. So the keys are cut into slices instead, each for a worker that reads its share of every file.
namespace varve::coordinator {

// Keys of the first cluster_by column that are spread over a file's range, and that a worker can cut at.
using KeysAcross = std::function<std::vector<std::string>(const std::pair<std::string, std::string>&)>;

struct WideMerge {
  std::vector<catalog::LiveFile> files;
  std::vector<std::string> cuts;  // The first key of each slice but the first. They ascend.
};

struct WideRules {
  uint64_t file_rows = 0;
  Effort effort = Effort::kWorthwhile;
  bool is_quiet = false;  // Few more rows are expected.
  KeysAcross keys_across;
};

// Takes out of `files` those that it has decided on, and leaves the others to PlanCompaction. Each file must be sorted.
std::vector<WideMerge> PlanWideMerges(std::vector<catalog::RangedFile>& files, const WideRules& rules);

}  // namespace varve::coordinator
