#include "load/column_match.h"

#include <duckdb/common/type_visitor.hpp>

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <optional>
#include <ranges>

#include "base/text.h"
#include "embedded/column_type.h"
#include "load/exact_cast.h"
#include "pgtypes/oids.h"
#include "pgtypes/types.h"

namespace varve::load {
namespace {

using catalog::pb::Column;
using duckdb::LogicalType;

constexpr size_t kMaxShownCharacters = 100;

// One of the table's columns as a file gives it, before any cast.
struct Input {
  std::string sql = "NULL";
  LogicalType type = LogicalType::SQLNULL;
  std::string date_format;
};

std::string DateFormatFor(const LogicalType& type, const SourceLayout& layout) {
  if (type == LogicalType::DATE) return layout.date_format;
  const pgtypes::TypeOid kind = pgtypes::OidOf(type);
  return kind == pgtypes::oid::kTimestamp || kind == pgtypes::oid::kTimestampTz ? layout.timestamp_format : "";
}

std::vector<Input> MatchColumns(const SourceLayout& layout, const std::vector<Column>& columns) {
  std::map<std::string, size_t> by_name;
  for (const Column& column : columns) by_name.emplace(Lowercase(column.name()), by_name.size());

  const bool is_csv = layout.kind == pgtypes::CopyFormat::Kind::kCsv;
  std::vector<Input> inputs(columns.size());
  for (size_t i = 0; i < layout.names.size(); ++i) {
    const auto found = by_name.find(Lowercase(layout.names[i]));
    if (found == by_name.end()) {
      throw Error(sqlstate::kUndefinedColumn, "the table has no column \"{}\"{}", layout.names[i],
                  is_csv ? " (its first line must name the columns)" : "");
    }
    if (inputs[found->second].sql != Input().sql) {
      throw Error(sqlstate::kDuplicateColumn, "column \"{}\" is given more than once", layout.names[i]);
    }
    // Some programs quote every field, so "" is an empty string only where a column can hold one.
    const LogicalType type = embedded::ParseType(columns[found->second].type());
    const bool empty_is_null = is_csv && type != LogicalType::VARCHAR && type != LogicalType::BLOB;
    const std::string field = fmt::format("c{}", i);
    inputs[found->second] = {empty_is_null ? EmptyAsNullSql(field) : field, layout.types[i],
                             DateFormatFor(type, layout)};
  }
  return inputs;
}

std::string Shown(const duckdb::Value& value) {
  const std::string text = value.ToString();
  return fmt::format("\"{:.{}}{}\"", text, kMaxShownCharacters, text.size() > kMaxShownCharacters ? "..." : "");
}

struct BadValue {
  duckdb::idx_t row = 0;
  std::string_view code;
  std::string message;
};

std::optional<BadValue> FindBadValue(duckdb::ClientContext& context, duckdb::Vector& values, duckdb::idx_t count,
                                     const Column& column, const std::string& date_format) {
  const LogicalType type = embedded::ParseType(column.type());
  duckdb::Vector all(type);
  const bool has_bad_null = column.not_null() && duckdb::VectorOperations::HasNull(values, count);
  if (!has_bad_null && !TryCastExactly(context, values, all, count, date_format)) return std::nullopt;
  for (duckdb::idx_t row = 0; row < count; ++row) {
    const duckdb::Value value = values.GetValue(row);
    if (value.IsNull()) {
      if (!column.not_null()) continue;
      return BadValue{row, sqlstate::kNotNullViolation,
                      fmt::format("column \"{}\" is NOT NULL, but has no value", column.name())};
    }
    duckdb::Vector from(value);
    duckdb::Vector to(type);
    if (const auto problem = TryCastExactly(context, from, to, 1, date_format)) {
      return BadValue{row, sqlstate::kInvalidText,
                      fmt::format("column \"{}\": {} {}", column.name(), Shown(value), *problem)};
    }
  }
  return std::nullopt;
}

void CheckRows(LoadSession& session, const SourceFile& file, const std::vector<Column>& columns) {
  std::vector<std::string> list;
  const std::vector<Input> inputs = MatchColumns(file.layout, columns);
  list.reserve(inputs.size());
  for (const Input& input : inputs) list.push_back(input.sql);
  uint64_t rows_before = 0;
  const auto check = [&](auto chunk) {
    std::optional<BadValue> first;
    for (size_t i = 0; i < columns.size(); ++i) {
      auto bad = FindBadValue(session.context(), chunk->data[i], first ? first->row : chunk->size(), columns[i],
                              inputs[i].date_format);
      if (bad) first = std::move(bad);
    }
    if (first) throw Error(first->code, "{}, {}", PlaceOfRow(file, rows_before + first->row + 1), first->message);
    rows_before += chunk->size();
  };
  session.Stream(fmt::format("SELECT {} FROM {}", fmt::join(list, ", "), ScanSql(file.layout, {{file.path}})), check);
}

}  // namespace

std::vector<Column> UniteColumns(LoadSession& session, const std::vector<SourceFile>& files, size_t threads) {
  std::vector<std::vector<LogicalType>> inferred(files.size());
  session.InParallel(files.size(), threads,
                     [&](size_t file, size_t, LoadSession& own) { inferred[file] = InferTypes(own, files[file]); });
  std::vector<std::string> names;
  std::vector<LogicalType> types;
  std::map<std::string, size_t> by_name;
  for (const auto& [file, file_types] : std::views::zip(files, inferred)) {
    for (size_t i = 0; i < file_types.size(); ++i) {
      const size_t position = by_name.emplace(Lowercase(file.layout.names[i]), names.size()).first->second;
      if (position == names.size()) {
        names.push_back(file.layout.names[i]);
        types.push_back(file_types[i]);
      }
      LogicalType& type = types[position];
      if (!file.layout.is_parquet() && (type == LogicalType::VARCHAR || file_types[i] == LogicalType::VARCHAR)) {
        type = LogicalType::VARCHAR;
      } else if (const LogicalType before = type;
                 !LogicalType::TryGetMaxLogicalType(session.context(), before, file_types[i], type)) {
        throw Error(sqlstate::kTypeMismatch, "{}: column \"{}\" is {} here but {} in an earlier file", file.name,
                    names[position], file_types[i].ToString(), before.ToString());
      }
    }
  }
  for (LogicalType& type : types) {
    type = duckdb::TypeVisitor::VisitReplace(
        type, [](const LogicalType& part) { return part == LogicalType::SQLNULL ? LogicalType::VARCHAR : part; });
  }
  return embedded::MakeColumns(names, types);
}

std::vector<std::string> ValuesSql(const SourceFile& file, const std::vector<Column>& columns) {
  std::vector<Input> inputs;
  ReadingFile(file, [&] { inputs = MatchColumns(file.layout, columns); });
  std::vector<std::string> list;
  for (size_t i = 0; i < columns.size(); ++i) {
    const bool same_type = inputs[i].type == embedded::ParseType(columns[i].type());
    list.push_back(same_type ? inputs[i].sql : ExactCastSql(inputs[i].sql, columns[i].type(), inputs[i].date_format));
  }
  return list;
}

std::string SelectSql(const std::vector<SourceFile>& files, const std::vector<Column>& columns) {
  std::vector<std::pair<const SourceFile*, std::vector<std::string>>> paths_by_layout;
  for (const SourceFile& file : files) {
    auto same = std::ranges::find_if(paths_by_layout, [&](auto& group) { return group.first->layout == file.layout; });
    if (same == paths_by_layout.end()) same = paths_by_layout.insert(same, {&file, {}});
    same->second.push_back(file.path);
  }
  std::vector<std::string> selects;
  for (const auto& [file, paths] : paths_by_layout) {
    const std::vector<std::string> list = ValuesSql(*file, columns);
    selects.push_back(fmt::format("SELECT {} FROM {}", fmt::join(list, ", "), ScanSql(file->layout, paths)));
  }
  return fmt::to_string(fmt::join(selects, " UNION ALL "));
}

void ThrowFirstBadRow(LoadSession& session, const std::vector<SourceFile>& files, const std::vector<Column>& columns) {
  for (const SourceFile& file : files) ReadingFile(file, [&] { CheckRows(session, file, columns); });
}

}  // namespace varve::load
