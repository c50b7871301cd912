#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "load/support/ordered_tasks.h"
#include "load/support/sized_chunk.h"

namespace varve::load {

struct EncodingLimits {
  size_t threads = 1;
  // Of the decoded rows that wait or are at work. Encoding them takes about four times as much.
  uint64_t bytes = 0;
  uint64_t file_rows = UINT64_MAX;
  bool gives_way = true;  // To queries.
};

// Cuts a stream of rows into row groups, has them encoded in parallel, and gives them out in order. For one thread.
class RowGroupLine {
 public:
  // This gives an encoded row group out, on the line's own thread.
  using Deliver = std::move_only_function<void(bool has_last_row_of_file)>;
  // This does the costly part of writing a row group, on any thread.
  using Encode = std::function<Deliver(Chunks)>;

  RowGroupLine(ThreadPool& pool, const EncodingLimits& limits, Encode encode);

  // Before any row is appended: the length of one more file, in place of the limit.
  void PlanFile(uint64_t rows) { planned_.push_back(rows); }
  void Append(SizedChunk chunk);
  void AppendCopy(duckdb::DataChunk& rows);
  void Finish();

 private:
  struct Encoded {
    Deliver deliver;
    bool ends_file = false;
  };

  uint64_t FileLimit() const { return planned_.empty() ? limits_.file_rows : planned_.front(); }
  // The rows that the current row group can still take.
  uint64_t Room() const;
  void Gather(SizedChunk chunk);
  void EndRowGroup();
  void MakeRoomForGathered();
  void TakeOldest();

  const EncodingLimits limits_;
  const uint64_t group_bytes_;
  const Encode encode_;
  std::deque<uint64_t> planned_;
  Chunks gathered_;
  uint64_t gathered_rows_ = 0;
  uint64_t gathered_bytes_ = 0;
  uint64_t file_rows_ = 0;  // Includes the gathered rows.
  OrderedTasks<Encoded> encodings_;
};

}  // namespace varve::load
