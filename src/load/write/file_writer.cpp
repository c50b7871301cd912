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
// Smaller chunks are written together.
constexpr size_t kBufferBytes = 256 << 10;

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

void FileWriter::BeginFile() {
  const std::vector<catalog::pb::Column>& columns = target_.table.columns;
  VARVE_CHECK(catalog::AreAllStored(columns));
  // DuckDB's writer knows how Parquet spells each type.
  if (!empty_file_) empty_file_ = MetadataOf(TakeFile(*NewParquetWriter(context_, columns, scratch_dir_ / "schema")));
  const std::filesystem::path path = scratch_dir_ / fmt::format("output-{}", files_.size());
  open_.emplace(path, File::Scratch(path), *empty_file_, std::vector<ColumnSummary>(columns.size()));
  Write(catalog::kParquetMagic);
}

void FileWriter::Write(std::string_view bytes) {
  open_->bytes += bytes.size();
  if (open_->unwritten.size() + bytes.size() <= kBufferBytes) {
    open_->unwritten += bytes;
    return;
  }
  open_->file.Write(open_->unwritten);
  open_->unwritten.clear();
  open_->file.Write(bytes);
}

void FileWriter::Append(const EncodedRowGroup& group) {
  if (!open_) BeginFile();
  VARVE_CHECK(group.columns.size() == target_.table.columns.size());
  duckdb_parquet::RowGroup& described = open_->metadata.row_groups.emplace_back();
  described.num_rows = static_cast<int64_t>(group.rows);
  described.__set_file_offset(static_cast<int64_t>(open_->bytes));
  open_->metadata.num_rows += described.num_rows;
  const std::vector<std::string> names = NamesInFile(target_.table.columns);
  for (size_t i = 0; i < group.columns.size(); ++i) {
    for (const EncodedColumn::Leaf& leaf : group.columns[i].leaves) AppendLeaf(leaf, names[i]);
    open_->summaries[i].Merge(group.columns[i].summary);
  }
  described.__set_total_compressed_size(static_cast<int64_t>(open_->bytes) - described.file_offset);
}

void FileWriter::AppendLeaf(const EncodedColumn::Leaf& leaf, const std::string& column_name) {
  duckdb_parquet::RowGroup& group = open_->metadata.row_groups.back();
  duckdb_parquet::ColumnMetaData& pages = group.columns.emplace_back(leaf.metadata).meta_data;
  VARVE_CHECK(std::cmp_equal(leaf.bytes.size(), pages.total_compressed_size));
  const auto shift = static_cast<int64_t>(open_->bytes - scan::RangeOf(pages).offset);
  pages.data_page_offset += shift;
  if (pages.__isset.dictionary_page_offset) pages.dictionary_page_offset += shift;
  pages.path_in_schema.at(0) = column_name;
  group.total_byte_size += pages.total_uncompressed_size;
  catalog::AppendChunkChecksum(leaf.bytes, open_->checksums);
  Write(leaf.bytes);
}

void FileWriter::EndFile() {
  if (!open_) return;
  // Parquet leaves the bounds of chunks undefined unless the footer names each leaf's order.
  duckdb_parquet::ColumnOrder order_of_type;
  order_of_type.__set_TYPE_ORDER({});
  open_->metadata.__set_column_orders(std::vector(open_->metadata.row_groups.at(0).columns.size(), order_of_type));
  std::string footer = std::move(open_->checksums);
  const uint32_t length = AppendThrift(open_->metadata, footer);
  footer.append(reinterpret_cast<const char*>(&length), sizeof length).append(catalog::kParquetMagic);
  Write(footer);
  open_->file.Write(open_->unwritten);

  catalog::pb::NewFile& file = files_.emplace_back();
  catalog::pb::DataFile& entry = *file.mutable_file();
  entry.set_id(target_.new_file_id());
  entry.set_row_count(open_->metadata.num_rows);
  entry.set_row_groups(open_->metadata.row_groups.size());
  entry.set_bytes(open_->bytes);
  entry.set_footer_bytes(footer.size());
  entry.set_footer_checksum(catalog::ChecksumOf(footer));
  for (size_t i = 0; i < open_->summaries.size(); ++i)
    *file.add_stats() = open_->summaries[i].ToStats(target_.table.columns[i].id());
  const std::filesystem::path path = std::move(open_->path);
  open_.reset();
  Upload(path, entry);
}

void FileWriter::Upload(const std::filesystem::path& path, const catalog::pb::DataFile& entry) {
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
  if (!on_file_ || target_.is_interim || (shown_bytes_ >= kMostShownBytes && !warms_first)) return;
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
