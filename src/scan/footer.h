#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/files.h"
#include "catalog/files/file_checksums.h"
#include "scan/file_schema.h"
#include "scan/integer_bounds.h"
#include "scan/resident_forms.h"
#include "store/object_store.h"

namespace varve::scan {

// What a scan needs to know of one column chunk, in a tenth of the memory that Parquet's own structure takes.
struct ChunkInfo {
  store::ByteRange range;
  uint64_t checksum = catalog::kUnchecked;
  uint64_t uncompressed_bytes = 0;
  int64_t values = 0;
  duckdb_parquet::CompressionCodec::type codec = duckdb_parquet::CompressionCodec::UNCOMPRESSED;
  bool has_few_values = false;  // By the size of its dictionary.
  std::optional<uint64_t> null_count;
  // In Parquet's encoding. They enclose the values, and our writer leaves them out if there is a NaN.
  std::optional<std::pair<std::string, std::string>> bounds;
};

struct RowGroupInfo {
  uint64_t first_row = 0;
  uint64_t rows = 0;
  std::vector<ChunkInfo> chunks;

  store::ByteRange range() const {
    if (chunks.empty()) return {};
    const uint64_t start = chunks.front().range.offset;
    return {start, chunks.back().range.offset + chunks.back().range.length - start};
  }
  std::span<const ChunkInfo> ChunksOf(const FileColumn& column) const {
    return std::span(chunks).subspan(column.first_leaf, column.leaf_count);
  }
};

struct Footer {
  std::shared_ptr<const FileSchema> schema;
  std::vector<RowGroupInfo> row_groups;
  std::unique_ptr<ResidentForms> resident;
  std::unique_ptr<FileOrder> order;
  std::unique_ptr<IntegerBounds> integer_bounds;
  size_t memory_bytes = 0;
};

// `bytes` are the last footer_bytes of `file`. Throws XX001 if they do not describe it.
Footer ParseFooter(const catalog::pb::DataFile& file, std::string_view bytes, FileSchemas& schemas);

duckdb_parquet::FileMetaData DecodeFooter(const catalog::pb::DataFile& file, std::string_view bytes);

store::ByteRange RangeOf(const duckdb_parquet::ColumnMetaData& chunk);
// The chunk's bounds as values of the file's own type, if it has them.
std::optional<std::pair<duckdb::Value, duckdb::Value>> ValueRange(const ChunkInfo& chunk,
                                                                  const duckdb::ParquetColumnSchema& schema);

// All that scans may ask the cache for, of a file that has just been written: the footer first.
std::vector<store::ByteRange> CachedRanges(const catalog::pb::DataFile& file, const File& content);

}  // namespace varve::scan
