#pragma once

#include <condition_variable>
#include <deque>
#include <exception>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "base/thread_pool.h"
#include "coordinator/compaction/compaction.h"
#include "coordinator/compaction/merge_commit.h"

namespace varve::coordinator {

// Has workers carry out merges, and commits each as soon as it is written. No merge waits for another, so the owner
// can plan more whenever one has ended:
//
//   for (MergeTask& task : PlanMerges(table, files, effort, workers, merges.BusyFiles())) merges.Add(...);
//   for (const Merges::Ended& ended : merges.Await(5s)) ...
//
// It is for one thread, and commits only inside Await. So a snapshot that this thread pins and BusyFiles
// always agree: each file of an added merge is either busy, or that merge has ended.
class Merges {
 public:
  struct Ended {
    catalog::TableId table = 0;
    catalog::TableName name;
    bool sorted_anew = false;
    std::optional<catalog::Version> version;  // It has none if it failed, or lost a race.
    std::exception_ptr error;
    std::vector<catalog::FileId> outputs;
  };

  Merges(MergeCommitter committer, sql::Exchange& exchange);
  // It waits for the workers that are writing, and commits nothing more.
  ~Merges();

  void SetLimits(size_t rewrites_at_once, size_t workers);
  // Whether the task would begin at once. Another waits in a queue, and keeps its snapshot pinned meanwhile.
  bool HasRoomFor(const MergeTask& task) const;
  void Add(const std::shared_ptr<catalog::Snapshot>& snapshot, const catalog::TableDefinition& table,
           const MergeTask& task);
  // Gives up the merges that no worker has begun.
  void DropQueued();
  // Returns once a worker has finished some writing, or after `longest`.
  std::vector<Ended> Await(Duration longest = 1min);

  bool is_idle() const { return jobs_.empty(); }
  bool has_queue() const { return !queue_.empty(); }
  bool IsMerging(catalog::TableId table) const;
  // Gives the DataIds of the inputs of all merges that have not ended.
  std::set<catalog::FileId> BusyFiles() const;
  // Merges are numbered as they are added, so the owner can tell when all that it had added by some moment have ended.
  uint64_t last_number() const { return last_number_; }
  bool HaveEnded(uint64_t up_to) const { return jobs_.empty() || jobs_.begin()->first > up_to; }

 private:
  struct Job;
  // What one worker writes of a job.
  struct Slice {
    uint64_t job = 0;
    size_t place = 0;
  };
  struct Reply {
    Slice slice;
    exec::pb::Written written;
    std::exception_ptr error;
  };

  bool HasRoom(bool sorts_anew) const;
  void StartQueued();
  void Start(Slice slice);
  void Deliver(Reply reply);
  Ended End(Job& job) const;

  const MergeCommitter committer_;
  sql::Exchange& exchange_;
  size_t most_running_ = 1;
  size_t most_sorting_ = 1;
  size_t running_ = 0;
  size_t sorting_ = 0;  // These running slices sort anew, and so spill to their workers' disks.
  uint64_t last_number_ = 0;
  std::map<uint64_t, std::unique_ptr<Job>> jobs_;
  std::deque<Slice> queue_;

  std::mutex mutex_;  // It guards `replies_`, which is all that the waiters share with the owner.
  std::condition_variable_any has_replies_;
  std::vector<Reply> replies_;
  ThreadPool waiters_;
};

}  // namespace varve::coordinator
