#include "load/csv_header.h"

#include <algorithm>

#include "embedded/column_type.h"

namespace varve::load {
namespace {

constexpr uint64_t kMostLinesAboveHeader = 20;
constexpr std::string_view kUsualDelimiters = ",;\t|";

[[noreturn]] void FailEmptyFirstLine() {
  throw Error(sqlstate::kBadFile, "its first line must name the columns, but is empty");
}

// Some programs end every line with the delimiter. DuckDB then accepts an empty last field, and refuses any other.
std::string_view WithoutLastDelimiter(std::string_view header, std::string_view delimiters, const CsvDialect& dialect) {
  const std::string_view last = header.substr(header.size() - 1);
  if (delimiters.contains(last) && FilledFields(header, last, dialect) > 1) header.remove_suffix(1);
  return header;
}

}  // namespace

std::string CsvOptionsSql(const CsvDialect& dialect, bool with_delimiter) {
  return fmt::format(
      "header = {}, skip = 0, quote = {}, escape = {}, nullstr = {}, new_line = '\\n', comment = '', strict_mode = "
      "true, "
      "compression = 'none', hive_partitioning = false{}",
      dialect.header, Literal({dialect.quote}), Literal({dialect.escape}), Literal(dialect.null),
      with_delimiter ? ", delim = " + Literal({dialect.delimiter}) : "");
}

CsvColumns Sniff(LoadSession& session, const std::filesystem::path& path, CsvDialect dialect,
                 const std::string& options) {
  CsvColumns sniffed{.dialect = std::move(dialect)};
  session.Stream(fmt::format("SELECT Delimiter, Columns FROM sniff_csv({}, {})", Literal(path), options),
                 [&](auto row) {
                   sniffed.dialect.delimiter = row->GetValue(0, 0).ToString().front();
                   const duckdb::Value columns = row->GetValue(1, 0);
                   for (const duckdb::Value& column : duckdb::ListValue::GetChildren(columns)) {
                     const auto& name_and_type = duckdb::StructValue::GetChildren(column);
                     sniffed.names.push_back(name_and_type[0].ToString());
                     sniffed.types.push_back(embedded::ParseType(name_and_type[1].ToString()));
                   }
                 });
  return sniffed;
}

CsvColumns HeaderReader::Read(const std::filesystem::path& file, const pgtypes::CopyFormat& format,
                              const IsColumn& is_column) {
  struct Line {
    std::string text;
    uint64_t number = 0;
    uint64_t records = 0;
  };
  const CsvDialect dialect = DialectOf(format);
  const std::string_view delimiters = format.delimiter ? std::string_view(&dialect.delimiter, 1) : kUsualDelimiters;
  const auto parse = [&](const Line& line) {
    CsvColumns header = Parse(WithoutLastDelimiter(line.text, delimiters, dialect), line.number, format);
    header.titles = line.records - 1;
    // In such a file, an empty line is a row.
    if (header.titles > 0 && header.names.size() == 1) FailEmptyFirstLine();
    return header;
  };
  RecordReader records(file, dialect);
  std::optional<Line> first;
  for (uint64_t count = 1; count <= kMostLinesAboveHeader + 1; ++count) {
    const auto record = records.Next();
    if (!record) break;
    const int fields = FilledFields(*record, delimiters, dialect);
    if (fields == 0) continue;
    const Line line{std::string(*record), records.line(), count};
    if (!first) first = line;
    if (fields == 1) continue;
    if (first->records == count) break;
    try {
      if (CsvColumns header = parse(line); std::ranges::all_of(header.names, is_column)) return header;
    } catch (const Error& error) {
      if (error.code() != sqlstate::kBadFile) throw;  // Else it is a row.
    }
    if (std::ranges::all_of(parse(*first).names, is_column)) break;
    throw Error(
        sqlstate::kBadFile,
        "line {} has one field, and line {} has several that are not all columns of an existing table; a "
        "title is passed over only above a header that matches the table, so remove it or create the table first",
        first->number, line.number);
  }
  if (!first) FailEmptyFirstLine();
  return parse(*first);
}

// DuckDB sees the header alone: with the rows, one bad row would make it settle on a delimiter that occurs nowhere.
CsvColumns HeaderReader::Parse(std::string_view header, uint64_t line, const pgtypes::CopyFormat& format) {
  const std::string text = fmt::format("{}\n", header);
  if (const auto known = by_text_.find(text); known != by_text_.end()) return known->second;
  if (text.contains('\0') || !duckdb::Value::StringIsValid(text)) {
    throw Error(sqlstate::kBadFile, "it is not UTF-8 text; save it as UTF-8");
  }
  File(scratch_file_, O_WRONLY | O_CREAT | O_TRUNC).Write(text);
  const CsvDialect dialect = DialectOf(format);
  CsvColumns columns;
  try {
    columns = Sniff(session_, scratch_file_, dialect,
                    CsvOptionsSql(dialect, format.delimiter.has_value()) + ", all_varchar = true");
  } catch (const Error& error) {
    if (error.code() != sqlstate::kDataException) throw;
    throw Error(sqlstate::kBadFile, "line {} must name the columns, but is not valid CSV; check its quotes", line);
  }
  // DuckDB makes up a name where one is missing or repeated, and so would take a title for the header.
  for (size_t i = 0; i < columns.names.size(); ++i) {
    if (!text.contains(duckdb::StringUtil::Replace(columns.names[i], {format.quote}, {format.escape, format.quote}))) {
      throw Error(sqlstate::kBadFile, "line {} must name the columns, but its field {} is empty or a repeat", line,
                  i + 1);
    }
  }
  return by_text_[text] = columns;
}

}  // namespace varve::load
