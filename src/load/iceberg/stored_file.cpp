#include "load/iceberg/stored_file.h"

#include <duckdb/parser/keyword_helper.hpp>
#include <parquet_reader.hpp>

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <span>

#include "base/error.h"
#include "embedded/column_type.h"
#include "load/iceberg/schema.h"
#include "load/sources/parquet_footer.h"
#include "load/support/session.h"
#include "load/values/exact_cast.h"

namespace varve::load::iceberg {
namespace {

using duckdb::LogicalType;
using duckdb::LogicalTypeId;
using ParquetColumn = duckdb::ParquetColumnSchema;

constexpr std::string_view kRewriteAdvice = "mend the table's schema.name-mapping.default, or rewrite the file";

const pb::MappedName& Mapped(const pb::MappedName& parent, const std::string& name) {
  for (const pb::MappedName& child : parent.children()) {
    if (std::ranges::contains(child.names(), name)) return child;
  }
  return pb::MappedName::default_instance();
}

// Some readers go by a file's IDs if it has any, and others only if it has them all.
bool HasAllIds(const duckdb_parquet::FileMetaData& footer) {
  return std::ranges::all_of(footer.schema | std::views::drop(1), [](const duckdb_parquet::SchemaElement& element) {
    // The group between a list or map and its elements is no field.
    return element.__isset.field_id ||
           (element.num_children > 0 && element.repetition_type == duckdb_parquet::FieldRepetitionType::REPEATED);
  });
}

class FieldReader {
 public:
  FieldReader(const duckdb_parquet::FileMetaData& footer, std::span<const LeafForm> leaves, bool has_mapping,
              bool has_all_ids)
      : footer_(footer), leaves_(leaves), has_mapping_(has_mapping), has_all_ids_(has_all_ids) {}

  StoredField Named(const ParquetColumn& column, const pb::MappedName& parent) {
    const duckdb_parquet::SchemaElement& element = footer_.schema.at(ElementOf(column));
    const pb::MappedName& mapped = Mapped(parent, element.name);
    StoredField field = Any(column, mapped);
    if (element.__isset.field_id) {
      field.id = element.field_id;
      if (has_mapping_ && !has_all_ids_ && !(mapped.has_id() && mapped.id() == element.field_id)) {
        throw Error(sqlstate::kBadFile,
                    "only some of its fields have IDs, and \"{}\" has the ID {}, where the table's name mapping gives "
                    "{}; {}",
                    element.name, element.field_id, mapped.has_id() ? std::to_string(mapped.id()) : "none",
                    kRewriteAdvice);
      }
    } else if (!has_mapping_) {
      throw Error(sqlstate::kNotSupported, "its column \"{}\" has no field ID, and the table has no name mapping",
                  element.name);
    } else if (mapped.has_id()) {
      // After a rename, some writers leave a name with both the field that had it and the one that has it.
      const auto has_name = [&](const pb::MappedName& one) { return std::ranges::contains(one.names(), element.name); };
      if (std::ranges::count_if(parent.children(), has_name) > 1) {
        throw Error(sqlstate::kBadFile,
                    "its column \"{}\" has no field ID, and the table's name mapping gives several; {}", element.name,
                    kRewriteAdvice);
      }
      field.id = mapped.id();
      field.is_mapped = true;
    }
    return field;
  }

 private:
  StoredField Any(const ParquetColumn& column, const pb::MappedName& mapped) {
    StoredField field{.type = column.type};
    if (column.type.id() == LogicalTypeId::STRUCT) {
      for (const ParquetColumn& child : column.children) field.children.push_back(Named(child, mapped));
    } else if (column.type.id() == LogicalTypeId::LIST) {
      field.children = {Any(column.children.at(0), Mapped(mapped, "element"))};
    } else if (column.type.id() == LogicalTypeId::MAP) {
      const auto& pair = column.children.at(0).children;
      field.children = {Any(pair.at(0), Mapped(mapped, "key")), Any(pair.at(1), Mapped(mapped, "value"))};
    } else if (!leaves_.empty()) {
      field.form = leaves_.front();
      field.form.is_julian = false;  // Iceberg has one calendar, whoever wrote the file.
      leaves_ = leaves_.subspan(1);
    }
    return field;
  }

