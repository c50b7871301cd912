#pragma once

#include <optional>
#include <vector>

#include "coordinator/write/compaction_plan.h"
#include "load/periods.h"

namespace varve::coordinator {

struct DatedFile {
  catalog::RangedFile keyed;  // With the range of the first cluster_by column.
  catalog::RangedFile::Range times;
  std::optional<load::PeriodSpan> span;  // If it is sorted by the table's present order.
};

struct PeriodGroup {
  std::vector<catalog::LiveFile> files;
  uint64_t fewest_rows = 1;  // See load::PeriodCuts.
  uint64_t fewest_joining = UINT64_MAX;
};

struct PeriodPlan {
  std::vector<PeriodGroup> groups;
  uint64_t file_rows = 0;
  std::vector<int64_t> settled;
  // Some large files are sorted for the first time, which takes as many rounds as the table is large.
  bool sorts_anew = false;
};

// Such a file is sorted at once, if it is not yet.
bool IsLarge(const catalog::LiveFile& live);

// PlanCompaction for a table with a period. Large unsorted files are taken in up to `lanes` groups a round.
PeriodPlan PlanPeriods(std::vector<DatedFile> files, const catalog::pb::TableOptions& options, Effort effort,
                       size_t lanes);

}  // namespace varve::coordinator
