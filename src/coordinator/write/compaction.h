#pragma once

#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>

#include "coordinator/services/services.h"
#include "coordinator/write/compaction_plan.h"
#include "exec/write/write_plan.pb.h"

namespace varve::coordinator {

class Transaction;

// Those that the background is about to replace, so that nothing is worth deriving from them.
std::set<catalog::FileId> FilesAwaitingSort(const catalog::Table& table);
uint64_t UnsortedRows(const catalog::Table& table);
double ShareSorted(const catalog::Table& table);
// Whether more awaits the sort than the loads that keep arriving.
bool IsBeingSorted(const catalog::Table& table);

// Files that become one sorted run. The plan still lacks its inputs and its namer.
struct MergeTask {
  std::vector<catalog::LiveFile> files;
  exec::pb::WritePlan plan;
  std::vector<std::string> cuts;  // See WideMerge.
};

// Has workers merge and sort a table's files, and commits each set of them as a version of its own.
struct Compaction {
  // One round, planned on the table as `snapshot` has it. Returns whether there was anything to do.
  bool RunRound(const std::shared_ptr<catalog::Snapshot>& snapshot, const catalog::Table& table);
  // Like a round, but rewrites files that have no checksums, each by itself.
  bool AddChecksums(const std::shared_ptr<catalog::Snapshot>& snapshot, const catalog::Table& table);
  bool Rewrite(const std::shared_ptr<catalog::Snapshot>& snapshot, const catalog::TableDefinition& definition,
               std::vector<MergeTask> tasks);
  std::vector<MergeTask> Plan(const catalog::Table& table);
  // Each returns false if it lost a race. The second masks in the outputs what users have deleted from the inputs.
  bool Commit(Transaction& transaction, const catalog::TableDefinition& definition,
              const std::vector<catalog::LiveFile>& inputs, const std::vector<catalog::pb::NewFile>& outputs);
  bool CommitCaughtUp(Transaction& transaction, const catalog::TableDefinition& definition,
                      const std::vector<catalog::LiveFile>& inputs, const std::vector<catalog::pb::NewFile>& sorted,
                      std::span<const std::string> origins);
  // OPTIMIZE: rounds until nothing is left to do among the files that the table had at first, and their successors.
  void Complete(const catalog::TableName& name, const std::string& warehouse, const std::string& pin_holder);
  void DropNewerFiles(std::vector<catalog::RangedFile>& files);

  const Services& services;
  sql::Exchange& exchange;
  const Cancellation& cancel;
  const Effort effort;
  size_t rewrites_at_once = 1;
  const std::string user;
  size_t workers = 1;
  bool is_hurried = false;  // See WritePlan.

  catalog::Version newest_version = 0;  // That it has committed or seen.
  // While set, only the files born by `born_by` and those in `written` are considered.
  std::optional<catalog::Version> born_by;
  std::set<catalog::FileId> written;
  uint64_t rows_considered = 0;
  int fresh_starts = 0;
  bool sorts_anew = false;   // The last round did. See PeriodPlan.
  bool leaves_work = false;  // The last round did, to an OPTIMIZE.
};

}  // namespace varve::coordinator
