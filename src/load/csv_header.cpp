#include "load/csv_header.h"

#include <algorithm>

#include "load/transcode.h"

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

CsvColumns Sniff(LoadSession& session, const std::filesystem::path& path, const pgtypes::CopyFormat& format) {
  CsvColumns sniffed{.dialect = DialectOf(format)};
  session.Stream(fmt::format("SELECT Delimiter, Columns FROM sniff_csv({}, {}, all_varchar = true)", Literal(path),
                             CsvOptionsSql(sniffed.dialect, format.delimiter.has_value())),
                 [&](auto row) {
                   sniffed.dialect.delimiter = row->GetValue(0, 0).ToString().front();
                   const duckdb::Value columns = row->GetValue(1, 0);
                   for (const duckdb::Value& column : duckdb::ListValue::GetChildren(columns)) {
                     sniffed.names.push_back(duckdb::StructValue::GetChildren(column)[0].ToString());
                   }
                 });
  return sniffed;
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
    const std::string_view text =
        format.ignore_extra_columns ? line.text : WithoutLastDelimiter(line.text, delimiters, dialect);
    CsvColumns header = Parse(text, line.number, format);
    header.titles = line.records - 1;
    // In such a file, an empty line is a row.
    if (header.titles > 0 && header.names.size() == 1) FailEmptyFirstLine();
    return header;
  };
  const auto names_columns = [&](const CsvColumns& header) {
    return format.ignore_extra_columns ? std::ranges::any_of(header.names, is_column)
                                       : std::ranges::all_of(header.names, is_column);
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
      if (CsvColumns header = parse(line); names_columns(header)) return header;
    } catch (const Error& error) {
      if (error.code() != sqlstate::kBadFile) throw;  // Else it is a row.
    }
    const CsvColumns header = parse(*first);
    if (names_columns(header) || (format.ignore_extra_columns && header.names.front().empty())) break;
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
    throw Error(sqlstate::kBadFile, "its header is not text; {}", kEncodingAdvice);
  }
  File(scratch_file_, O_WRONLY | O_CREAT | O_TRUNC).Write(text);
  CsvColumns columns;
  try {
    columns = Sniff(session_, scratch_file_, format);
  } catch (const Error& error) {
    if (error.code() != sqlstate::kDataException) throw;
    throw Error(sqlstate::kBadFile, "line {} must name the columns, but is not valid CSV; check its quotes", line);
  }
  // DuckDB makes up a name where one is missing or repeated, and so would take a title for the header.
  for (size_t i = 0; i < columns.names.size(); ++i) {
    std::string& name = columns.names[i];
    if (text.contains(duckdb::StringUtil::Replace(name, {format.quote}, {format.escape, format.quote}))) continue;
    if (!format.ignore_extra_columns) {
      throw Error(sqlstate::kBadFile, "line {} must name the columns, but its field {} is empty or a repeat; {}", line,
                  i + 1, kExtraColumnsAdvice);
    }
    name.resize(name.contains('_') ? name.rfind('_') : 0);  // It makes n_1 of a second n, and column0 of nothing.
  }
  const size_t spaces = header.size() - WithoutSpacing(header, columns.dialect).size();
  columns.is_spaced = spaces > 0 && spaces + 1 == columns.names.size() && columns.dialect.delimiter != ' ';
  return by_text_[text] = columns;
}

}  // namespace varve::load