  const duckdb_parquet::FileMetaData& footer_;
  std::span<const LeafForm> leaves_;
  const bool has_mapping_;
  const bool has_all_ids_;
};

// With the type and form that a nested field of these parts has.
Projection Assemble(const pb::Field& field, const std::vector<Projection>& parts) {
  Projection whole;
  duckdb::child_list_t<LogicalType> types;
  for (int i = 0; const Projection& part : parts) {
    types.emplace_back(field.children(i++).name(), part.type);
    whole.form.leaves.append_range(part.form.leaves);
  }
  if (field.kind() == pb::Field::STRUCT) whole.type = LogicalType::STRUCT(types);
  if (field.kind() == pb::Field::LIST) whole.type = LogicalType::LIST(parts.at(0).type);
  if (field.kind() == pb::Field::MAP) whole.type = LogicalType::MAP(parts.at(0).type, parts.at(1).type);
  return whole;
}

Projection Constant(const pb::Field& field, const std::string& sql) {
  std::vector<Projection> parts;
  for (const pb::Field& child : field.children()) parts.push_back(Constant(child, "NULL"));
  Projection value = Assemble(field, parts);
  if (field.kind() == pb::Field::LEAF) {
    value.type = embedded::ParseType(field.type());
    const auto unit = value.type == LogicalType::TIMESTAMP_NS ? LeafForm::Kind::kNanos : LeafForm::Kind::kMicros;
    value.form.leaves = {field.is_instant() ? LeafForm{unit, LeafForm::Zone::kStated} : LeafForm()};
  }
  value.sql = fmt::format("CAST({} AS {})", sql, value.type.ToString());
  return value;
}

// The table's type says what a value means. The file's may be narrower, or lack an annotation.
Projection Leaf(const pb::Field& field, const StoredField& stored, const std::string& sql) {
  using Kind = LeafForm::Kind;
  const LogicalType type = embedded::ParseType(field.type());
  const LogicalTypeId from = stored.type.id();
  if (stored.type == type && stored.form == LeafForm()) return {sql, type, {.leaves = {{}}}};
  if (stored.form.kind == Kind::kBytes && type == LogicalType::UUID) return Constant(field, "hex(" + sql + ")");
  if (stored.form.kind == Kind::kBytes && type == LogicalType::VARCHAR) return Constant(field, "decode(" + sql + ")");
  const bool are_decimals = from == LogicalTypeId::DECIMAL && type.id() == from;
  if ((stored.type.IsIntegral() && type.IsIntegral()) ||
      (from == LogicalTypeId::FLOAT && type == LogicalType::DOUBLE) ||
      (are_decimals && duckdb::DecimalType::GetScale(stored.type) == duckdb::DecimalType::GetScale(type)) ||
      (from == LogicalTypeId::TIME_TZ && type == LogicalType::TIME) ||
      (from == LogicalTypeId::DATE && (type == LogicalType::TIMESTAMP || type == LogicalType::TIMESTAMP_NS))) {
    return Constant(field, sql);
  }
  LeafForm form = stored.form;
  if (from == LogicalTypeId::TIMESTAMP) form.kind = Kind::kMicros;
  if (form.kind == Kind::kMicros || form.kind == Kind::kNanos || form.kind == Kind::kInt96) {
    form.zone = field.is_instant() ? LeafForm::Zone::kStated : LeafForm::Zone::kNone;
  }
  return {sql, stored.type, {.leaves = {form}}};
}

// Readers differ in which of the two they prefer, so they must agree.
Projection Agreed(const pb::Field& field, Projection of_partition, const Projection& of_file) {
  const auto value_of = [&](const Projection& one) { return ExactCastSql(one.sql, field.type(), one.form); };
  const std::string message = fmt::format(
      "'its column \"' || {} || '\" has ' || coalesce({}::VARCHAR, 'NULL') || ', but its partition has ' || "
      "coalesce({}::VARCHAR, 'NULL') || '; rewrite the file'",
      Literal(field.name()), value_of(of_file), value_of(of_partition));
  of_partition.sql = fmt::format("CASE WHEN {} IS NOT DISTINCT FROM {} THEN {} ELSE error({}) END", value_of(of_file),
                                 value_of(of_partition), of_partition.sql, message);
  return of_partition;
}

pb::Field::Kind KindOf(const LogicalType& type) {
  if (type.id() == LogicalTypeId::STRUCT) return pb::Field::STRUCT;
  if (type.id() == LogicalTypeId::LIST) return pb::Field::LIST;
  return type.id() == LogicalTypeId::MAP ? pb::Field::MAP : pb::Field::LEAF;
}

}  // namespace

StoredFile::StoredFile(duckdb::ClientContext& context, const std::filesystem::path& path, const pb::Entry& entry,
                       const pb::Snapshot& table)
    : entry_(entry) {
  const duckdb::ParquetReader reader(context, duckdb::OpenFileInfo(path), duckdb::ParquetOptions());
  if (reader.NumRows() != entry.rows()) {
    throw Error(sqlstate::kBadFile, "it has {} rows, but its manifest says {}", reader.NumRows(), entry.rows());
  }
  const std::vector<ValueForm> forms = FormsOfColumns(reader, "UTC");
  root_.type = reader.root_schema->type;
  const bool has_all_ids = HasAllIds(*reader.GetFileMetadata());
  for (size_t i = 0; i < forms.size(); ++i) {
    FieldReader fields(*reader.GetFileMetadata(), forms[i].leaves, table.has_name_mapping(), has_all_ids);
    root_.children.push_back(fields.Named(reader.root_schema->children.at(i), table.name_mapping()));
  }
}

StoredFile::Place StoredFile::Child(const Place& parent, int32_t id, bool at_any_depth) {
  const auto place_of = [&](const StoredField& child) {
    const auto i = &child - parent.field->children.data();
    return Place{&child, parent.sql.empty() ? fmt::format("s{}", i)
                                            : fmt::format("struct_extract_at({}, {})", parent.sql, i + 1)};
  };
  if (std::ranges::count(parent.field->children, id, &StoredField::id) > 1)
    throw Error(sqlstate::kBadFile, "several of its columns have the field ID {}; {}", id, kRewriteAdvice);
  for (const StoredField& child : parent.field->children) {
    if (child.id == id) return place_of(child);
    if (!at_any_depth || KindOf(child.type) != pb::Field::STRUCT) continue;
    if (Place below = Child(place_of(child), id, true); below.field != nullptr) return below;
  }
  return {};
}

bool StoredFile::Has(int32_t leaf_id) const { return Child({&root_}, leaf_id, true).field != nullptr; }

std::optional<size_t> StoredFile::PositionOf(const pb::Field& field) const {
  const StoredField* column = Child({&root_}, field.id(), false).field;
  return column == nullptr ? std::nullopt : std::optional<size_t>(column - root_.children.data());
}

Projection StoredFile::Column(const pb::Field& field) const {
  Projection column = Project(field, Child({&root_}, field.id(), false));
  if (std::ranges::count(column.form.leaves, LeafForm()) == std::ssize(column.form.leaves)) column.form.leaves.clear();
  return column;
}

// A key is what the file's column gives, so it is NULL wherever one of its structs is. A delete file may have it bare.
std::string StoredFile::Key(const pb::Field& path) const {
  const pb::Field leaf = LeafOf(path);
  const Place own = Child({&root_}, leaf.id(), true);
  const bool is_stored = own.field != nullptr && !own.field->is_mapped;
  Projection key = is_stored ? Project(leaf, own) : Project(path, Child({&root_}, path.id(), false));
  while (key.type.id() == LogicalTypeId::STRUCT) {
    key = {fmt::format("struct_extract_at({}, 1)", key.sql), duckdb::StructType::GetChildType(key.type, 0)};
  }
  if (key.type == embedded::ParseType(leaf.type())) return key.sql;
  throw Error(sqlstate::kNotSupported, "deletes cannot compare its column \"{}\", which is not stored as {}",
              leaf.name(), leaf.type());
}

Projection StoredFile::Project(const pb::Field& field, const Place& place) const {
  const auto of_partition = entry_.constants().find(field.id());
  const bool is_partition = of_partition != entry_.constants().end();
  if (place.field == nullptr) {
    if (is_partition) return Constant(field, of_partition->second);
    if (field.absent().empty()) throw Error(sqlstate::kBadFile, "it lacks the required column \"{}\"", field.name());
    return Constant(field, field.absent());
  }
  if (KindOf(place.field->type) != field.kind()) {
    throw Error(sqlstate::kBadFile, "it has \"{}\" as {}, unlike the table", field.name(),
                place.field->type.ToString());
  }
  if (field.kind() != pb::Field::LEAF) return ProjectNested(field, place);
  const Projection own = Leaf(field, *place.field, place.sql);
  return is_partition && place.field->is_mapped ? Agreed(field, Constant(field, of_partition->second), own) : own;
}

Projection StoredFile::ProjectNested(const pb::Field& field, const Place& place) const {
  const std::string item = fmt::format("item{}", static_cast<uint32_t>(field.id()));
  std::vector<Projection> parts;
  std::vector<std::string> members;
  bool is_as_stored = std::ssize(place.field->children) == field.children_size();
  for (const pb::Field& child : field.children()) {
    const size_t i = parts.size();
    const std::string in_item =
        field.kind() == pb::Field::MAP ? fmt::format("struct_extract_at({}, {})", item, i + 1) : item;
    const Place from = field.kind() == pb::Field::STRUCT ? Child(place, child.id(), false)
                                                         : Place{&place.field->children.at(i), in_item};
    parts.push_back(Project(child, from));
    members.push_back(fmt::format("{} := {}", duckdb::KeywordHelper::WriteQuoted(child.name(), '"'), parts[i].sql));
    is_as_stored = is_as_stored && from.field == &place.field->children[i] && parts[i].sql == from.sql;
  }
  Projection whole = Assemble(field, parts);
  const std::string packed = fmt::format("struct_pack({})", fmt::join(members, ", "));
  if (is_as_stored && whole.type == place.field->type) {
    whole.sql = place.sql;
  } else if (field.kind() == pb::Field::STRUCT) {
    whole.sql = fmt::format("CASE WHEN {} IS NOT NULL THEN {} END", place.sql, packed);
  } else if (field.kind() == pb::Field::LIST) {
    whole.sql = fmt::format("list_transform({}, lambda {}: {})", place.sql, item, parts[0].sql);
  } else {
    whole.sql =
        fmt::format("map_from_entries(list_transform(map_entries({}), lambda {}: {}))", place.sql, item, packed);
  }
  return whole;
}

}  // namespace varve::load::iceberg
