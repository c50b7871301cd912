#include "load/iceberg/export.h"

#include <duckdb/common/type_visitor.hpp>
#include <duckdb/common/types/uuid.hpp>

#include <chrono>
#include <cmath>
#include <cstring>
#include <set>

#include "base/crypto.h"
#include "base/files.h"
#include "embedded/column_type.h"
#include "embedded/instance.h"
#include "load/iceberg/schema.h"
#include "load/sources/export_markers.h"
#include "load/support/vector_leaves.h"
#include "load/write/column_summary.h"
#include "load/write/parquet_format.h"

namespace varve::load::iceberg {
namespace {

using duckdb::LogicalType;
using duckdb::LogicalTypeId;

constexpr size_t kLongestBound = 128;

constexpr const char* kManifestListSchema = R"({"type": "record", "name": "manifest_file", "fields": [
  {"field-id": 500, "name": "manifest_path", "type": "string"},
  {"field-id": 501, "name": "manifest_length", "type": "long"},
  {"field-id": 502, "name": "partition_spec_id", "type": "int"},
  {"field-id": 517, "name": "content", "type": "int"},
  {"field-id": 515, "name": "sequence_number", "type": "long"},
  {"field-id": 516, "name": "min_sequence_number", "type": "long"},
  {"field-id": 503, "name": "added_snapshot_id", "type": "long"},
  {"field-id": 504, "name": "added_files_count", "type": "int"},
  {"field-id": 505, "name": "existing_files_count", "type": "int"},
  {"field-id": 506, "name": "deleted_files_count", "type": "int"},
  {"field-id": 512, "name": "added_rows_count", "type": "long"},
  {"field-id": 513, "name": "existing_rows_count", "type": "long"},
  {"field-id": 514, "name": "deleted_rows_count", "type": "long"}]})";

constexpr const char* kManifestSchema = R"({"type": "record", "name": "manifest_entry", "fields": [
  {"field-id": 0, "name": "status", "type": "int"},
  {"field-id": 1, "name": "snapshot_id", "type": ["null", "long"], "default": null},
  {"field-id": 3, "name": "sequence_number", "type": ["null", "long"], "default": null},
  {"field-id": 4, "name": "file_sequence_number", "type": ["null", "long"], "default": null},
  {"field-id": 2, "name": "data_file", "type": {"type": "record", "name": "r2", "fields": [
    {"field-id": 134, "name": "content", "type": "int"},
    {"field-id": 100, "name": "file_path", "type": "string"},
    {"field-id": 101, "name": "file_format", "type": "string"},
    {"field-id": 102, "name": "partition", "type": {"type": "record", "name": "r102", "fields": []}},
    {"field-id": 103, "name": "record_count", "type": "long"},
    {"field-id": 104, "name": "file_size_in_bytes", "type": "long"},
    {"field-id": 109, "name": "value_counts", "default": null, "type": ["null", {"type": "array", "logicalType": "map",
      "items": {"type": "record", "name": "k119_v120", "fields": [
        {"field-id": 119, "name": "key", "type": "int"}, {"field-id": 120, "name": "value", "type": "long"}]}}]},
    {"field-id": 110, "name": "null_value_counts", "default": null, "type": ["null", {"type": "array",
      "logicalType": "map", "items": {"type": "record", "name": "k121_v122", "fields": [
        {"field-id": 121, "name": "key", "type": "int"}, {"field-id": 122, "name": "value", "type": "long"}]}}]},
    {"field-id": 125, "name": "lower_bounds", "default": null, "type": ["null", {"type": "array", "logicalType": "map",
      "items": {"type": "record", "name": "k126_v127", "fields": [
        {"field-id": 126, "name": "key", "type": "int"}, {"field-id": 127, "name": "value", "type": "bytes"}]}}]},
    {"field-id": 128, "name": "upper_bounds", "default": null, "type": ["null", {"type": "array", "logicalType": "map",
      "items": {"type": "record", "name": "k129_v130", "fields": [
        {"field-id": 129, "name": "key", "type": "int"}, {"field-id": 130, "name": "value", "type": "bytes"}]}}]}]}}]})";

Json StructOf(const duckdb::child_list_t<LogicalType>& parts, const duckdb::ChildFieldIDs& ids);

