#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "base/cancel.h"
#include "base/thread_pool.h"
#include "load/sort/row_buffer.h"
#include "load/sort/runs.h"
#include "load/support/sized_chunk.h"

namespace varve::load {

struct SortLimits {
  size_t threads = 1;
  uint64_t run_bytes = 0;   // A thread's memory is a few times this, however many rows there are.
  size_t most_runs = 1024;  // Past this, some are merged first.
  bool gives_way = true;    // To queries.
};

// Sorts any number of rows. Each thread that adds rows sorts them a run at a time, into a scratch file. Then threads
// take one range of keys each, read its part of every run, and sort that.
class Sorter {
 public:
  Sorter(duckdb::vector<duckdb::LogicalType> types, std::vector<size_t> key_columns, const SortLimits& limits,
         ThreadPool& pool, std::filesystem::path scratch_dir, const Cancellation& cancel);

  // Thread-safe.
  void Add(duckdb::DataChunk& rows);
  // If so, Drain works on its caller's thread alone, in little memory.
  bool fits_one_run() const;
  // Until rows are added again, they are all in scratch files.
  void FreeMemory();
  // Frees the memory by forgetting the rows.
  void Discard();
  // Gives up all the rows, in order. More can be added afterwards.
  void Drain(const std::function<void(SizedChunk)>& consume);

 private:
  using Buffer = std::unique_ptr<RowBuffer>;

  Buffer Borrow();
  void GiveBack(Buffer buffer);
  std::filesystem::path PathOf(uint32_t file) const;
  // `buffer` is sorted.
  Run Store(RowBuffer& buffer, uint64_t bytes);
  void Spill(RowBuffer& buffer);
  void SpillAll();
  // Returns about how many bytes the range has.
  uint64_t ReadSorted(std::span<const Run> runs, const KeyRange& range, RowBuffer& buffer) const;
  // Calls work(buffer, bytes) for each range on the pool, and then take(result) for each in order. Deletes the runs.
  template <typename Work, typename Take>
  void Merge(std::span<const Run> runs, const Work& work, const Take& take);

  const duckdb::vector<duckdb::LogicalType> types_;
  const std::vector<size_t> key_columns_;
  const SortLimits limits_;
  ThreadPool& pool_;
  const std::filesystem::path scratch_dir_;
  const Cancellation& cancel_;
  std::atomic<uint32_t> files_ = 0;

  std::mutex mutex_;
  std::map<std::thread::id, Buffer> filling_;
  std::vector<Buffer> idle_;
  std::vector<Run> runs_;
};

}  // namespace varve::load
