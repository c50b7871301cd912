#include "load/sources/column_match.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <optional>
#include <ranges>

#include <duckdb/common/type_visitor.hpp>
#include <duckdb/parser/keyword_helper.hpp>
#include "base/text.h"
#include "catalog/stored_places.h"
#include "embedded/column_default.h"
#include "embedded/column_type.h"
#include "embedded/json_text.h"
#include "embedded/numeric_type.h"
#include "embedded/time_places.h"
#include "load/csv/csv_header.h"
#include "load/sources/doubtful_points.h"
#include "load/support/names.h"
#include "load/support/vector_leaves.h"
#include "load/values/exact_cast.h"
#include "load/values/exported_places.h"
#include "load/values/parquet_values.h"
#include "pgtypes/nested_text.h"

namespace varve::load {
namespace {

using catalog::pb::Column;
using duckdb::LogicalType;

constexpr size_t kMostNamedColumns = 20;
constexpr size_t kMostNoticedLayouts = 10;
constexpr std::string_view kHeaderAdvice =
    " (its first line must name the columns; if that calls them otherwise, list the table's columns in the file's "
    "order, as in COPY t (a, b) FROM)";

// One of the table's columns as a file gives it, before any cast.
struct Input {
  std::string sql = "NULL";
  LogicalType type = LogicalType::SQLNULL;
  ValueForm form;
  std::string is_missing;                   // If not empty, the rows for which this holds get the default.
  std::vector<std::string> runs_of_places;  // For each file, if they are exports of ours.

