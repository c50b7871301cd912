#include "load/sources/new_columns.h"

#include <duckdb/common/type_visitor.hpp>

#include <fmt/ranges.h>

#include <map>
#include <ranges>

#include "base/text.h"
#include "embedded/column_type.h"
#include "load/sources/column_match.h"
#include "load/sources/text_survey.h"
#include "load/values/exact_cast.h"
#include "load/values/parquet_values.h"
#include "pgtypes/nested_text.h"

namespace varve::load {
namespace {

using duckdb::LogicalType;

// What one file, or all of them, say of a column.
struct Finding {
  std::string name;
  LogicalType type = LogicalType::SQLNULL;  // As Parquet has it.
  TextSurvey texts;
  JsonKinds json;
  bool may_lose = false;  // Its type was chosen without a look at each value.
};

void SurveyParquet(LoadSession& session, const SourceFile& file, std::vector<Finding>& findings) {
  std::vector<LeafSurvey> surveys(file.layout.forms.begin(), file.layout.forms.end());
  std::vector<size_t> read;
  for (size_t i = 0; i < surveys.size(); ++i) {
    if (surveys[i].needs_values()) read.push_back(i);
  }
  if (!read.empty()) {
    const std::string scan = ScanSql({&file, 1});
    session.Stream(fmt::format("SELECT c{} FROM {}", fmt::join(read, ", c"), scan), [&](auto chunk) {
      for (size_t i = 0; i < read.size(); ++i) surveys[read[i]].Add(chunk->data[i], chunk->size());
    });
  }
  for (size_t i = 0; i < surveys.size(); ++i) {
    findings[i].type = surveys[i].TypeFor(file.layout.types[i]);
    findings[i].may_lose = surveys[i].may_lose();
  }
}

std::vector<Finding> Survey(LoadSession& session, const SourceFile& file) {
  std::vector<Finding> findings;
  findings.reserve(file.layout.names.size());
  for (const std::string& name : file.layout.names) findings.push_back({name});
  for (const auto& [finding, kinds] : std::views::zip(findings, file.json_kinds)) finding.json = kinds;
  if (file.layout.is_parquet()) {
    SurveyParquet(session, file, findings);
  } else {
    session.Stream("FROM " + ScanSql({&file, 1}), [&](auto chunk) {
      for (size_t i = 0; i < findings.size(); ++i) {
        findings[i].texts.Add(session.context(), chunk->data[i], chunk->size(), file.layout, file.name);
      }
    });
  }
  for (const auto& [name, value] : std::views::zip(file.layout.folder_names, file.folder_values)) {
    duckdb::Vector text(value);
    text.Flatten(1);
    findings.emplace_back(name).texts.Add(session.context(), text, 1, {}, file.name);
  }
  std::erase_if(findings, [](const Finding& finding) { return finding.name.empty(); });
  return findings;
}

// In halves, since a chain of a thousand would be too deep for the parser. Only for under an aggregate: streamed, such
// a union loses rows.
std::string UnionSql(std::span<const std::string> queries) {
  if (queries.size() == 1) return queries.front();
  const size_t half = queries.size() / 2;
  return fmt::format("({}) UNION ALL ({})", UnionSql(queries.first(half)), UnionSql(queries.subspan(half)));
}

// Two texts of a column that are the same number, such as the codes 2.10 and 2.1. One file's 2 is another's 2.0,
// though: programs write a whole column one way or the other.
std::optional<std::string> FindTwins(LoadSession& session, const std::vector<SourceFile>& files,
                                     const std::string& name) {
  catalog::pb::Column column;
  column.set_name(name);
  column.set_type("VARCHAR");
  std::vector<std::string> selects;
  for (std::vector<SourceFile>& group : ByLayout(files)) {
    for (SourceFile& file : group) file.layout.ignores_extra_columns = true;
    const SourceLayout& layout = group.front().layout;
    const auto is_it = [&](const std::string& other) { return Lowercase(other) == Lowercase(name); };
    const bool in_folders = std::ranges::any_of(layout.folder_names, is_it);
    if (!in_folders && (layout.is_parquet() || std::ranges::none_of(layout.names, is_it))) continue;
    const std::string text = EmptyAsNullSql(ValuesSql(group, {column}).front());
    const std::string number = ExactCastSql(text, "DOUBLE", {.decimal_comma = layout.decimal_comma && !in_folders});
    selects.push_back(fmt::format("SELECT trim({}) AS text, {} AS number, {} AS file FROM {}", text, number,
                                  in_folders ? "0" : fmt::format("file_index * {} + {}", files.size(), selects.size()),
                                  ScanSql(group)));
  }
  std::optional<std::string> twins;
  session.Stream(
      fmt::format("SELECT max(text), min(text) FROM ({}) WHERE isfinite(number) AND NOT contains(lower(text), 'e') "
                  "GROUP BY number, if(number = trunc(number), file, NULL) "
                  "HAVING length(ltrim(min(text), '-0')) <> length(ltrim(max(text), '-0')) ORDER BY number LIMIT 1",
                  UnionSql(selects)),
      [&](auto row) {
        twins = fmt::format("{} and {}, which would be one number", Shown(row->GetValue(0, 0).ToString()),
                            Shown(row->GetValue(1, 0).ToString()));
      });
  return twins;
}

LogicalType WithTimesInNanos(const LogicalType& type) {
  return duckdb::TypeVisitor::VisitReplace(type, [](const LogicalType& part) {
    return part == LogicalType::TIME ? LogicalType(duckdb::LogicalTypeId::TIME_NS) : part;
  });
}

void Widen(LoadSession& session, Finding& column, const LogicalType& type, std::string_view where) {
  const LogicalType before = column.type;
  column.may_lose |= before != type && before != LogicalType::SQLNULL && type != LogicalType::SQLNULL;
  if (LogicalType::TryGetMaxLogicalType(session.context(), before, type, column.type)) return;
  // DuckDB does not unite TIME and TIME_NS.
  if (LogicalType::TryGetMaxLogicalType(session.context(), WithTimesInNanos(before), WithTimesInNanos(type),
                                        column.type)) {
    return;
  }
  throw Error(sqlstate::kTypeMismatch, "{}: column \"{}\" is {} here but {} in an earlier file", where, column.name,
              type.ToString(), before.ToString());
}

// Each holds what the one before may not: a REAL's neighbours, a DOUBLE's, and nanoseconds with a zone or a far year.
std::vector<LogicalType> WiderThan(const LogicalType& type) {
  const auto replacing = [&](auto is_narrow, const LogicalType& wide) {
    return duckdb::TypeVisitor::VisitReplace(type,
                                             [&](const LogicalType& part) { return is_narrow(part) ? wide : part; });
  };
  const auto is_floating = [](const LogicalType& part) { return part.IsFloating(); };
  const auto is_temporal = [](const LogicalType& part) { return part.IsTemporal(); };
  return {replacing(is_floating, LogicalType::DOUBLE), replacing(is_floating, LogicalType::DECIMAL(38, kUsualPlaces)),
          replacing(is_temporal, LogicalType::VARCHAR), pgtypes::WithTextLeaves(type)};
}

LogicalType FittingType(LoadSession& session, const std::vector<SourceFile>& files, const std::string& name,
                        const LogicalType& type, const Notify& notify) {
  const auto fits = [&](const LogicalType& tried) {
    return AllValuesFit(session, files, embedded::MakeColumns({name}, {tried}).front());
  };
  if (type == LogicalType::VARCHAR || fits(type)) return type;
  for (const LogicalType& wider : WiderThan(type)) {
    if (wider == type || !fits(wider)) continue;
    if (notify) {
      notify(fmt::format("column \"{}\" is {} because not all its values fit {}", name, wider.ToString(),
                         type.ToString()));
    }
    return wider;
  }
  return type;
}

// Unlike CSV, JSON says whether 007 or 1.10 is a number. Only its dates and times have to be recognised.
std::optional<LogicalType> TypeOfJson(const Finding& column) {
  const LogicalType of_texts = column.texts.Type();
  if (column.json.nested) return LogicalType::JSON();
  if (column.json.empty_strings) return LogicalType::VARCHAR;  // In JSON that is a value, and no NULL.
  if (column.json.strings)
    return of_texts.IsNumeric() || of_texts == LogicalType::BOOLEAN ? LogicalType::VARCHAR : of_texts;
  if (!column.json.numbers || column.json.truths) return std::nullopt;
  return of_texts.IsNumeric() ? of_texts : LogicalType::DOUBLE;
}

}  // namespace

std::vector<catalog::pb::Column> UniteColumns(LoadSession& session, const std::vector<SourceFile>& files,
                                              size_t threads, const Notify& notify) {
  std::vector<std::vector<Finding>> by_file(files.size());
  session.InParallel(files.size(), threads, [&](size_t file, size_t, LoadSession& own) {
    ReadingFile(files[file], [&] { by_file[file] = Survey(own, files[file]); });
  });
  std::vector<Finding> columns;
  std::vector<std::string_view> first_text_files;
  std::map<std::string, size_t> by_name;
  for (const auto& [file, findings] : std::views::zip(files, by_file)) {
    for (const Finding& finding : findings) {
      const size_t position = by_name.emplace(Lowercase(finding.name), columns.size()).first->second;
      if (position == columns.size()) columns.push_back({finding.name});
      first_text_files.resize(columns.size());
      if (columns[position].texts.Type() == LogicalType::SQLNULL) first_text_files[position] = file.name;
      Widen(session, columns[position], finding.type, file.name);
      columns[position].may_lose |= finding.may_lose;
      columns[position].texts.Merge(finding.texts);
      columns[position].json.Merge(finding.json);
    }
  }
  std::vector<std::string> names;
  std::vector<LogicalType> types;
  for (const auto& [column, text_file] : std::views::zip(columns, first_text_files)) {
    const std::optional<LogicalType> of_json = TypeOfJson(column);
    column.may_lose |= of_json == LogicalType::DOUBLE && !column.texts.Type().IsNumeric();
    std::optional<std::string> obstacle = of_json ? std::nullopt : column.texts.Obstacle();
    if (!of_json && column.texts.Type() == LogicalType::DOUBLE && column.texts.may_have_twins()) {
      obstacle = FindTwins(session, files, column.name);
    }
    if (obstacle && notify) {
      notify(
          fmt::format("column \"{}\" is text because of {}; for numbers or dates, create the table first, or see "
                      "--null, --decimal-comma, --decimal-point and --date-format",
                      column.name, *obstacle));
    }
    const LogicalType of_texts = obstacle ? LogicalType::VARCHAR : of_json.value_or(column.texts.Type());
    if (of_texts == LogicalType::VARCHAR || (column.type == LogicalType::VARCHAR)) {
      column.type = LogicalType::VARCHAR;
    } else {
      Widen(session, column, of_texts, text_file);
    }
    names.push_back(column.name);
    types.push_back(duckdb::TypeVisitor::VisitReplace(column.type, [](const LogicalType& part) {
      return part == LogicalType::SQLNULL ? LogicalType::VARCHAR : part;
    }));
    if (column.may_lose || of_texts == LogicalType::TIMESTAMP_NS) {
      types.back() = FittingType(session, files, column.name, types.back(), notify);
    }
  }
  return embedded::MakeColumns(names, types);
}

}  // namespace varve::load
