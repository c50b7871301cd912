#include "load/sources/parquet_footer.h"

#include <nlohmann/json.hpp>

#include <algorithm>
#include <cstdio>
#include <map>
#include <span>
#include <utility>

#include "load/sources/arrow_schema.h"
#include "load/sources/counted_times.h"
#include "load/values/exported_places.h"

namespace varve::load {
namespace {

using duckdb::LogicalTypeId;
using duckdb::ParquetExtraTypeInfo;
using Kind = LeafForm::Kind;
using Zone = LeafForm::Zone;

// What the program that wrote the file says of itself.
struct Writer {
  bool is_spark = false;
  bool int96_is_instant = false;
  bool julian_dates = false;
  bool julian = false;  // Timestamps of 64 bits.
  bool julian_int96 = false;
  std::string zone;
  std::vector<ArrowLeaf> arrow_leaves;
  std::map<std::string, std::vector<LeafForm>> spark_intervals;
};

Writer WriterOf(const duckdb_parquet::FileMetaData& footer, const std::string& session_zone) {
  std::map<std::string, std::string> keys;
  for (const auto& entry : footer.key_value_metadata) keys[entry.key] = entry.value;
  const auto spark = [&](const std::string& key) { return keys.contains("org.apache.spark." + key); };
  // Spark began to state its version shortly before 3.0, and its schema long before.
  Writer writer{.is_spark = spark("version") || spark("sql.parquet.row.metadata")};
  writer.int96_is_instant = writer.is_spark || keys.contains("writer.time.zone");  // Hive's.
  writer.zone = spark("timeZone") ? keys["org.apache.spark.timeZone"] : session_zone;
  writer.arrow_leaves = ArrowLeaves(keys["ARROW:schema"]);
  if (!writer.is_spark) {
    // Hive numbers an INT96's day in UTC, and in the old calendar whatever it does with dates.
    writer.julian_dates = keys["writer.date.proleptic"] == "false";
    writer.julian_int96 = writer.int96_is_instant;
    writer.zone = "UTC";
    return writer;
  }
  writer.spark_intervals = SparkIntervals(keys["org.apache.spark.sql.parquet.row.metadata"]);
  std::pair version(0, 0);
  // NOLINTNEXTLINE(cert-err34-c,bugprone-unchecked-string-to-number-conversion): a missing number stays 0.
  std::sscanf(keys["org.apache.spark.version"].c_str(), "%4d.%4d", &version.first, &version.second);
  writer.julian_dates = writer.julian = version < std::pair(3, 0) || spark("legacyDateTime");
  writer.julian_int96 = version < std::pair(3, 1) || spark("legacyINT96");
  return writer;
}

LeafForm FormOfLeaf(const duckdb::ParquetColumnSchema& leaf, const duckdb_parquet::SchemaElement& element,
                    const Writer& writer, const LeafForm& interval) {
  const bool has_logical_type = element.logicalType.__isset.TIMESTAMP;
  const Zone stated = has_logical_type && element.logicalType.TIMESTAMP.isAdjustedToUTC ? Zone::kStated : Zone::kNone;
  const ArrowLeaf arrow =
      leaf.column_index < writer.arrow_leaves.size() ? writer.arrow_leaves[leaf.column_index] : ArrowLeaf();
  switch (leaf.type.id()) {
    case LogicalTypeId::INTEGER:
      return interval.kind == Kind::kMonths ? interval : LeafForm();
    case LogicalTypeId::BIGINT:
      if (!arrow.pandas_period.empty()) return PandasPeriod(arrow.pandas_period);
      // Arrow passes Spark's note on unchanged, also when it changes the unit.
      if (arrow.duration_places) return {.kind = Kind::kDuration, .scale = *arrow.duration_places};
      return interval.kind == Kind::kDuration ? interval : LeafForm();
    case LogicalTypeId::BLOB: {
      if (leaf.type_info == ParquetExtraTypeInfo::DECIMAL_BYTE_ARRAY) {
        return {.kind = Kind::kWideDecimal, .scale = leaf.type_scale};
      }
      if (arrow.int128_is_signed && leaf.parquet_type == duckdb_parquet::Type::FIXED_LEN_BYTE_ARRAY &&
          leaf.type_length == sizeof(duckdb::hugeint_t)) {
        return {*arrow.int128_is_signed ? Kind::kInt128 : Kind::kUint128};
      }
      if (leaf.type_info != ParquetExtraTypeInfo::IMPALA_TIMESTAMP) return {Kind::kBytes};
      return {Kind::kInt96, writer.int96_is_instant || arrow.has_zone ? Zone::kImplied : Zone::kNone,
              writer.julian_int96};
    }
    case LogicalTypeId::DATE:
      return writer.julian_dates ? LeafForm{.kind = Kind::kDate, .is_julian = true} : LeafForm();
    case LogicalTypeId::TIMESTAMP:
      if (has_logical_type) return {};
      return {Kind::kMicros, writer.is_spark ? Zone::kImplied : Zone::kLikely, writer.julian};
    case LogicalTypeId::TIMESTAMP_TZ:
      return {Kind::kMicros, Zone::kStated, writer.julian};
    case LogicalTypeId::TIMESTAMP_NS:
      return {Kind::kNanos, stated};
    case LogicalTypeId::TIME_NS:
      return {Kind::kTimeNanos, element.logicalType.TIME.isAdjustedToUTC ? Zone::kStated : Zone::kNone};
    case LogicalTypeId::TIME_TZ:
      return {Kind::kTimeInUtc};
    default:
      return {};
  }
}

void AddLeaves(const duckdb::ParquetColumnSchema& node, const duckdb_parquet::FileMetaData& footer,
               const Writer& writer, std::span<const LeafForm> intervals, ValueForm& form) {
  const duckdb_parquet::SchemaElement& element = footer.schema.at(node.schema_index);
  if (!node.type.IsNested()) {
    const size_t place = form.leaves.size();
    return form.leaves.push_back(
        FormOfLeaf(node, element, writer, place < intervals.size() ? intervals[place] : LeafForm()));
  }
  form.has_old_lists |= node.type.id() == LogicalTypeId::STRUCT && node.children.size() == 1 &&
                        element.repetition_type == duckdb_parquet::FieldRepetitionType::REPEATED;
  for (const duckdb::ParquetColumnSchema& child : node.children) AddLeaves(child, footer, writer, intervals, form);
}

}  // namespace

std::vector<ValueForm> FormsOfColumns(const duckdb::ParquetReader& reader, const std::string& session_zone) {
  const duckdb_parquet::FileMetaData& footer = *reader.GetFileMetadata();
  Writer writer = WriterOf(footer, session_zone);
  std::vector<ValueForm> forms;
  for (const duckdb::ParquetColumnSchema& column : reader.root_schema->children) {
    ValueForm& form = forms.emplace_back();
    AddLeaves(column, footer, writer, writer.spark_intervals[column.name], form);
    if (!form.has_old_lists &&
        std::ranges::all_of(form.leaves, [](const LeafForm& leaf) { return leaf == LeafForm(); }))
      form.leaves.clear();
    if (std::ranges::any_of(form.leaves, &LeafForm::is_julian)) form.writer_zone = writer.zone;
  }
  return forms;
}

std::vector<std::string> PlacesOfColumns(const duckdb::ParquetReader& reader) {
  const duckdb_parquet::FileMetaData& footer = *reader.GetFileMetadata();
  std::vector<std::string> places(reader.columns.size());
  // pyarrow keeps a footer's keys when it writes the rows anew, perhaps in another order.
  if (!footer.created_by.starts_with("DuckDB")) return places;
  std::map<std::string_view, std::string_view> keys;
  for (const auto& entry : footer.key_value_metadata) keys[entry.key] = entry.value;
  for (size_t i = 0; i < places.size() && !keys.empty(); ++i) {
    const auto runs = keys.find(PlacesKey(i));
    if (runs != keys.end() && AreRunsOf(runs->second, reader.NumRows())) places[i] = runs->second;
  }
  return places;
}

std::optional<RangeIndex> RangeIndexOf(const duckdb::ParquetReader& reader) try {
  const auto& notes = reader.GetFileMetadata()->key_value_metadata;
  const auto note = std::ranges::find(notes, "pandas", &duckdb_parquet::KeyValue::key);
  if (note == notes.end()) return std::nullopt;
  const auto pandas = nlohmann::json::parse(note->value);
  const auto& range = pandas.at("index_columns").at(0);
  const RangeIndex index{range.at("name").get<std::string>(), range.at("start").get<int64_t>(),
                         range.at("step").get<int64_t>()};
  if (index.step == 0 || index.name.empty()) return std::nullopt;
  // The parts of a dataset have the note of the whole, and pandas passes over it there too.
  const __int128_t span = __int128_t{range.at("stop").get<int64_t>()} - index.start;
  const __int128_t rows = (span + index.step - (index.step > 0 ? 1 : -1)) / index.step;
  return rows == reader.NumRows() ? std::optional(index) : std::nullopt;
} catch (const nlohmann::json::exception&) {
  return std::nullopt;  // Any other index is a stored column, or has no name.
}

std::string RepeatedFieldOf(const duckdb::ParquetColumnSchema& column, const duckdb_parquet::FileMetaData& footer) {
  duckdb::case_insensitive_set_t names;
  for (const duckdb::ParquetColumnSchema& child : column.children) {
    const std::string& name = footer.schema.at(ElementOf(child)).name;
    if (column.type.id() == LogicalTypeId::STRUCT && !names.insert(name).second) return name;
    if (std::string inner = RepeatedFieldOf(child, footer); !inner.empty()) return inner;
  }
  return "";
}

size_t ElementOf(const duckdb::ParquetColumnSchema& column) {
  return column.parent_schema_index.IsValid() ? column.parent_schema_index.GetIndex() : column.schema_index;
}

}  // namespace varve::load
