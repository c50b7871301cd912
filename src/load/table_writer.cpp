#include "load/table_writer.h"

#include <algorithm>
#include <limits>

#include "base/thread_priority.h"
#include "load/parquet_format.h"

namespace varve::load {
namespace {

// A copy no larger than it need be: a small row group that kept whole chunks would hold far more than it counts.
duckdb::unique_ptr<duckdb::DataChunk> CopyRows(const duckdb::DataChunk& chunk, duckdb::idx_t begin, duckdb::idx_t end) {
  auto copy = duckdb::make_uniq<duckdb::DataChunk>();
  copy->Initialize(duckdb::Allocator::DefaultAllocator(), chunk.GetTypes(), end - begin);
  for (size_t i = 0; i < chunk.ColumnCount(); ++i) {
    duckdb::VectorOperations::Copy(chunk.data[i], copy->data[i], end, begin, 0);
  }
  copy->SetCardinality(end - begin);
  return copy;
}

}  // namespace

TableWriter::TableWriter(LoadSession& session, WriteResources& resources, const WriteTarget& target,
                         const std::filesystem::path& scratch_dir)
    : max_file_rows_(target.table.options.file_rows() > 0 ? target.table.options.file_rows()
                                                          : std::numeric_limits<uint64_t>::max()),
      encoder_(session.context(), target.table.columns, scratch_dir),
      files_(session.context(), resources, target, scratch_dir, session.cancel()),
      encodings_(resources.encoders, 2 * resources.encoder_threads, resources.encoder_bytes) {}

uint64_t TableWriter::Room() const { return std::min(kRowGroupRows - gathered_rows_, max_file_rows_ - file_rows_); }

void TableWriter::Append(SizedChunk chunk) {
  if (chunk.rows->size() <= Room() && chunk.rows->size() >= STANDARD_VECTOR_SIZE / 2) {
    Gather(std::move(chunk));
  } else {
    AppendCopy(*chunk.rows);
  }
}

void TableWriter::AppendCopy(const duckdb::DataChunk& rows) {
  for (duckdb::idx_t begin = 0; begin < rows.size();) {
    const duckdb::idx_t end = std::min<uint64_t>(rows.size(), begin + Room());
    Gather(SizedChunk(CopyRows(rows, begin, end)));
    begin = end;
  }
}

void TableWriter::Gather(SizedChunk chunk) {
  gathered_rows_ += chunk.rows->size();
  file_rows_ += chunk.rows->size();
  gathered_bytes_ += chunk.bytes;
  gathered_.push_back(std::move(chunk.rows));
  if (Room() > 0 && gathered_bytes_ < kRowGroupBytes) return;

  const bool ends_file = file_rows_ == max_file_rows_;
  if (ends_file) file_rows_ = 0;
  gathered_rows_ = 0;
  encodings_.Submit(std::exchange(gathered_bytes_, 0),
                    [this, ends_file, chunks = std::exchange(gathered_, {})] mutable {
                      RunBehindQueries();
                      return Encoded{encoder_.Encode(std::move(chunks)), ends_file};
                    });
  while (encodings_.full() || encodings_.oldest_is_done()) Write(encodings_.TakeOldest());
}

void TableWriter::Write(const Encoded& encoded) {
  files_.Append(*encoded.group);
  if (encoded.ends_file) files_.EndFile();
}

std::vector<catalog::pb::NewFile> TableWriter::Finish() {
  // On this thread, so that a small load never queues behind a large one.
  const auto last = gathered_.empty() ? nullptr : encoder_.Encode(std::move(gathered_));
  while (!encodings_.empty()) Write(encodings_.TakeOldest());
  if (last) files_.Append(*last);
  return files_.Finish();
}

}  // namespace varve::load