  bool is_given() const { return sql != Input().sql; }
  std::string OrIfMissing(const std::string& value, const std::string& by_default) const {
    return is_missing.empty() ? value : fmt::format("CASE WHEN {} THEN {} ELSE {} END", is_missing, by_default, value);
  }
};

struct Match {
  std::vector<Input> inputs;  // Of the listed columns.
  std::vector<std::string> left_out;
  std::vector<std::string> defaulted;
};

// Some programs quote every field, so "" is NULL unless the column's type has an empty value in PostgreSQL. The cast
// decides on that.
std::string TextSql(const std::string& text, const LogicalType& type) {
  const bool is_label = type.id() == duckdb::LogicalTypeId::ENUM && duckdb::EnumType::GetPos(type, "") >= 0;
  const bool may_be_empty = type == LogicalType::VARCHAR || type == LogicalType::BLOB || type == LogicalType::BIT;
  return may_be_empty || is_label ? text : EmptyAsNullSql(text);
}

Input FieldInput(const SourceLayout& layout, size_t field, const LogicalType& type) {
  Input input{fmt::format("c{}", field), layout.types[field], layout.is_parquet() ? layout.forms[field] : ValueForm()};
  if (layout.kind == pgtypes::CopyFormat::Kind::kCsv) input.sql = TextSql(input.sql, type);
  if (!input.form.repeated_field.empty()) {
    throw Error(sqlstate::kDuplicateColumn,
                "field \"{}\" of column \"{}\" is given more than once, in some letter case", input.form.repeated_field,
                layout.names[field]);
  }
  // Only ReadLeaves makes bytes of strings leaf by leaf, and matches the names of fields beyond ASCII.
  if (layout.is_parquet() && input.form.leaves.empty() && input.type != type &&
      (duckdb::TypeVisitor::Contains(type, duckdb::LogicalTypeId::BLOB) ||
       !std::ranges::all_of(input.type.ToString(), absl::ascii_isascii))) {
    duckdb::TypeVisitor::Contains(input.type, [&](const LogicalType& part) {
      if (!part.IsNested()) input.form.leaves.emplace_back();
      return false;
    });
  }
  if (const auto flag = std::ranges::find(layout.defaulted, field); flag != layout.defaulted.end()) {
    input.is_missing = fmt::format("c{} IS NOT NULL", layout.names.size() + (flag - layout.defaulted.begin()));
  }
  input.form.date_format = layout.DateFormatFor(type);
  input.form.decimal_comma = layout.decimal_comma && type.IsNumeric();
  return input;
}

// A text with as many places as the file gives the number whose cast is `value`. The scale of a bare numeric's own type
// is no count of places.
std::string WrittenSql(const Input& input, const std::string& value) {
  if (input.type.id() == duckdb::LogicalTypeId::VARCHAR) {
    return input.form.decimal_comma ? fmt::format("translate({}, ',.', '.')", input.sql) : input.sql;
  }
  const bool has_scale = input.type.id() == duckdb::LogicalTypeId::DECIMAL && !embedded::IsNumericType(input.type) &&
                         input.runs_of_places.empty();
  return has_scale ? fmt::format("{}::VARCHAR", input.sql) : fmt::format("rtrim({}::VARCHAR, '0')", value);
}

std::string DefaultSql(const Column& column) {
  return fmt::format("CAST({} AS {})", duckdb::KeywordHelper::WriteQuoted(embedded::RoundedDefault(column)),
                     column.type());
}

// For a scan of `files`, which share a layout.
Match MatchColumns(std::span<const SourceFile> files, const std::vector<Column>& columns) {
  const SourceLayout& layout = files.front().layout;
  std::vector<std::string> names;
  for (const Column& column : columns) {
    if (!catalog::IsPlacesColumn(column.id())) names.push_back(column.name());
  }

  Match match{std::vector<Input>(names.size()), layout.left_out};
  using enum pgtypes::CopyFormat::Kind;
  const std::string_view header_advice = layout.kind == kCsv || layout.kind == kText ? kHeaderAdvice : "";
  for (size_t i = 0; i < layout.names.size(); ++i) {
    const auto found = FindName(layout.names[i], names);
    if (!found && !layout.ignores_extra_columns) {
      throw Error(sqlstate::kUndefinedColumn, "the table has no column \"{}\"{}; {}", layout.names[i], header_advice,
                  kExtraColumnsAdvice);
    }
    if (!found) {
      match.left_out.push_back(layout.names[i]);
    } else if (match.inputs[*found].is_given()) {
      throw Error(sqlstate::kDuplicateColumn, "column \"{}\" is given more than once", layout.names[i]);
    } else {
      match.inputs[*found] = FieldInput(layout, i, embedded::ParseType(columns[*found].type()));
      if (!layout.is_parquet() || files.front().places[i].empty()) continue;
      for (const SourceFile& file : files) match.inputs[*found].runs_of_places.push_back(file.places[i]);
    }
  }
  // A folder above the table's own may look like a partition too, so one that the table lacks is no error.
  for (size_t i = 0; i < layout.folder_names.size(); ++i) {
    const auto found = FindName(layout.folder_names[i], names);
    if (!found) {
      match.left_out.push_back(layout.folder_names[i]);
      continue;
    }
    std::vector<duckdb::Value> values;
    for (const SourceFile& file : files) values.push_back(file.folder_values[i]);
    const LogicalType type = embedded::ParseType(columns[*found].type());
    match.inputs[*found] = {TextSql(OfFileSql(values), type), LogicalType::VARCHAR};
  }
  const bool has_filename = layout.ends_with_filename && columns.size() > 1;
  if (std::ranges::count_if(match.inputs, &Input::is_given) == (has_filename ? 1 : 0)) {
    throw Error(sqlstate::kUndefinedColumn, "the table has none of its columns{}", header_advice);
  }
  for (const auto& [input, column] : std::views::zip(match.inputs, columns)) {
    if (input.is_given() || !column.has_default_value()) continue;
    match.defaulted.push_back(column.name());
    input = column.keeps_places() ? Input{Literal(column.default_value()), LogicalType::VARCHAR}
                                  : Input{DefaultSql(column), embedded::ParseType(column.type())};
  }
  return match;
}

// Adds the paths of the fields of `wanted`, at any depth, that a cast from `given` would fill with NULL.
void FindMissingFields(const ValueForm& form, const LogicalType& given, const LogicalType& wanted,
                       const std::string& path, std::vector<std::string>& missing) {
  using duckdb::LogicalTypeId;
  using duckdb::StructType;
  const auto element_of = [](const LogicalType& type) -> const LogicalType* {
    if (type.id() == LogicalTypeId::ARRAY) return &duckdb::ArrayType::GetChildType(type);
    return type.InternalType() == duckdb::PhysicalType::LIST ? &duckdb::ListType::GetChildType(type) : nullptr;
  };
  if (element_of(given) != nullptr && element_of(wanted) != nullptr) {
    const LogicalType& element = *element_of(given);
    const bool is_field = form.has_old_lists && IsWantedAsItsField(element, *element_of(wanted));
    FindMissingFields(form, is_field ? StructType::GetChildType(element, 0) : element, *element_of(wanted), path,
                      missing);
  } else if (given.id() == LogicalTypeId::STRUCT && wanted.id() == LogicalTypeId::STRUCT) {
    std::map<size_t, LogicalType> fields;
    for (const auto& [name, type] : StructType::GetChildTypes(given)) {
      if (const auto place = FindField(name, wanted)) fields.emplace(*place, type);
    }
    for (size_t place = 0; const auto& [name, type] : StructType::GetChildTypes(wanted)) {
      const std::string inner = fmt::format("{}.{}", path, name);
      if (const auto found = fields.find(place++); found != fields.end()) {
        FindMissingFields(form, found->second, type, inner, missing);
      } else {
        missing.push_back(inner);
      }
    }
  }
}

std::string Listed(const std::vector<std::string>& columns) {
  const std::string more =
      columns.size() > kMostNamedColumns ? fmt::format(" and {} more", columns.size() - kMostNamedColumns) : "";
  return fmt::format("column{} \"{}\"{}", columns.size() > 1 ? "s" : "",
                     fmt::join(columns | std::views::take(kMostNamedColumns), "\", \""), more);
}

// A duckdb::Value cannot hold all that a file may have, such as a map with a repeated key. And a slice would keep the
// other rows' elements.
duckdb::Vector CopyOfRow(const duckdb::Vector& values, duckdb::idx_t row) {
  duckdb::Vector value(values.GetType(), 1);
  duckdb::VectorOperations::Copy(values, value, row + 1, row, 0);
  return value;
}

std::string TextOf(duckdb::ClientContext& context, const duckdb::Vector& values, duckdb::idx_t row,
                   const ValueForm& form) {
  duckdb::Vector value = CopyOfRow(values, row);
  if (HasValueBeyondType(value, 1)) return "?";  // DuckDB's casts to text count on the range.
  auto read = form.leaves.empty() ? duckdb::Vector(value)
                                  : ReadLeaves(context, value, 1, form, pgtypes::WithTextLeaves(value.GetType()));
  duckdb::Vector text(LogicalType::VARCHAR, 1);
  duckdb::VectorOperations::DefaultCast(read ? *read : value, text, 1);
  return text.GetValue(0).ToString();
}

bool HasMorePlaces(duckdb::Vector& times, duckdb::idx_t count, int places) {
  bool has_more = false;
  times.Flatten(count);
  ForEachValue<int64_t>(times, count, [&](int64_t micros) {
    has_more |= embedded::RoundTime(micros, times.GetType(), places) != micros;
  });
  return has_more;
}

// If one of the values cannot be loaded. The message is right if there is only one.
std::optional<Error> FindProblem(duckdb::ClientContext& context, duckdb::Vector& values, duckdb::idx_t count,
                                 const Column& column, const LogicalType& type, const Input& input) {
  // A default fills such an input's NULLs, since those that its file spells out have been refused.
  if (column.not_null() && input.is_missing.empty() && duckdb::VectorOperations::HasNull(values, count)) {
    return Error(sqlstate::kNotNullViolation, "column \"{}\" is NOT NULL, but has no value", column.name());
  }
  duckdb::Vector cast(type, count);
  if (const auto problem = TryCastExactly(context, values, cast, count, input.form)) {
    return Error(sqlstate::kInvalidText, "column \"{}\": {} {}", column.name(),
                 Shown(TextOf(context, values, 0, input.form)), *problem);
  }
  if (column.has_time_places() && HasMorePlaces(cast, count, embedded::TimePlacesOf(column))) {
    return Error(sqlstate::kInvalidText, "column \"{}\": {} has more than {} places of a second", column.name(),
                 Shown(TextOf(context, values, 0, input.form)), column.time_places());
  }
  const auto length = embedded::TextLength::Of(column);
  if (!length.is_limited()) return std::nullopt;
  try {
    ForEachLeaf(cast, count, [&](duckdb::Vector& texts, duckdb::idx_t size) {
      ForEachValue<duckdb::string_t>(
          texts, size, [&](const duckdb::string_t& text) { length.Fit({text.GetData(), text.GetSize()}); });
    });
  } catch (const Error& error) {
    return Error(error.code(), "column \"{}\": {}", column.name(), error.what());
  }
  return std::nullopt;
}

struct BadRow {
  uint64_t number = 0;  // From 1.
  const Error& cause;   // Of its first bad column.
  std::function<std::string()> as_json;
};

// In order.
void VisitBadRows(LoadSession& session, const SourceFile& file, const std::vector<Column>& columns,
                  const std::function<void(const BadRow&)>& visit) {
  const std::vector<Input> inputs = MatchColumns({&file, 1}, columns).inputs;
  std::vector<LogicalType> types;
  types.reserve(columns.size());
  for (const Column& column : columns) types.push_back(embedded::ParseType(column.type()));
  const auto as_json = [&](const duckdb::DataChunk& chunk, duckdb::idx_t row) {
    std::vector<std::string> members;
    for (size_t i = 0; i < inputs.size(); ++i) {
      const bool is_null = duckdb::FlatVector::IsNull(CopyOfRow(chunk.data[i], row), 0);
      members.push_back(fmt::format(
          "{}: {}", embedded::json::Quote(columns[i].name()),
          is_null ? "null" : embedded::json::Quote(TextOf(session.context(), chunk.data[i], row, inputs[i].form))));
    }
    return fmt::format("{{{}}}", fmt::join(members, ", "));
  };
  uint64_t rows_before = 0;
  const auto check = [&](auto chunk) {
    std::map<duckdb::idx_t, Error> causes;
    for (size_t i = 0; i < inputs.size(); ++i) {
      const auto find = [&](duckdb::Vector& values, duckdb::idx_t count) {
        return FindProblem(session.context(), values, count, columns[i], types[i], inputs[i]);
      };
      if (!find(chunk->data[i], chunk->size())) continue;
      for (duckdb::idx_t row = 0; row < chunk->size(); ++row) {
        if (causes.contains(row)) continue;
        duckdb::Vector value = CopyOfRow(chunk->data[i], row);
        if (auto cause = find(value, 1)) causes.emplace(row, *std::move(cause));
      }
    }
    for (const auto& [row, cause] : causes) visit({rows_before + row + 1, cause, [&] { return as_json(*chunk, row); }});
    rows_before += chunk->size();
  };
  const auto list = inputs | std::views::transform(&Input::sql);
  session.Stream(fmt::format("SELECT {} FROM {}", fmt::join(list, ", "), ScanSql({&file, 1})), check);
}

void CheckRows(LoadSession& session, const SourceFile& file, const std::vector<Column>& columns) {
  VisitBadRows(session, file, columns, [&](const BadRow& row) {
    throw Error(row.cause.code(), "{}, {}", PlaceOfRow(file, row.number), row.cause.what());
  });
}

}  // namespace

std::vector<std::string> ValuesSql(std::span<const SourceFile> files, const std::vector<Column>& columns) {
  std::vector<Input> inputs;
  ReadingFile(files.front(), [&] { inputs = MatchColumns(files, columns).inputs; });
  std::vector<std::string> list;
  for (const auto& [input, column] : std::views::zip(inputs, columns)) {
    const bool is_ready =
        input.type == embedded::ParseType(column.type()) && input.form.leaves.empty() && !NeedsCheck(input.type);
    list.push_back(is_ready ? input.sql : ExactCastSql(input.sql, column.type(), input.form));
    list.back() = input.OrIfMissing(list.back(), DefaultSql(column));
    if (column.has_time_places())
      list.back() = fmt::format("{}({}, {})", embedded::kUnroundedTimeFunction, list.back(), column.time_places());
    if (!embedded::TextLength::Of(column).is_limited()) continue;
    list.back() = fmt::format("{}({}, {}, {})", embedded::kFitTextFunction, list.back(), column.max_characters(),
                              column.is_padded());
  }
  for (size_t i = 0; i < inputs.size(); ++i) {
    if (!columns[i].keeps_places()) continue;
    if (embedded::ParseType(columns[i].type()).IsNested()) {
      list.push_back(std::to_string(catalog::kUnknownPlaces));  // Those of an array's numbers are not read.
      continue;
    }
    const std::string written =
        inputs[i].OrIfMissing(WrittenSql(inputs[i], list[i]), Literal(columns[i].default_value()));
    list.push_back(ExportedPlacesSql(PlacesSql(written), inputs[i].runs_of_places));
  }
  return list;
}

std::vector<std::string> SelectSql(const std::vector<SourceFile>& files, const std::vector<Column>& columns) {
  std::vector<std::string> selects;
  for (const std::vector<SourceFile>& group : ByLayout(files)) {
    selects.push_back(fmt::format("SELECT {} FROM {}", fmt::join(ValuesSql(group, columns), ", "), ScanSql(group)));
  }
  return selects;
}

void NoticeUnmatched(const std::vector<SourceFile>& files, const std::vector<Column>& columns, const Notify& notify) {
  size_t noticed = 0;
  for (const std::vector<SourceFile>& group : ByLayout(files)) {
    const Match match = MatchColumns(std::span(group).first(1), columns);
    std::vector<std::string> missing;
    for (const auto& [input, column] : std::views::zip(match.inputs, columns)) {
      if (!input.is_given()) missing.push_back(column.name());
      FindMissingFields(input.form, input.type, embedded::ParseType(column.type()), column.name(), missing);
    }
    if (missing.empty() && match.left_out.empty() && match.defaulted.empty()) continue;
    if (++noticed > kMostNoticedLayouts) return notify("further files do not have just the table's columns either");
    const std::string name =
        group.front().name + (group.size() > 1 ? fmt::format(" (and {} more)", group.size() - 1) : "");
    if (!missing.empty()) notify(fmt::format("{} lacks {}, so its rows have NULL there", name, Listed(missing)));
    if (!match.defaulted.empty())
      notify(fmt::format("{} lacks {}, so its rows have the default there", name, Listed(match.defaulted)));
    if (!match.left_out.empty())
      notify(fmt::format("{}: left out {}, which the table lacks", name, Listed(match.left_out)));
  }
}

bool AllValuesFit(LoadSession& session, const std::vector<SourceFile>& files, const Column& column) try {
  for (SourceFile file : files) {
    file.layout.ignores_extra_columns = true;
    const auto has_it = [&](const auto& names) {
      return std::ranges::contains(names, Lowercase(column.name()), Lowercase);
    };
    if (has_it(file.layout.names) || has_it(file.layout.folder_names)) {
      ReadingFile(file, [&] { CheckRows(session, file, {column}); });
    }
  }
  return true;
} catch (const Error& error) {
  if (error.code() != sqlstate::kInvalidText) throw;
  return false;
}

void SetAsideBadRows(LoadSession& session, SourceFile& file, const std::vector<Column>& columns, Rejects& rejects) {
  ReadingFile(file, [&] {
    std::vector<Reject> rows;
    uint64_t bytes = 0;
    VisitBadRows(session, file, columns, [&](const BadRow& row) {
      rows.push_back({file.name, row.number, row.cause.what(), file.layout.is_parquet() ? row.as_json() : ""});
      bytes += rows.back().bytes();
      // This throws, with the line at which the limit was passed.
      if (!rejects.Allows(rows.size(), bytes)) SetAside(file, rows, rejects);
    });
    if (!rows.empty()) SetAside(file, std::move(rows), rejects);
    RefuseDoubtfulPoints(session, file);
  });
}

void ThrowFirstBadRow(LoadSession& session, const std::vector<SourceFile>& files, const std::vector<Column>& columns) {
  for (const SourceFile& file : files) ReadingFile(file, [&] { CheckRows(session, file, columns); });
}

}  // namespace varve::load
