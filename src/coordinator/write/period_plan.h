#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "coordinator/write/wide_merge.h"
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
  std::vector<std::string> cuts;  // See WideMerge.
};

struct PeriodPlan {
  std::vector<PeriodGroup> groups;
  uint64_t file_rows = 0;
  std::vector<int64_t> settled;
  // Some large files or periods are sorted for the first time, which takes as many rounds as the table is large.
  bool sorts_anew = false;
  std::set<catalog::FileId> awaiting_sort;  // Of that kind, in this round or a later one.
};

// Such a file is sorted at once, if it is not yet.
bool IsLarge(const catalog::LiveFile& live);

// PlanCompaction for a table with a period. The workers can do `lanes` large sorts at once.
PeriodPlan PlanPeriods(std::vector<DatedFile> files, const catalog::pb::TableOptions& options, Effort effort,
                       size_t lanes, const KeysAcross& keys_across);

}  // namespace varve::coordinator
