#include "load/write/row_group_line.h"

#include <algorithm>

#include "base/thread_priority.h"
#include "load/write/parquet_format.h"

namespace varve::load {
namespace {

// So that row groups come out nearly full.
constexpr uint64_t kLeastChunksPerGroup = 4;

}  // namespace

RowGroupLine::RowGroupLine(ThreadPool& pool, const EncodingLimits& limits, Encode encode)
    : limits_(limits),
      group_bytes_(std::min(kRowGroupBytes, limits.bytes / 2)),
      encode_(std::move(encode)),
      encodings_(pool, 2 * limits.threads, limits.bytes) {}

uint64_t RowGroupLine::Room() const { return std::min(kRowGroupRows - gathered_rows_, FileLimit() - file_rows_); }

void RowGroupLine::Append(SizedChunk chunk) {
  const duckdb::idx_t rows = chunk.rows->size();
  if (rows <= Room() && rows >= STANDARD_VECTOR_SIZE / 2 && chunk.bytes <= group_bytes_ / kLeastChunksPerGroup) {
    Gather(std::move(chunk));
  } else {
    AppendCopy(*chunk.rows);
  }
}

void RowGroupLine::AppendCopy(duckdb::DataChunk& rows) {
  const RowBytes bytes(rows);
  for (duckdb::idx_t begin = 0; begin < rows.size();) {
    const duckdb::idx_t most = std::min<uint64_t>(rows.size() - begin, Room());
    const duckdb::idx_t count = bytes.Fitting(begin, most, group_bytes_ / kLeastChunksPerGroup);
    Gather(SizedChunk(CopyRows(rows, begin, begin + count)));
    begin += count;
  }
}

void RowGroupLine::Gather(SizedChunk chunk) {
  if (!gathered_.empty() && gathered_bytes_ + chunk.bytes > group_bytes_) EndRowGroup();
  gathered_rows_ += chunk.rows->size();
  file_rows_ += chunk.rows->size();
  gathered_bytes_ += chunk.bytes;
  gathered_.push_back(std::move(chunk.rows));
  if (Room() == 0) EndRowGroup();
}

void RowGroupLine::MakeRoomForGathered() {
  while (encodings_.oldest_is_done() || !encodings_.has_room_for(gathered_bytes_)) TakeOldest();
}

void RowGroupLine::EndRowGroup() {
  MakeRoomForGathered();
  const bool ends_file = file_rows_ == FileLimit();
  if (ends_file && !planned_.empty()) planned_.pop_front();
  if (ends_file) file_rows_ = 0;
  gathered_rows_ = 0;
  encodings_.Submit(std::exchange(gathered_bytes_, 0),
                    [this, ends_file, chunks = std::exchange(gathered_, {})] mutable {
                      if (limits_.gives_way) RunBehindQueries();
                      return Encoded{encode_(std::move(chunks)), ends_file};
                    });
}

void RowGroupLine::TakeOldest() {
  Encoded encoded = encodings_.TakeOldest();
  encoded.deliver(encoded.ends_file);
}

void RowGroupLine::Finish() {
  MakeRoomForGathered();
  // On this thread, so that a small load never queues behind a large one.
  Deliver last = gathered_.empty() ? nullptr : encode_(std::move(gathered_));
  while (!encodings_.empty()) TakeOldest();
  if (last) last(false);
}

}  // namespace varve::load