Json TypeOf(const LogicalType& stored, const duckdb::ChildFieldIDs& ids) {
  if (stored.id() == LogicalTypeId::STRUCT) return StructOf(duckdb::StructType::GetChildTypes(stored), ids);
  if (!stored.IsNested()) return NameOfLeafType(stored.ToString());
  Json type = {{"type", stored.id() == LogicalTypeId::MAP ? "map" : "list"}};
  const auto add = [&](const std::string& name, const LogicalType& part) {
    type[name + "-id"] = ids.ids->at(name).field_id;
    type[name] = TypeOf(part, ids.ids->at(name).child_field_ids);
    if (name != "key") type[name + "-required"] = false;
  };
  if (stored.id() == LogicalTypeId::MAP) {
    add("key", duckdb::MapType::KeyType(stored));
    add("value", duckdb::MapType::ValueType(stored));
  } else {
    add("element", duckdb::ListType::GetChildType(stored));
  }
  return type;
}

Json StructOf(const duckdb::child_list_t<LogicalType>& parts, const duckdb::ChildFieldIDs& ids) {
  Json fields = Json::array();
  for (const auto& [name, type] : parts) {
    const duckdb::FieldID& id = ids.ids->at(name);
    fields.push_back(
        {{"id", id.field_id}, {"name", name}, {"required", false}, {"type", TypeOf(type, id.child_field_ids)}});
  }
  return {{"type", "struct"}, {"fields", fields}};
}

template <typename Number>
std::string LittleEndian(Number number) {
  return {reinterpret_cast<const char*>(&number), sizeof number};
}

// Nothing, which readers take for no bound, unless Iceberg orders the stored values as we order these.
std::optional<std::string> BoundOf(const duckdb::Value& value, const LogicalType& stored, bool is_lower) {
  if (value.IsNull()) return std::nullopt;
  switch (stored.id()) {
    case LogicalTypeId::BOOLEAN:
      return LittleEndian(value.GetValue<bool>());
    case LogicalTypeId::INTEGER:
    case LogicalTypeId::DATE:
      return LittleEndian(value.DefaultCastAs(stored).GetValueUnsafe<int32_t>());
    case LogicalTypeId::BIGINT:
    case LogicalTypeId::TIME:
    case LogicalTypeId::TIMESTAMP:
    case LogicalTypeId::TIMESTAMP_TZ:
      return LittleEndian(value.DefaultCastAs(stored).GetValueUnsafe<int64_t>());
    case LogicalTypeId::FLOAT:
    case LogicalTypeId::DOUBLE: {
      auto number = value.GetValue<double>();
      if (std::isnan(number)) return std::nullopt;
      if (number == 0) number = is_lower ? -0.0 : 0.0;
      return stored == LogicalType::FLOAT ? LittleEndian(static_cast<float>(number)) : LittleEndian(number);
    }
    case LogicalTypeId::DECIMAL: {
      std::string bytes = LittleEndian(duckdb::IntegralValue::Get(value.DefaultCastAs(stored)));
      std::ranges::reverse(bytes);
      return std::string(WithoutSignPadding(bytes));
    }
    case LogicalTypeId::VARCHAR:
    case LogicalTypeId::BLOB:
      if (value.type() != stored || duckdb::StringValue::Get(value).size() > kLongestBound) return std::nullopt;
      return duckdb::StringValue::Get(value);
    default:
      return std::nullopt;
  }
}

// Iceberg joins the names along a path by dots, and each such name must be of one field.
void CheckFullNames(const std::string& name, const LogicalType& stored, std::set<std::string>& seen) {
  if (!seen.insert(name).second) {
    throw Error(sqlstate::kNotSupported, "Iceberg would call two fields \"{}\"; give one of them a name without a dot",
                name);
  }
  if (stored.id() == LogicalTypeId::STRUCT) {
    for (const auto& [part, type] : duckdb::StructType::GetChildTypes(stored))
      CheckFullNames(name + "." + part, type, seen);
  } else if (stored.id() == LogicalTypeId::MAP) {
    CheckFullNames(name + ".key", duckdb::MapType::KeyType(stored), seen);
    CheckFullNames(name + ".value", duckdb::MapType::ValueType(stored), seen);
  } else if (stored.id() == LogicalTypeId::LIST) {
    CheckFullNames(name + ".element", duckdb::ListType::GetChildType(stored), seen);
  }
}

