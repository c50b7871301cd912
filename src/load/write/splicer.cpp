#include "load/write/splicer.h"

#include "base/thread_priority.h"
#include "scan/footer.h"

namespace varve::load {
namespace {

namespace thrift = duckdb_apache::thrift;

constexpr std::string_view kOutputName = "spliced";

// Finishes the writer's file, and gives it in place of keeping it on the disk.
std::string TakeFile(duckdb::ParquetWriter& writer) {
  writer.Finalize();
  std::string content = ReadFile(writer.GetFileName());
  std::filesystem::remove(writer.GetFileName());
  return content;
}

duckdb_parquet::FileMetaData MetadataOf(std::string_view file) {
  const auto length =
      duckdb::Load<uint32_t>(duckdb::const_data_ptr_cast(file.data() + file.size() - catalog::kTailBytes));
  return scan::DecodeFooter({}, file.substr(file.size() - catalog::kTailBytes - length));
}

std::string EncodeFooter(const duckdb_parquet::FileMetaData& metadata) {
  struct Sink : thrift::transport::TVirtualTransport<Sink> {
    // NOLINTNEXTLINE(bugprone-derived-method-shadowing-base-method): how Thrift dispatches.
    void write(const uint8_t* data, uint32_t size) { bytes.append(reinterpret_cast<const char*>(data), size); }
    std::string bytes;
  };
  const auto sink = std::make_shared<Sink>();
  thrift::protocol::TCompactProtocolT<Sink> protocol(sink);
  const uint32_t length = metadata.write(&protocol);
  sink->bytes.append(reinterpret_cast<const char*>(&length), sizeof length).append(catalog::kParquetMagic);
  return std::move(sink->bytes);
}

}  // namespace

Splicer::Splicer(LoadSession& session, WriteResources& resources, const WriteTarget& target,
                 const std::filesystem::path& scratch_dir)
    : context_(session.context()),
      columns_(target.table.columns),
      scratch_dir_(scratch_dir),
      metadata_(MetadataOf(TakeFile(*NewParquetWriter(context_, columns_, scratch_dir / "schema")))),
      summaries_(columns_.size()),
      output_(File::Scratch(scratch_dir / kOutputName)),
      written_(catalog::kParquetMagic.size()),
      files_(context_, resources, target, scratch_dir, session.cancel()),
      encodings_(resources.encoders, 2 * resources.encoder_threads, resources.encoder_bytes) {
  output_.Write(catalog::kParquetMagic);
}

void Splicer::Append(SplicedRowGroup group) {
  const uint64_t bytes = group.bytes;
  encodings_.Submit(bytes, [this, group = std::move(group), number = appended_++] mutable {
    RunBehindQueries();
    return Encode(std::move(group), scratch_dir_ / fmt::format("patch-{}", number));
  });
  while (encodings_.full() || encodings_.oldest_is_done()) Write(encodings_.TakeOldest());
}

Splicer::Patched Splicer::Encode(SplicedRowGroup group, const std::filesystem::path& dir) const {
  std::vector<catalog::pb::Column> fresh;
  for (size_t i = 0; i < columns_.size(); ++i) {
    if (!group.kept[i]) fresh.push_back(columns_[i]);
  }
  if (fresh.empty()) return {.group = std::move(group)};
  const RowGroupEncoder encoder(context_, fresh, EmptiedDir(dir));
  const std::unique_ptr<EncodedRowGroup> encoded = encoder.Encode(std::exchange(group.fresh, {}));
  const auto writer = NewParquetWriter(context_, fresh, dir / "patch");
  writer->FlushRowGroup(encoded->pages);
  return {std::move(group), TakeFile(*writer), std::move(encoded->summaries)};
}

void Splicer::Write(Patched patched) {
  duckdb_parquet::RowGroup& group = metadata_.row_groups.emplace_back();
  group.num_rows = static_cast<int64_t>(patched.group.rows);
  group.__set_file_offset(written_);
  metadata_.num_rows += group.num_rows;

  duckdb::vector<duckdb_parquet::ColumnChunk> leaves;
  if (!patched.patch.empty()) leaves = MetadataOf(patched.patch).row_groups.at(0).columns;
  auto leaf = leaves.begin();
  auto summary = patched.summaries.begin();
  for (size_t i = 0; i < columns_.size(); ++i) {
    if (std::optional<KeptChunk>& kept = patched.group.kept[i]) {
      kept->metadata.meta_data.path_in_schema = {columns_[i].name()};
      WriteChunk(std::move(kept->metadata), kept->bytes);
      summaries_[i].Merge(kept->summary);
      continue;
    }
    for (; leaf != leaves.end() && leaf->meta_data.path_in_schema.at(0) == columns_[i].name(); ++leaf) {
      const store::ByteRange range = scan::RangeOf(leaf->meta_data);
      WriteChunk(*leaf, std::string_view(patched.patch).substr(range.offset, range.length));
    }
    summaries_[i].Merge(*summary++);
  }
  VARVE_CHECK(leaf == leaves.end());
  group.__set_total_compressed_size(written_ - group.file_offset);
}

void Splicer::WriteChunk(duckdb_parquet::ColumnChunk chunk, std::string_view bytes) {
  duckdb_parquet::ColumnMetaData& pages = chunk.meta_data;
  VARVE_CHECK(std::cmp_equal(bytes.size(), pages.total_compressed_size));
  const int64_t shift = written_ - static_cast<int64_t>(scan::RangeOf(pages).offset);
  pages.data_page_offset += shift;
  if (pages.__isset.dictionary_page_offset) pages.dictionary_page_offset += shift;
  output_.Write(bytes);
  catalog::AppendChunkChecksum(bytes, checksums_);
  written_ += pages.total_compressed_size;
  duckdb_parquet::RowGroup& group = metadata_.row_groups.back();
  group.total_byte_size += pages.total_uncompressed_size;
  group.columns.push_back(std::move(chunk));
}

std::vector<catalog::pb::NewFile> Splicer::Finish() {
  while (!encodings_.empty()) Write(encodings_.TakeOldest());
  if (metadata_.row_groups.empty()) return {};
  output_.Write(checksums_ + EncodeFooter(metadata_));
  files_.Publish(scratch_dir_ / kOutputName, written_, metadata_.num_rows, metadata_.row_groups.size(), summaries_);
  return files_.Finish();
}

}  // namespace varve::load
