#include "load/write/file_writer.h"

#include <span>

#include "base/files.h"
#include "base/time.h"
#include "catalog/stored_places.h"
#include "load/write/parquet_format.h"
#include "scan/footer.h"
#include "sql/copies/copy_columns.h"
#include "sql/hidden_columns.h"

namespace varve::load {
namespace {

constexpr size_t kMaxUploadsPerLoad = WriteResources::kUploadThreads / 2;
constexpr uint64_t kMaxUploadBytesPerLoad = 4 * kFileBytes;
// A larger write is a backfill, and most of it will not be read soon.
constexpr uint64_t kMostShownBytes = 256 << 20;
constexpr Duration kLongestWarming = 2s;

void Measure(const std::filesystem::path& path, uint64_t chunks_end, catalog::pb::DataFile& entry) {
  const File file(path, O_RDONLY);
  entry.set_bytes(file.Size());
  std::string footer(entry.bytes() - chunks_end, '\0');
  file.ReadAt(chunks_end, footer);
  entry.set_footer_bytes(footer.size());
  entry.set_footer_checksum(catalog::ChecksumOf(footer));
}

// DuckDB's writer does not show the chunks' bytes, so they are read back.
void AppendChecksums(duckdb::ParquetWriter& writer, const duckdb_parquet::RowGroup& group, std::string& list) {
  writer.GetWriter().Flush();
  const File file(writer.GetFileName(), O_RDONLY);
  for (const duckdb_parquet::ColumnChunk& column : group.columns) {
    const store::ByteRange range = scan::RangeOf(column.meta_data);
    const auto chunk = std::make_unique_for_overwrite<char[]>(range.length);
    file.ReadAt(range.offset, {chunk.get(), range.length});
    catalog::AppendChunkChecksum({chunk.get(), range.length}, list);
  }
}

}  // namespace

ThreadPool& WriteResources::EncodersFor(const WriteTarget& target) {
  if (!target.is_hurried) return encoders;
  // Made by a hurried caller, since a pool starts its first thread at once.
  std::call_once(hurried_encoders_made, [&] { hurried_encoders.emplace(encoder_threads); });
  return hurried_encoders.value();
}

FileWriter::FileWriter(duckdb::ClientContext& context, WriteResources& resources, const WriteTarget& target,
                       std::filesystem::path scratch_dir, const Cancellation& cancel)
    : context_(context),
      store_(*resources.store),
      on_file_(resources.on_file),
      target_(target),
      scratch_dir_(std::move(scratch_dir)),
      cancel_(cancel),
      uploads_(resources.uploaders, kMaxUploadsPerLoad, kMaxUploadBytesPerLoad) {}

void FileWriter::Append(EncodedRowGroup& group) {
  if (!open_) {
    const std::filesystem::path path = scratch_dir_ / fmt::format("output-{}", files_.size());
    VARVE_CHECK(catalog::AreAllStored(target_.table.columns));
    open_.emplace(path, NewParquetWriter(context_, target_.table.columns, path),
                  std::vector<ColumnSummary>(group.summaries.size()));
  }
  open_->writer->FlushRowGroup(group.pages);
  AppendChecksums(*open_->writer, group.pages.row_group, open_->checksums);
  open_->rows += group.rows;
  for (size_t i = 0; i < group.summaries.size(); ++i) open_->summaries[i].Merge(group.summaries[i]);
  if (open_->writer->FileSize() >= kFileBytes) EndFile();
}

void FileWriter::EndFile() {
  if (!open_) return;
  const uint64_t chunks_end = open_->writer->GetWriter().GetTotalWritten();
  open_->writer->WriteData(duckdb::const_data_ptr_cast(open_->checksums.data()), open_->checksums.size());
  open_->writer->Finalize();
  Publish(open_->path, chunks_end, open_->rows, open_->writer->NumberOfRowGroups(), open_->summaries);
  open_.reset();
}

void FileWriter::Publish(const std::filesystem::path& path, uint64_t chunks_end, uint64_t rows, size_t row_groups,
                         const std::vector<ColumnSummary>& summaries) {
  catalog::pb::NewFile& file = files_.emplace_back();
  catalog::pb::DataFile& entry = *file.mutable_file();
  entry.set_id(target_.new_file_id());
  entry.set_row_count(rows);
  entry.set_row_groups(row_groups);
  Measure(path, chunks_end, entry);
  for (size_t i = 0; i < summaries.size(); ++i) {
    *file.add_stats() = summaries[i].ToStats(target_.table.columns[i].id());
  }

  while (uploads_.full() || uploads_.oldest_is_done()) uploads_.TakeOldest();
  cancel_.ThrowIfCanceled();
  Show(path, entry);
  uploads_.Submit(entry.bytes(), [&store = store_, key = catalog::DataKey(entry.id()), path] {
    store.PutFile(key, path);
    std::filesystem::remove(path);
  });
}

void FileWriter::Show(const std::filesystem::path& path, const catalog::pb::DataFile& entry) {
  const bool is_derived = std::ranges::any_of(target_.table.columns, [](const catalog::pb::Column& column) {
    return column.id() == sql::kIsCellColumn || column.id() == sql::kSourceColumn;
  });
  const bool warms_first = target_.warms_first || is_derived;
  if (!on_file_ || (shown_bytes_ >= kMostShownBytes && !warms_first)) return;
  shown_bytes_ += entry.bytes();
  File content(path, O_RDONLY);
  std::vector<store::ByteRange> chunks = scan::CachedRanges(entry, content);
  WrittenFile file{entry, std::move(content), std::move(chunks)};
  if (is_derived) file.expected_columns = target_.table.columns;
  if (warms_first) shown_.push_back(file.in_use.get_future());
  on_file_(std::move(file));
}

std::vector<catalog::pb::NewFile> FileWriter::Finish() {
  EndFile();
  while (!uploads_.empty()) uploads_.TakeOldest();
  for (const Instant deadline = Now() + kLongestWarming; const auto& file : shown_) file.wait_until(deadline);
  return std::move(files_);
}

}  // namespace varve::load
