#include "load/table_sort.h"

#include <deque>

#include "base/thread_priority.h"
#include "load/write/parquet_format.h"
#include "load/write/table_writer.h"

namespace varve::load {
namespace {

// One column's chunks of all row groups. Their pages wait in scratch files until the other columns are encoded too.
struct WaitingColumn {
  explicit WaitingColumn(ScratchSpace& space) : pages(space) {}

  void Add(EncodedColumn chunk) {
    VARVE_CHECK(chunk.leaves.size() == 1);
    pages.Add(chunk.leaves[0].bytes);
    chunk.owner.reset();
    chunks.push_back(std::move(chunk));
  }

  EncodedColumn Take(size_t group) {
    EncodedColumn chunk = std::move(chunks.at(group));
    const std::shared_ptr<const std::string> bytes = pages.Read(group);
    chunk.leaves[0].bytes = *bytes;
    chunk.owner = bytes;
    return chunk;
  }

  ScratchBlocks pages;
  std::vector<EncodedColumn> chunks;
};

}  // namespace

TableSort::TableSort(const WriteTarget& target, const Shape& shape, Tools tools)
    : target_(target), tools_(std::move(tools)), column_count_(shape.types.size()) {
  const Cancellation& cancel = tools_.session.cancel();
  if (ColumnSorter::Suits(shape.types, shape.key_columns, shape.most_rows, tools_.memory_bytes)) {
    // Rows with equal keys keep the order of their arrival there.
    std::vector<size_t> keys(shape.key_columns.begin(),
                             shape.key_columns.end() - static_cast<ptrdiff_t>(target.keys_in_order));
    by_columns_.emplace(shape.types, std::move(keys), shape.shares, tools_.scratch_dir, cancel);
  } else {
    by_rows_.emplace(shape.types, shape.key_columns, tools_.limits, tools_.resources.EncodersFor(target),
                     tools_.scratch_dir, cancel);
  }
}

void TableSort::Add(size_t share, duckdb::DataChunk& rows) {
  tools_.session.cancel().ThrowIfCanceled();
  by_columns_ ? by_columns_->Add(share, rows) : by_rows_->Add(rows);
}

void TableSort::EndShare(size_t share) {
  if (by_columns_) by_columns_->EndShare(share);
}

bool TableSort::PrepareToWrite() {
  if (by_columns_) return by_columns_->decoded_bytes() <= tools_.limits.run_bytes;
  if (by_rows_->fits_one_run()) return true;
  by_rows_->FreeMemory();
  return false;
}

std::vector<catalog::pb::NewFile> TableSort::Write(std::vector<uint64_t> file_rows, const VisitNumbers& last_column) {
  if (by_rows_) return WriteByRows(file_rows, last_column);
  if (file_rows.empty()) {
    const uint64_t most = target_.table.options.file_rows() > 0 ? target_.table.options.file_rows() : UINT64_MAX;
    for (uint64_t left = by_columns_->rows(); left > 0; left -= file_rows.back())
      file_rows.push_back(std::min(left, most));
  }
  return WriteByColumns(file_rows, last_column);
}

std::vector<catalog::pb::NewFile> TableSort::WriteByRows(std::span<const uint64_t> file_rows,
                                                         const VisitNumbers& last_column) {
  TableWriter writer(tools_.session, tools_.resources, target_, tools_.scratch_dir);
  for (const uint64_t rows : file_rows) writer.PlanFile(rows);
  by_rows_->Drain([&](SizedChunk chunk) {
    duckdb::DataChunk& rows = *chunk.rows;
    if (last_column) last_column({duckdb::FlatVector::GetData<int64_t>(rows.data.back()), rows.size()});
    for (; rows.ColumnCount() > target_.table.columns.size(); rows.data.pop_back())
      chunk.bytes -= DecodedBytes(rows.data.back(), rows.size());
    writer.Append(std::move(chunk));
  });
  return writer.Finish();
}

std::vector<catalog::pb::NewFile> TableSort::WriteByColumns(std::span<const uint64_t> file_rows,
                                                            const VisitNumbers& last_column) {
  ColumnSorter& sorter = *by_columns_;
  WriteResources& resources = tools_.resources;
  // No row group is ever decoded whole here, so it may be larger than those of a stream of rows. A later change must
  // still be able to hold one.
  sorter.Sort(file_rows, kRowGroupRows, std::min(2 * kRowGroupBytes, resources.encoder_bytes / 2 * 3));
  const uint64_t memory_bytes = tools_.memory_bytes - std::min(tools_.memory_bytes, sorter.bytes_of_places());
  const uint64_t bytes_of_thread = memory_bytes / resources.encoder_threads;
  if (last_column) {
    sorter.Take(column_count_ - 1, memory_bytes, [&](duckdb::Vector& numbers, size_t rows) {
      last_column({duckdb::FlatVector::GetData<int64_t>(numbers), rows});
    });
  }

  const RowGroupEncoder encoder(tools_.session.context(), target_.table.columns, tools_.scratch_dir);
  std::deque<WaitingColumn> columns;
  const auto encode = [&](size_t position, WaitingColumn& column) {
    sorter.Take(position, bytes_of_thread,
                [&](duckdb::Vector& values, size_t rows) { column.Add(encoder.EncodeColumn(position, values, rows)); });
  };
  // A small sort stays on this thread, so that it never queues behind a large one.
  const bool is_small = sorter.decoded_bytes() <= tools_.limits.run_bytes;
  OrderedTasks<void> tasks(resources.EncodersFor(target_), 2 * resources.encoder_threads, UINT64_MAX);
  for (size_t position = 0; position < target_.table.columns.size(); ++position) {
    WaitingColumn& column = columns.emplace_back(sorter.space());
    if (is_small) {
      encode(position, column);
      continue;
    }
    if (tasks.full()) tasks.TakeOldest();
    tasks.Submit(0, [&, position] {
      if (tools_.limits.gives_way) RunBehindQueries();
      encode(position, column);
    });
  }
  while (!tasks.empty()) tasks.TakeOldest();

  FileWriter files(tools_.session.context(), resources, target_, tools_.scratch_dir, tools_.session.cancel());
  auto file = file_rows.begin();
  for (uint64_t rows_of_file = 0; const auto& [number, group] : std::views::enumerate(sorter.groups())) {
    EncodedRowGroup encoded{group.rows};
    for (WaitingColumn& column : columns) encoded.columns.push_back(column.Take(number));
    files.Append(encoded);
    rows_of_file += group.rows;
    if (rows_of_file == *file || files.is_full()) files.EndFile();
    if (rows_of_file == *file) rows_of_file -= *file++;
  }
  return files.Finish();
}

}  // namespace varve::load
