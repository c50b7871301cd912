#pragma once

#include <set>
#include <string>
#include <vector>

#include "coordinator/compaction/compaction_plan.h"
#include "exec/write/write_plan.pb.h"

// Decides how a table's files are to be merged and sorted, without any I/O. Merges carries that out.
namespace varve::coordinator {

// Those that the background is about to replace, so that nothing is worth deriving from them.
std::set<catalog::FileId> FilesAboutToBeReplaced(const catalog::Table& table);
// Returns a figure that falls as the table's sort advances, also in the first of two passes.
uint64_t SortingLeft(const catalog::Table& table);
double ShareSorted(const catalog::Table& table);
// Whether more awaits the sort than the loads that keep arriving.
bool IsBeingSorted(const catalog::Table& table);

// Files that become one sorted run. The plan still lacks its inputs and its namer.
struct MergeTask {
  std::vector<catalog::LiveFile> files;
  exec::pb::WritePlan plan;
  std::vector<std::string> cuts;  // See WideMerge.
  bool sorts_anew = false;        // See PeriodGroup, also for the next.
  size_t pieces = 1;
};

// Gives the files that a plan with this effort looks at, with the ranges that PlanMerges needs.
std::vector<catalog::RangedFile> FilesToPlan(const catalog::Table& table, Effort effort);
// Gives the merges that could start now, the most urgent first. None of them has a file whose DataId is in `busy`.
std::vector<MergeTask> PlanMerges(const catalog::TableDefinition& table, std::vector<catalog::RangedFile> files,
                                  Effort effort, size_t workers, const std::set<catalog::FileId>& busy);
// Gives rewrites of up to `most` files that have no checksums, each by itself.
std::vector<MergeTask> PlanChecksums(const catalog::Table& table, size_t most);

}  // namespace varve::coordinator
