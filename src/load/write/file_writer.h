#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "base/cancel.h"
#include "base/files.h"
#include "load/support/ordered_tasks.h"
#include "load/write/encoded_column.h"
#include "load/write/write_target.h"
#include "load/write/written_file.h"
#include "store/object_store.h"

namespace varve::load {

// What the loads of one process share.
struct WriteResources {
  ThreadPool& EncodersFor(const WriteTarget& target);

  std::shared_ptr<store::ObjectStore> store;
  size_t encoder_threads = 1;
  uint64_t encoder_bytes = 0;  // For each load: the decoded rows that may wait or be at work.
  WrittenFileWatcher on_file;
  ThreadPool encoders{encoder_threads};
  ThreadPool uploaders = ThreadPool::ForTransfers(kUploadThreads);
  std::once_flag hurried_encoders_made;
  std::optional<ThreadPool> hurried_encoders;

  static constexpr size_t kUploadThreads = 256;
};

// Appends row groups to one local file after another, and uploads each while the next is written. For one thread.
class FileWriter {
 public:
  FileWriter(duckdb::ClientContext& context, WriteResources& resources, const WriteTarget& target,
             std::filesystem::path scratch_dir, const Cancellation& cancel);

  void Append(const EncodedRowGroup& group);
  // Whether the file that has been begun has reached its size.
  bool is_full() const { return open_ && open_->bytes >= kFileBytes; }
  // Does nothing if no file has been begun.
  void EndFile();
  // Returns once all the files are in the store.
  std::vector<catalog::pb::NewFile> Finish();

 private:
  struct OpenFile {
    std::filesystem::path path;
    File file;
    duckdb_parquet::FileMetaData metadata;
    std::vector<ColumnSummary> summaries;
    std::string checksums;
    uint64_t bytes = 0;  // These include the unwritten ones.
    std::string unwritten;
  };

  void BeginFile();
  void Write(std::string_view bytes);
  void AppendLeaf(const EncodedColumn::Leaf& leaf, const std::string& column_name);
  void Upload(const std::filesystem::path& path, const catalog::pb::DataFile& entry);
  void Show(const std::filesystem::path& path, const catalog::pb::DataFile& entry);

  duckdb::ClientContext& context_;
  store::ObjectStore& store_;
  const WrittenFileWatcher& on_file_;
  const WriteTarget& target_;
  const std::filesystem::path scratch_dir_;
  const Cancellation& cancel_;
  std::optional<duckdb_parquet::FileMetaData> empty_file_;
  std::optional<OpenFile> open_;
  std::vector<catalog::pb::NewFile> files_;
  uint64_t shown_bytes_ = 0;
  std::vector<std::future<void>> shown_;
  OrderedTasks<void> uploads_;
};

}  // namespace varve::load