// Throws for the time 24:00. Returns whether a date or timestamp is infinite, which Iceberg takes for a far year.
bool CheckTimes(duckdb::Vector& values, duckdb::idx_t count, bool times_as_text) {
  if (!duckdb::TypeVisitor::Contains(values.GetType(), [](const LogicalType& part) { return part.IsTemporal(); }))
    return false;
  // A list's own vector may also have the elements of rows that were filtered out.
  duckdb::Vector own(values.GetType(), count);
  duckdb::VectorOperations::Copy(values, own, count, 0, 0);
  bool has_infinity = false;
  ForEachLeaf(own, count, [&](duckdb::Vector& leaf, duckdb::idx_t size) {
    const auto look = [&](auto value) { has_infinity |= !duckdb::Value::IsFinite(value); };
    const LogicalType stored = StoredType(leaf.GetType(), Readers::kIceberg);
    if (stored == LogicalType::DATE) ForEachValue<duckdb::date_t>(leaf, size, look);
    if (stored == LogicalType::TIMESTAMP || stored == LogicalType::TIMESTAMP_TZ)
      ForEachValue<duckdb::timestamp_t>(leaf, size, look);
    if (stored != LogicalType::TIME || times_as_text) return;
    ForEachValue<duckdb::dtime_t>(leaf, size, [](duckdb::dtime_t time) {
      if (time.micros >= duckdb::Interval::MICROS_PER_DAY) throw Error(kTimeBeyondDay, "Iceberg lacks the time 24:00");
    });
  });
  return has_infinity;
}

class TableMaker {
 public:
  TableMaker(const std::vector<catalog::pb::Column>& columns, std::filesystem::path dir, const Destination& destination)
      : columns_(columns), dir_(std::move(dir)), destination_(destination) {
    for (const catalog::pb::Column& column : columns) {
      stored_.emplace_back(column.name(), StoredType(embedded::ParseType(column.type()), Readers::kIceberg));
    }
    for (std::set<std::string> seen; const auto& [name, type] : stored_) CheckFullNames(name, type, seen);
  }

  void Check(duckdb::DataChunk& rows, bool times_as_text) {
    for (size_t i = 0; i < columns_.size() && rows.size() > 0; ++i) {
      if (!CheckTimes(rows.data[i], rows.size(), times_as_text) || !with_infinity_.insert(i).second) continue;
      destination_.notify(fmt::format("column \"{}\" has infinity, which other programs show as a far year or refuse",
                                      columns_[i].name()));
    }
  }

  void AddDataFile(const ExportedFile& file) {
    const std::string name = fmt::format("{}part-{:06}.parquet", kIcebergData, entries_.size());
    Json described = {{"content", 0},
                      {"file_path", destination_.url + name},
                      {"file_format", "PARQUET"},
                      {"partition", Json::object()},
                      {"record_count", file.rows},
                      {"file_size_in_bytes", file_size(file.path)},
                      {"lower_bounds", Json::array()},
                      {"upper_bounds", Json::array()}};
    for (size_t i = 0; i < columns_.size(); ++i) {
      const ColumnSummary& summary = file.summaries->at(i);
      const auto add = [&](const char* map, Json value) {
        described[map].push_back({{"key", columns_[i].id()}, {"value", std::move(value)}});
      };
      if (stored_[i].second.IsNested()) continue;
      add("value_counts", file.rows);
      add("null_value_counts", summary.null_count());
      if (const auto bound = BoundOf(summary.min(), stored_[i].second, true)) add("lower_bounds", BinaryOf(*bound));
      if (const auto bound = BoundOf(summary.max(), stored_[i].second, false)) add("upper_bounds", BinaryOf(*bound));
    }
    entries_.push_back({{"status", 1},
                        {"snapshot_id", snapshot_id_},
                        {"sequence_number", 1},
                        {"file_sequence_number", 1},
                        {"data_file", std::move(described)}});
    destination_.upload(name, file.path);
  }

  void Finish(uint64_t rows) {
    Json schema = StructOf(stored_, FieldIdsOf(columns_, Readers::kIceberg));
    schema["schema-id"] = 0;
    std::vector<Json> manifests;
    if (!entries_.empty()) manifests.push_back(StoreManifest(schema, rows));
    const std::map<std::string, std::string> properties = {
        {"format-version", "2"}, {"snapshot-id", std::to_string(snapshot_id_)}, {"sequence-number", "1"}};
    const std::string list = Store(fmt::format("metadata/snap-{}-1-{}.avro", snapshot_id_, uuid_),
                                   WriteAvro(Json::parse(kManifestListSchema), properties, manifests));
    destination_.await_uploads();
    Store(kMetadataName, Metadata(schema, list, rows).dump(2));
    destination_.await_uploads();
    Store("metadata/version-hint.text", "1");
  }

 private:
  // Returns its URL.
  std::string Store(const std::string& name, std::string_view bytes) const {
    const std::filesystem::path path = dir_ / std::filesystem::path(name).filename();
    File::Scratch(path).Write(bytes);
    destination_.upload(name, path);
    return destination_.url + name;
  }

