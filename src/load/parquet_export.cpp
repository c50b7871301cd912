#include "load/parquet_export.h"

#include "base/thread_priority.h"
#include "embedded/instance.h"
#include "load/ordered_tasks.h"
#include "load/row_group_encoder.h"
#include "load/sized_chunk.h"

namespace varve::load {
namespace {

constexpr size_t kEncoderThreads = 4;
constexpr uint64_t kEncodingBytes = 2 * kRowGroupBytes;
// Far above what the rows in flight take. The node's own limit is the one that binds.
constexpr uint64_t kInstanceBytes = 2ULL << 30;

class Exporter {
 public:
  Exporter(const std::vector<catalog::pb::Column>& columns, const ExportFiles& files)
      : columns_(columns),
        files_(files),
        database_(nullptr,
                  embedded::InstanceConfig({.scratch_dir = files.dir / "spill", .memory_bytes = kInstanceBytes}).get()),
        encoder_(*connection_.context, columns, files.dir) {}

  void Append(const duckdb::DataChunk& rows) {
    auto copy = duckdb::make_uniq<duckdb::DataChunk>();
    copy->Initialize(duckdb::Allocator::DefaultAllocator(), rows.GetTypes(), rows.size());
    rows.Copy(*copy);
    SizedChunk sized(std::move(copy));
    gathered_rows_ += rows.size();
    gathered_bytes_ += sized.bytes;
    gathered_.push_back(std::move(sized.rows));
    if (gathered_rows_ >= kRowGroupRows || gathered_bytes_ >= kRowGroupBytes) EndRowGroup();
  }

  void Finish() {
    if (!gathered_.empty()) EndRowGroup();
    while (!encodings_.empty()) Write(*encodings_.TakeOldest());
    if (files_begun_ == 0) BeginFile();
    if (writer_) EndFile();
  }

 private:
  void EndRowGroup() {
    gathered_rows_ = 0;
    encodings_.Submit(std::exchange(gathered_bytes_, 0), [this, chunks = std::exchange(gathered_, {})] mutable {
      RunBehindQueries();
      return encoder_.Encode(std::move(chunks));
    });
    while (encodings_.full() || encodings_.oldest_is_done()) Write(*encodings_.TakeOldest());
  }

  void Write(EncodedRowGroup& group) {
    if (!writer_) BeginFile();
    writer_->FlushRowGroup(group.pages);
    if (writer_->FileSize() >= files_.bytes_each) EndFile();
  }

  void BeginFile() {
    path_ = files_.dir / fmt::format("output-{}", files_begun_++);
    writer_ = NewParquetWriter(*connection_.context, columns_, path_);
  }

  void EndFile() {
    std::exchange(writer_, nullptr)->Finalize();
    files_.take(path_);
  }

  const std::vector<catalog::pb::Column>& columns_;
  const ExportFiles& files_;
  duckdb::DuckDB database_;
  duckdb::Connection connection_{database_};
  const RowGroupEncoder encoder_;
  Chunks gathered_;
  uint64_t gathered_rows_ = 0;
  uint64_t gathered_bytes_ = 0;
  size_t files_begun_ = 0;
  std::filesystem::path path_;
  std::unique_ptr<duckdb::ParquetWriter> writer_;
  ThreadPool threads_{kEncoderThreads};
  OrderedTasks<std::unique_ptr<EncodedRowGroup>> encodings_{threads_, 2 * kEncoderThreads, kEncodingBytes};
};

}  // namespace

uint64_t ExportParquet(const RowSource& rows, const std::vector<catalog::pb::Column>& columns,
                       const ExportFiles& files) {
  return embedded::IntoDuckDb([&] {
    Exporter exporter(columns, files);
    uint64_t count = 0;
    while (const duckdb::DataChunk* chunk = rows()) {
      if (chunk->size() > 0) exporter.Append(*chunk);
      count += chunk->size();
    }
    exporter.Finish();
    return count;
  });
}

}  // namespace varve::load
