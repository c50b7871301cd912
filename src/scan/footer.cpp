#include "scan/footer.h"

#include <parquet_statistics.hpp>

#include "base/error.h"
#include "scan/file_bytes.h"
#include "scan/thrift_source.h"

namespace varve::scan {
namespace {

constexpr int64_t kSmallDictionaryBytes = 32 << 10;

ChunkInfo Summarize(duckdb_parquet::ColumnMetaData& chunk) {
  ChunkInfo info{.range = RangeOf(chunk),
                 .uncompressed_bytes = static_cast<uint64_t>(chunk.total_uncompressed_size),
                 .values = chunk.num_values,
                 .codec = chunk.codec};
  info.has_few_values = chunk.__isset.dictionary_page_offset &&
                        chunk.data_page_offset - chunk.dictionary_page_offset < kSmallDictionaryBytes;
  duckdb_parquet::Statistics& statistics = chunk.statistics;
  if (statistics.__isset.null_count) info.null_count = statistics.null_count;
  if (statistics.__isset.min_value && statistics.__isset.max_value) {
    info.bounds.emplace(std::move(statistics.min_value), std::move(statistics.max_value));
  }
  return info;
}

}  // namespace

duckdb_parquet::FileMetaData DecodeFooter(const catalog::pb::DataFile& file, std::string_view bytes) {
  std::string_view parquet = catalog::SplitFooter(file, bytes).parquet;
  try {
    return TakeThrift<duckdb_parquet::FileMetaData>(parquet);
  } catch (const std::exception& error) {
    throw catalog::Damaged(file, error.what());
  }
}

store::ByteRange RangeOf(const duckdb_parquet::ColumnMetaData& chunk) {
  const int64_t offset = chunk.__isset.dictionary_page_offset ? chunk.dictionary_page_offset : chunk.data_page_offset;
  return {static_cast<uint64_t>(offset), static_cast<uint64_t>(chunk.total_compressed_size)};
}

std::optional<std::pair<duckdb::Value, duckdb::Value>> ValueRange(const ChunkInfo& chunk,
                                                                  const duckdb::ParquetColumnSchema& schema) {
  if (!chunk.bounds) return std::nullopt;
  duckdb::Value min = duckdb::ParquetStatisticsUtils::ConvertValue(schema.type, schema, chunk.bounds->first);
  duckdb::Value max = duckdb::ParquetStatisticsUtils::ConvertValue(schema.type, schema, chunk.bounds->second);
  if (min.IsNull() || max.IsNull()) return std::nullopt;
  return std::pair(std::move(min), std::move(max));
}

Footer ParseFooter(const catalog::pb::DataFile& file, std::string_view bytes, FileSchemas& schemas) {
  duckdb_parquet::FileMetaData metadata = DecodeFooter(file, bytes);
  Footer footer{.schema = schemas.Get(metadata.schema),
                .resident = std::make_unique<ResidentForms>(metadata.row_groups.size()),
                .order = std::make_unique<FileOrder>(file.id(), metadata.row_groups.size()),
                .memory_bytes = sizeof(Footer)};
  footer.integer_bounds = std::make_unique<IntegerBounds>(footer.schema->leaf_count());
  const std::vector<catalog::ChunkChecksum> checksums = catalog::SplitFooter(file, bytes).chunks;
  size_t chunks = 0;
  uint64_t rows = 0;
  for (duckdb_parquet::RowGroup& source : metadata.row_groups) {
    if (source.columns.size() != footer.schema->leaf_count()) throw catalog::Damaged(file, "a row group lacks columns");
    RowGroupInfo& group = footer.row_groups.emplace_back(rows, source.num_rows);
    rows += group.rows;
    group.chunks.reserve(source.columns.size());
    for (duckdb_parquet::ColumnChunk& column : source.columns) {
      ChunkInfo& chunk = group.chunks.emplace_back(Summarize(column.meta_data));
      if (!checksums.empty()) chunk.checksum = checksums.at(chunks++).checksum;
      if (chunk.range.offset > file.bytes() || chunk.range.length > file.bytes() - chunk.range.offset) {
        throw catalog::Damaged(file, "a column chunk lies outside it");
      }
      footer.memory_bytes += sizeof chunk + ResidentForms::kBytesPerChunk;
      if (chunk.bounds) footer.memory_bytes += chunk.bounds->first.size() + chunk.bounds->second.size();
    }
  }
  if (rows != file.row_count() || footer.row_groups.size() != file.row_groups()) {
    throw catalog::Damaged(file, "its rows differ from those that were committed");
  }
  return footer;
}

std::vector<store::ByteRange> CachedRanges(const catalog::pb::DataFile& file, const File& content) {
  if (IsOneChunk(file)) return {{0, file.bytes()}};
  std::vector<store::ByteRange> ranges = {FooterRange(file)};
  std::string footer(file.footer_bytes(), '\0');
  content.ReadAt(ranges.front().offset, footer);
  for (duckdb_parquet::RowGroup& group : DecodeFooter(file, footer).row_groups) {
    for (duckdb_parquet::ColumnChunk& column : group.columns) ranges.push_back(RangeOf(column.meta_data));
  }
  return ranges;
}

}  // namespace varve::scan
