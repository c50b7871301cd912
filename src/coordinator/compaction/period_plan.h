#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "coordinator/compaction/wide_merge.h"
#include "load/periods.h"

namespace varve::coordinator {

// One reads while the other writes, and each uses all the threads.
inline constexpr size_t kSortsPerWorker = 2;

struct DatedFile {
  catalog::RangedFile keyed;  // With the range of the first cluster_by column.
  catalog::RangedFile::Range times;
  std::optional<load::PeriodSpan> span;  // If it is sorted by the table's present order.
  bool is_busy = false;                  // A merge of it is under way.
};

struct PeriodGroup {
  std::vector<catalog::LiveFile> files;
  uint64_t fewest_rows = 1;  // See load::PeriodCuts.
  uint64_t fewest_joining = UINT64_MAX;
  std::vector<std::string> cuts;  // See WideMerge.
  // Large files or a wide period are sorted for the first time, which takes as long as the table is large.
  bool sorts_anew = false;
  // If there are several, the group has one file. Each piece of it is sorted and committed by itself.
  size_t pieces = 1;
  bool is_interim = false;  // A period takes several such groups, whose outputs are then merged.
};

struct PeriodPlan {
  std::vector<PeriodGroup> groups;
  uint64_t file_rows = 0;
  std::vector<int64_t> settled;
  std::set<catalog::FileId> awaiting_sort;  // These are to be sorted anew, by this plan or a later one.
  uint64_t rows_never_sorted = 0;           // Of those files.
};

// Such a file is sorted at once, if it is not yet.
bool IsLarge(const catalog::LiveFile& live);

// PlanCompaction for a table with a period. No group has a busy file.
PeriodPlan PlanPeriods(std::vector<DatedFile> files, const catalog::pb::TableOptions& options, Effort effort,
                       size_t workers, const KeysAcross& keys_across);

}  // namespace varve::coordinator