  // Returns its record in the manifest list.
  Json StoreManifest(const Json& schema, uint64_t rows) const {
    const std::string bytes = WriteAvro(Json::parse(kManifestSchema),
                                        {{"format-version", "2"},
                                         {"content", "data"},
                                         {"schema", schema.dump()},
                                         {"schema-id", "0"},
                                         {"partition-spec", "[]"},
                                         {"partition-spec-id", "0"}},
                                        entries_);
    return {{"manifest_path", Store(fmt::format("metadata/{}-m0.avro", uuid_), bytes)},
            {"manifest_length", bytes.size()},
            {"partition_spec_id", 0},
            {"content", 0},
            {"sequence_number", 1},
            {"min_sequence_number", 1},
            {"added_snapshot_id", snapshot_id_},
            {"added_files_count", entries_.size()},
            {"existing_files_count", 0},
            {"deleted_files_count", 0},
            {"added_rows_count", rows},
            {"existing_rows_count", 0},
            {"deleted_rows_count", 0}};
  }

  Json Metadata(const Json& schema, const std::string& manifest_list, uint64_t rows) const {
    const int64_t now_ms = std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
    const auto only = [](const Json& item) { return Json(1, item); };
    const Json summary = {{"operation", "append"},
                          {"total-records", std::to_string(rows)},
                          {"total-data-files", std::to_string(entries_.size())},
                          {"total-delete-files", "0"}};
    return {{"format-version", 2},
            {"table-uuid", uuid_},
            {"location", destination_.url.substr(0, destination_.url.size() - 1)},
            {"last-sequence-number", 1},
            {"last-updated-ms", now_ms},
            {"last-column-id", HighestId(FieldIdsOf(columns_, Readers::kIceberg))},
            {"current-schema-id", 0},
            {"schemas", only(schema)},
            {"default-spec-id", 0},
            {"partition-specs", only({{"spec-id", 0}, {"fields", Json::array()}})},
            {"last-partition-id", 999},
            {"default-sort-order-id", 0},
            {"sort-orders", only({{"order-id", 0}, {"fields", Json::array()}})},
            {"properties", Json::object()},
            {"current-snapshot-id", snapshot_id_},
            {"refs", {{"main", {{"snapshot-id", snapshot_id_}, {"type", "branch"}}}}},
            {"snapshots", only({{"snapshot-id", snapshot_id_},
                                {"sequence-number", 1},
                                {"timestamp-ms", now_ms},
                                {"summary", summary},
                                {"manifest-list", manifest_list},
                                {"schema-id", 0}})},
            {"snapshot-log", only({{"snapshot-id", snapshot_id_}, {"timestamp-ms", now_ms}})},
            {"metadata-log", Json::array()}};
  }

  static int32_t HighestId(const duckdb::ChildFieldIDs& fields) {
    int32_t highest = 0;
    for (const auto& [name, id] : *fields.ids)
      highest = std::max({highest, id.field_id, HighestId(id.child_field_ids)});
    return highest;
  }

  const std::vector<catalog::pb::Column>& columns_;
  const std::filesystem::path dir_;
  const Destination& destination_;
  const std::string uuid_ = duckdb::UUID::ToString(duckdb::UUID::GenerateRandomUUID());
  const uint64_t snapshot_id_ = RandomId() / 2;
  duckdb::child_list_t<LogicalType> stored_;
  std::vector<Json> entries_;
  std::set<size_t> with_infinity_;
};

}  // namespace

uint64_t ExportTable(const RowSource& rows, std::vector<catalog::pb::Column> columns, ExportFiles files,
                     const Destination& destination, bool times_as_text) {
  return embedded::IntoDuckDb([&] {
    for (catalog::pb::Column& column : columns) {
      if (!times_as_text) break;
      column.set_type(
          duckdb::TypeVisitor::VisitReplace(embedded::ParseType(column.type()), [](const LogicalType& part) {
            return part == LogicalType::TIME ? LogicalType::VARCHAR : part;
          }).ToString());
    }
    TableMaker table(columns, files.dir, destination);
    files.take = [&](const ExportedFile& file) {
      if (file.rows > 0) table.AddDataFile(file);
    };
    const RowSource checked = [&] {
      duckdb::DataChunk* chunk = rows();
      if (chunk != nullptr) table.Check(*chunk, times_as_text);
      return chunk;
    };
    const uint64_t count = ExportParquet(checked, columns, files, Readers::kIceberg);
    table.Finish(count);
    return count;
  });
}

}  // namespace varve::load::iceberg
