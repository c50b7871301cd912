#include "load/write/parquet_format.h"

#include <duckdb/common/type_visitor.hpp>

#include "embedded/checked_files.h"
#include "embedded/column_type.h"

namespace varve::load {
namespace {

using duckdb::LogicalType;
using duckdb::LogicalTypeId;

constexpr auto kCodec = duckdb_parquet::CompressionCodec::LZ4_RAW;
constexpr duckdb::idx_t kMaxDictionaryBytes = 1 << 20;

}  // namespace

LogicalType StoredType(const LogicalType& type) {
  return duckdb::TypeVisitor::VisitReplace(type, [](const LogicalType& part) -> LogicalType {
    switch (part.id()) {
      // DuckDB would write the first two as doubles, drop an interval's microseconds and a time's zone, or refuse.
      case LogicalTypeId::HUGEINT:
      case LogicalTypeId::UHUGEINT:
      case LogicalTypeId::INTERVAL:
      case LogicalTypeId::TIME_TZ:
      case LogicalTypeId::TIME_NS:
      case LogicalTypeId::BIGNUM:
      case LogicalTypeId::BIT:
      case LogicalTypeId::ENUM:
        return LogicalType::VARCHAR;
      case LogicalTypeId::TIMESTAMP_SEC:
      case LogicalTypeId::TIMESTAMP_MS:
        return LogicalType::TIMESTAMP;
      case LogicalTypeId::ARRAY:
        return LogicalType::LIST(duckdb::ArrayType::GetChildType(part));
      default:
        return part;
    }
  });
}

std::unique_ptr<duckdb::ParquetWriter> NewParquetWriter(duckdb::ClientContext& context,
                                                        const std::vector<catalog::pb::Column>& columns,
                                                        const std::filesystem::path& path, Dictionaries dictionaries) {
  duckdb::vector<LogicalType> types;
  duckdb::vector<std::string> names;
  duckdb::ChildFieldIDs field_ids;
  for (const catalog::pb::Column& column : columns) {
    types.push_back(StoredType(embedded::ParseType(column.type())));
    names.push_back(column.name());
    field_ids.ids->emplace(column.name(), duckdb::FieldID(static_cast<int32_t>(column.id())));
  }
  duckdb::optional_idx max_dictionary_entries;
  if (dictionaries == Dictionaries::kOnlySmall) max_dictionary_entries = kSmallDictionaryEntries;
  if (dictionaries == Dictionaries::kNever) max_dictionary_entries = 0;
  return std::make_unique<duckdb::ParquetWriter>(
      context, embedded::ScratchFileSystem(), path, std::move(types), std::move(names), kCodec, std::move(field_ids),
      duckdb::vector<std::pair<std::string, std::string>>(), /*encryption_config=*/nullptr, max_dictionary_entries,
      kMaxDictionaryBytes, /*enable_bloom_filters=*/false, /*bloom_filter_false_positive_ratio=*/0,
      /*compression_level=*/0, /*debug_use_openssl=*/false, duckdb::ParquetVersion::V2,
      duckdb::GeoParquetVersion::NONE);
}

}  // namespace varve::load
