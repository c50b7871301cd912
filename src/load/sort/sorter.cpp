#include "load/sort/sorter.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "base/block_hash.h"
#include "base/scratch_checksums.h"
#include "base/thread_priority.h"
#include "load/support/ordered_tasks.h"

namespace varve::load {
namespace {

// A range reads up to one block more than it needs from each run.
constexpr uint64_t kBlocksPerRun = 512;
// What sorting a row takes beside its values.
constexpr uint64_t kKeyBytesPerRow = 48;
constexpr size_t kWriteBytes = 512 << 10;

uint64_t Footprint(const RowBuffer& buffer) { return buffer.bytes() + buffer.size() * kKeyBytesPerRow; }

std::vector<SizedChunk> ChunksOf(RowBuffer& buffer) {
  std::vector<SizedChunk> chunks;
  for (size_t row = 0; row < buffer.size(); row += STANDARD_VECTOR_SIZE) chunks.emplace_back(buffer.ChunkAt(row));
  return chunks;
}

}  // namespace

Sorter::Sorter(duckdb::vector<duckdb::LogicalType> types, std::vector<size_t> key_columns, const SortLimits& limits,
               ThreadPool& pool, std::filesystem::path scratch_dir, const Cancellation& cancel)
    : types_(std::move(types)),
      key_columns_(std::move(key_columns)),
      limits_(limits),
      pool_(pool),
      scratch_dir_(std::move(scratch_dir)),
      cancel_(cancel) {}

Sorter::Buffer Sorter::Borrow() {
  const std::lock_guard lock(mutex_);
  if (idle_.empty()) return std::make_unique<RowBuffer>(types_, key_columns_);
  Buffer buffer = std::move(idle_.back());
  idle_.pop_back();
  return buffer;
}

void Sorter::GiveBack(Buffer buffer) {
  buffer->Clear();
  const std::lock_guard lock(mutex_);
  idle_.push_back(std::move(buffer));
}

std::filesystem::path Sorter::PathOf(uint32_t file) const { return scratch_dir_ / fmt::format("run-{}", file); }

void Sorter::Add(duckdb::DataChunk& rows) {
  std::unique_lock lock(mutex_);
  Buffer& buffer = filling_[std::this_thread::get_id()];
  lock.unlock();
  if (!buffer) buffer = Borrow();
  const RowBytes bytes(rows);
  for (duckdb::idx_t begin = 0, count = 0; begin < rows.size(); begin += count) {
    count = bytes.Fitting(begin, rows.size() - begin, limits_.run_bytes / 2);
    if (count == rows.size()) {
      buffer->Append(rows);
    } else {
      buffer->Append(*CopyRows(rows, begin, begin + count));
    }
    if (Footprint(*buffer) >= limits_.run_bytes) Spill(*buffer);
  }
}

bool Sorter::fits_one_run() const {
  uint64_t bytes = 0;
  for (const Buffer& buffer : filling_ | std::views::values) bytes += Footprint(*buffer);
  return runs_.empty() && bytes <= limits_.run_bytes;
}

Run Sorter::Store(RowBuffer& buffer, uint64_t bytes) {
  const uint64_t row_bytes = std::max<uint64_t>(1, bytes / buffer.size());
  const size_t block_rows = std::clamp<size_t>(limits_.run_bytes / kBlocksPerRun / row_bytes, 1, STANDARD_VECTOR_SIZE);
  const uint32_t number = files_++;
  File file(PathOf(number), O_WRONLY | O_CREAT | O_TRUNC);
  Run run;
  std::string packed;
  uint64_t offset = 0;
  for (size_t row = 0; row < buffer.size(); row += block_rows) {
    const size_t rows = std::min(block_rows, buffer.size() - row);
    const size_t before = packed.size();
    buffer.Pack(row, rows, packed);
    const uint64_t size = packed.size() - before;
    run.push_back({.first_key = std::string(buffer.SortedKey(row)),
                   .last_key = std::string(buffer.SortedKey(row + rows - 1)),
                   .file = number,
                   .rows = static_cast<uint32_t>(rows),
                   .offset = std::exchange(offset, offset + size),
                   .packed_bytes = size,
                   .checksum = HashBlock(std::string_view(packed).substr(before)),
                   .bytes = std::max(size, rows * row_bytes)});
    if (packed.size() < kWriteBytes && row + rows < buffer.size()) continue;
    file.Write(packed);
    packed.clear();
  }
  return run;
}

void Sorter::Spill(RowBuffer& buffer) {
  if (buffer.size() == 0) return;
  buffer.Sort();
  Run run = Store(buffer, Footprint(buffer));
  buffer.Clear();
  const std::lock_guard lock(mutex_);
  runs_.push_back(std::move(run));
}

void Sorter::SpillAll() {
  OrderedTasks<void> spills(pool_, filling_.size(), UINT64_MAX);
  for (const Buffer& buffer : filling_ | std::views::values) spills.Submit(0, [this, &buffer] { Spill(*buffer); });
  while (!spills.empty()) spills.TakeOldest();
}

void Sorter::FreeMemory() {
  SpillAll();
  filling_.clear();
  idle_.clear();
}

void Sorter::Discard() {
  filling_.clear();
  idle_.clear();
  runs_.clear();
}

uint64_t Sorter::ReadSorted(std::span<const Run> runs, const KeyRange& range, RowBuffer& buffer) const {
  std::vector<std::pair<size_t, size_t>> blocks_read;
  std::optional<File> file;
  std::optional<uint32_t> open;
  for (size_t run = 0; run < runs.size(); ++run) {
    for (auto [number, end] = range.BlocksOf(runs, run); number < end; ++number) {
      const Block& block = runs[run][number];
      if (std::exchange(open, block.file) != block.file) file.emplace(PathOf(block.file), O_RDONLY);
      if (!buffer.Unpack(*file, block)) throw DamagedOnDisk(PathOf(block.file));
      blocks_read.emplace_back(run, number);
    }
  }
  const SortKeys& keys = buffer.MakeKeys();
  std::vector<uint32_t> kept;
  kept.reserve(buffer.size());
  uint64_t bytes = 0;
  for (uint32_t start = 0; const auto& [run, number] : blocks_read) {
    const Block& block = runs[run][number];
    const auto rows = std::views::iota(start, start + block.rows);
    const auto mark = [&](uint32_t row) { return Mark{keys[row], run, number}; };
    const auto begin = std::ranges::partition_point(rows, [&](uint32_t row) { return range.StartsAfter(mark(row)); });
    const auto end = std::ranges::partition_point(rows, [&](uint32_t row) { return range.Reaches(mark(row)); });
    kept.append_range(std::ranges::subrange(begin, end));
    bytes += block.bytes * (end - begin) / block.rows;
    start += block.rows;
  }
  buffer.KeepSorted(std::move(kept));
  return bytes;
}

template <typename Work, typename Take>
void Sorter::Merge(std::span<const Run> runs, const Work& work, const Take& take) {
  OrderedTasks<std::invoke_result_t<Work, RowBuffer&, uint64_t>> tasks(pool_, limits_.threads, UINT64_MAX);
  for (const KeyRange& range : CutIntoRanges(runs, limits_.run_bytes / 2)) {
    cancel_.ThrowIfCanceled();
    tasks.Submit(0, [this, runs, range, &work] {
      if (limits_.gives_way) RunBehindQueries();
      Buffer buffer = Borrow();
      auto result = work(*buffer, ReadSorted(runs, range, *buffer));
      GiveBack(std::move(buffer));
      return result;
    });
    while (tasks.full() || tasks.oldest_is_done()) take(tasks.TakeOldest());
  }
  while (!tasks.empty()) take(tasks.TakeOldest());

  std::set<uint32_t> files;
  for (const Block& block : runs | std::views::join) files.insert(block.file);
  OrderedTasks<void> removals(pool_, files.size(), UINT64_MAX);
  for (const uint32_t file : files) {
    if (removals.size() >= limits_.threads) removals.TakeOldest();
    removals.Submit(0, [path = PathOf(file)] { std::filesystem::remove(path); });
  }
  while (!removals.empty()) removals.TakeOldest();
}

void Sorter::Drain(const std::function<void(SizedChunk)>& consume) {
  const auto consume_all = [&](std::vector<SizedChunk> chunks) {
    for (SizedChunk& chunk : chunks) consume(std::move(chunk));
  };
  if (!filling_.empty() && fits_one_run()) {
    RowBuffer& all = *filling_.begin()->second;
    for (const Buffer& other : filling_ | std::views::values | std::views::drop(1)) {
      for (const SizedChunk& chunk : ChunksOf(*other)) all.Append(*chunk.rows);
    }
    all.Sort();
    consume_all(ChunksOf(all));
  } else {
    SpillAll();
  }
  for (Buffer& buffer : filling_ | std::views::values) GiveBack(std::move(buffer));
  filling_.clear();

  while (runs_.size() > limits_.most_runs) {
    const auto first = std::span(runs_).first(std::min(limits_.most_runs, runs_.size() - limits_.most_runs + 1));
    Run merged;
    Merge(first, std::bind_front(&Sorter::Store, this), [&](const Run& part) { merged.append_range(part); });
    runs_.erase(runs_.begin(), runs_.begin() + std::ssize(first));
    runs_.push_back(std::move(merged));
  }
  Merge(std::exchange(runs_, {}), [](RowBuffer& buffer, uint64_t) { return ChunksOf(buffer); }, consume_all);
}

}  // namespace varve::load
