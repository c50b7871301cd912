#include "load/write/parquet_format.h"

#include <duckdb/common/type_visitor.hpp>

#include <ranges>

#include "base/files.h"
#include "embedded/checked_files.h"
#include "embedded/column_type.h"
#include "scan/footer.h"

namespace varve::load {
namespace {

using duckdb::LogicalType;
using duckdb::LogicalTypeId;
using Codec = duckdb_parquet::CompressionCodec;

LogicalType ForIceberg(const LogicalType& stored) {
  switch (stored.id()) {
    case LogicalTypeId::TINYINT:
    case LogicalTypeId::SMALLINT:
    case LogicalTypeId::UTINYINT:
    case LogicalTypeId::USMALLINT:
      return LogicalType::INTEGER;
    case LogicalTypeId::UINTEGER:
      return LogicalType::BIGINT;
    case LogicalTypeId::UBIGINT:
      return LogicalType::DECIMAL(20, 0);
    case LogicalTypeId::TIMESTAMP_NS:
    case LogicalTypeId::VARCHAR:  // It may be JSON.
      return LogicalType::VARCHAR;
    default:
      return stored;
  }
}

void NumberParts(const LogicalType& stored, duckdb::FieldID& field, int32_t& last_id) {
  const auto add = [&](const std::string& name, const LogicalType& part) {
    NumberParts(part, field.child_field_ids.ids->emplace(name, duckdb::FieldID(++last_id)).first->second, last_id);
  };
  if (stored.id() == LogicalTypeId::STRUCT) {
    for (const auto& [name, part] : duckdb::StructType::GetChildTypes(stored)) add(name, part);
  } else if (stored.id() == LogicalTypeId::MAP) {
    add("key", duckdb::MapType::KeyType(stored));
    add("value", duckdb::MapType::ValueType(stored));
  } else if (stored.id() == LogicalTypeId::LIST) {
    add("element", duckdb::ListType::GetChildType(stored));
  }
}

}  // namespace

LogicalType StoredType(const LogicalType& type, Readers readers) {
  if (readers == Readers::kIceberg) return duckdb::TypeVisitor::VisitReplace(StoredType(type), ForIceberg);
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

std::vector<std::string> NamesInFile(const std::vector<catalog::pb::Column>& columns) {
  std::vector<std::string> names;
  duckdb::case_insensitive_set_t taken;
  for (const catalog::pb::Column& column : columns) {
    std::string& name = names.emplace_back(column.name());
    while (!taken.insert(name).second) name += '#';
  }
  return names;
}

duckdb::ChildFieldIDs FieldIdsOf(const std::vector<catalog::pb::Column>& columns, Readers readers) {
  duckdb::ChildFieldIDs fields;
  // A table that adopts the file would take them for IDs of its own.
  if (readers == Readers::kOthers) return fields;
  int32_t last_id = 0;
  const std::vector<std::string> names = NamesInFile(columns);
  for (const auto& [column, name] : std::views::zip(columns, names)) {
    fields.ids->emplace(name, duckdb::FieldID(static_cast<int32_t>(column.id())));
    last_id = std::max(last_id, static_cast<int32_t>(column.id()));
  }
  if (readers != Readers::kIceberg) return fields;
  for (const auto& [column, name] : std::views::zip(columns, names)) {
    NumberParts(StoredType(embedded::ParseType(column.type())), fields.ids->at(name), last_id);
  }
  return fields;
}

std::unique_ptr<duckdb::ParquetWriter> NewParquetWriter(duckdb::ClientContext& context,
                                                        const std::vector<catalog::pb::Column>& columns,
                                                        const std::filesystem::path& path, Dictionaries dictionaries,
                                                        Readers readers) {
  const bool is_ours = readers == Readers::kVarve;
  duckdb::vector<LogicalType> types;
  duckdb::vector<std::string> names;
  for (const auto& [column, name] : std::views::zip(columns, NamesInFile(columns))) {
    types.push_back(StoredType(embedded::ParseType(column.type()), readers));
    names.push_back(name);
  }
  duckdb::optional_idx max_dictionary_entries;
  if (dictionaries == Dictionaries::kOnlySmall) max_dictionary_entries = kSmallDictionaryEntries;
  if (dictionaries == Dictionaries::kNever) max_dictionary_entries = 0;
  return std::make_unique<duckdb::ParquetWriter>(
      context, embedded::ScratchFileSystem(), path, std::move(types), std::move(names),
      readers == Readers::kIceberg ? Codec::SNAPPY : Codec::LZ4_RAW, FieldIdsOf(columns, readers),
      duckdb::vector<std::pair<std::string, std::string>>(), /*encryption_config=*/nullptr, max_dictionary_entries,
      kMostDictionaryBytes, /*enable_bloom_filters=*/false, /*bloom_filter_false_positive_ratio=*/0,
      /*compression_level=*/0, /*debug_use_openssl=*/false,
      is_ours ? duckdb::ParquetVersion::V2 : duckdb::ParquetVersion::V1, duckdb::GeoParquetVersion::NONE);
}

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

uint32_t AppendThrift(const duckdb_apache::thrift::TBase& object, std::string& out) {
  namespace thrift = duckdb_apache::thrift;
  struct Sink : thrift::transport::TVirtualTransport<Sink> {
    explicit Sink(std::string& out) : bytes(out) {}
    // NOLINTNEXTLINE(bugprone-derived-method-shadowing-base-method): how Thrift dispatches.
    void write(const uint8_t* data, uint32_t size) { bytes.append(reinterpret_cast<const char*>(data), size); }
    std::string& bytes;
  };
  thrift::protocol::TCompactProtocolT<Sink> protocol(std::make_shared<Sink>(out));
  return object.write(&protocol);
}

}  // namespace varve::load
