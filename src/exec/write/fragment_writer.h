#pragma once

#include <duckdb.hpp>

#include <memory>
#include <mutex>
#include <optional>

#include "base/thread_pool.h"
#include "exec/fragment/open_fragment.h"
#include "exec/write/worker_writes.h"
#include "scan/file_scanner.h"

namespace varve::exec {

// Opens the fragments that write files. Their batches are pb::Written. Thread-safe.
class FragmentWriter {
 public:
  FragmentWriter(WorkerWrites options, duckdb::DatabaseInstance& database, scan::FileScanner& scanner)
      : options_(std::move(options)), database_(database), scanner_(scanner) {}

  // `rows` gives the rows to write; it is null for a plan that names its input.
  std::shared_ptr<OpenFragment> Open(pb::WritePlan plan, std::shared_ptr<OpenFragment> rows,
                                     std::shared_ptr<cache::ReadContext> reads);

  load::Loader& loader();
  const WorkerWrites& options() const { return options_; }

 private:
  class OneTask;
  class Insertion;

  // A thread cannot raise its priority again, nor that of those which it starts.
  std::string AtPriorityOfQueries(const std::function<std::string()>& work);
  load::WriteTarget TargetOf(const pb::WritePlan& plan) const;

  const WorkerWrites options_;
  duckdb::DatabaseInstance& database_;
  scan::FileScanner& scanner_;
  ThreadPool starter_ = ThreadPool::ForTransfers(1);  // Its thread has the priority that the worker began with.
  std::once_flag loader_made_;
  std::optional<load::Loader> loader_;  // Most workers never need its threads and memory.
};

}  // namespace varve::exec
