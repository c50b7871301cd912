#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <thread>
#include <vector>

#include "base/scratch_pool.h"
#include "load/loader.h"
#include "load/sort/sorter.h"
#include "load/sources/source_file.h"
#include "load/support/turns.h"

namespace varve::load {

// Parses and sorts the first files of a load on a thread of its own, while the rest arrive. It reports no error: the
// load then starts over without it, and meets the error itself.
class SortingHeadStart : public HeadStart {
 public:
  struct Tools {
    duckdb::DuckDB& database;
    ScratchPool& folders;
    Turns& turns;
    ThreadPool& pool;
    SortLimits limits;
  };

  struct Work {
    Work(const Tools& tools, const catalog::TableDefinition& table);
    void Abandon();

    const ScratchPool::Loan dir;
    std::optional<Turns::Turn> turn;
    Cancellation cancel;
    Sorter sorter;
    std::vector<SourceFile> sources;  // Their copies are gone.
  };

  SortingHeadStart(const Tools& tools, catalog::TableDefinition table, InputOptions options);
  ~SortingHeadStart() override;

  void Offer(std::span<const InputFile> files) override;
  // Waits until the sorter has the rows of all the files. Null if that failed, the table has changed, or it was taken.
  std::unique_ptr<Work> Finish(std::span<const InputFile> files, const catalog::TableDefinition& table,
                               const Cancellation& cancel);

 private:
  void Run();
  // Empty at the end.
  std::vector<InputFile> NextFiles();
  void Stop();

  const Tools tools_;
  const catalog::TableDefinition table_;
  const InputOptions options_;
  std::unique_ptr<Work> work_;
  bool failed_ = false;

  std::mutex mutex_;
  std::condition_variable news_;
  std::vector<InputFile> waiting_;
  size_t offered_ = 0;
  bool ended_ = false;
  std::jthread thread_;
};

}  // namespace varve::load
