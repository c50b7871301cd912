#include "load/csv/csv_header.h"

#include <absl/strings/ascii.h>
#include <utf8_validity.h>

#include <algorithm>
#include <set>
#include <tuple>

#include "base/error.h"
#include "base/text.h"
#include "load/csv/transcode.h"

namespace varve::load {
namespace {

constexpr uint64_t kMostLinesAboveHeader = 20;
constexpr size_t kMostConsultedRows = 10'000;

[[noreturn]] void FailEmptyFirstLine() {
  throw Error(sqlstate::kBadFile, "its first line must name the columns, but is empty");
}

struct Line {
  std::string text;
  uint64_t number = 0;
  uint64_t records = 0;
  TextPosition next;
};

// A stray quote in the header, or in a title above it, can swallow rows too.
void RefuseTwoReadings(Line line, const CsvHeader& header) {
  if (!header.dialect.refuses_two_readings || line.text.find_first_of("\r\n") == std::string::npos) return;
  std::vector<CsvField> fields;
  SplitRecord(line.text, header.dialect, fields);
  const size_t width = header.names.size() + (header.has_spare_delimiter ? 1 : 0);
  load::RefuseTwoReadings(fields, width, header.dialect.delimiter, line.number);
}

class HeaderParser {
 public:
  HeaderParser(const std::filesystem::path& file, const pgtypes::CopyFormat& format, const HeaderHints& hints)
      : file_(file), format_(format), hints_(hints), dialect_(DialectOf(format, file)) {}

  const CsvDialect& dialect() const { return dialect_; }

  CsvHeader Parse(const Line& line) const {
    if (line.text.contains('\0') || !utf8_range::IsStructurallyValid(line.text)) {
      throw Error(sqlstate::kBadFile, "its header is not text; {}", kEncodingAdvice);
    }
    CsvHeader header = Split(line, format_.delimiter ? *format_.delimiter : FindDelimiter(line));
    if (HasStrayLineBreak(line.text, header.dialect)) {
      throw Error(sqlstate::kBadFile, "some lines end in a bare CR and some do not; give them all one ending");
    }
    RefuseTwoReadings(line, header);
    std::set<std::string> seen;
    for (size_t i = 0; i < header.names.size() && !format_.ignore_extra_columns; ++i) {
      if (!header.names[i].empty() && seen.insert(Lowercase(header.names[i])).second) continue;
      throw Error(sqlstate::kBadFile, "line {} must name the columns, but its field {} is empty or a repeat; {}",
                  line.number, i + 1, kExtraColumnsAdvice);
    }
    // In such a file, an empty line is a row.
    if (line.records > 1 && header.names.size() == 1) FailEmptyFirstLine();
    return header;
  }

  bool NamesColumns(const CsvHeader& header) const {
    return format_.ignore_extra_columns ? std::ranges::any_of(header.names, hints_.is_column)
                                        : std::ranges::all_of(header.names, hints_.is_column);
  }

  // Whether the first line is a title, given that a later one, read as `below`, names columns.
  bool IsTitle(const Line& first, const Line& later, const CsvHeader& below) const {
    const std::optional<CsvHeader> header = TryParse(first);
    if (!header || !NamesColumns(*header)) return true;
    if (MatchOf(*header).second >= MatchOf(below).second || FittingRows(below) == 0) return false;
    if (CountFields(later.text, header->dialect) != header->names.size()) return true;
    throw Error(
        sqlstate::kBadFile,
        "line {} and line {} both name columns of the table; remove the first if it is a title, or else give COPY "
        "a DELIMITER",
        first.number, later.number);
  }

  // Nothing if it can be no header.
  std::optional<CsvHeader> TryParse(const Line& line) const try { return Parse(line); } catch (const Error& error) {
    if (error.code() != sqlstate::kBadFile) throw;
    return std::nullopt;
  }

 private:
  CsvDialect With(char delimiter) const {
    CsvDialect dialect = dialect_;
    dialect.delimiter = delimiter;
    return dialect;
  }

  [[noreturn]] static void FailQuotes(const Line& line) {
    throw Error(sqlstate::kBadFile, "line {} must name the columns, but is not valid CSV; check its quotes",
                line.number);
  }

  CsvHeader Split(const Line& line, char delimiter) const {
    CsvHeader header{.dialect = With(delimiter), .first_row = line.next};
    if (CountFields(line.text, header.dialect) == 0) FailQuotes(line);
    std::string text = line.text;
    std::vector<CsvField> fields;
    SplitRecord(text, header.dialect, fields);
    bool is_spaced = !header.dialect.is_postgres && delimiter != ' ';
    for (const CsvField& field : fields) {
      const std::string_view name = field ? *field : std::string_view(format_.null);
      if (!header.names.empty() && (field || !name.empty()))
        is_spaced &= field && StartsWithSpace(line, text, name, delimiter);
      header.names.emplace_back(absl::StripAsciiWhitespace(name));
    }
    header.has_spare_delimiter =
        !format_.ignore_extra_columns && header.names.size() > 2 && header.names.back().empty();
    if (header.has_spare_delimiter) header.names.pop_back();
    header.dialect.is_spaced = is_spaced && header.names.size() > 1 && line.text.contains(std::string{delimiter, ' '});
    return header;
  }

  // As it was written. `name` is a part of `split`, the copy of the line.
  static bool StartsWithSpace(const Line& line, const std::string& split, std::string_view name, char delimiter) {
    const size_t after = line.text.rfind(delimiter, name.data() - split.data() - 1) + 1;
    return after == line.text.size() || line.text[after] == ' ';
  }

  // The table decides, or else the rows do, or else what the user has said of the file.
  char FindDelimiter(const Line& line) const {
    std::string candidates;
    bool has_bad_quotes = false;
    for (const char delimiter : kUsualDelimiters) {
      const size_t fields = CountFields(line.text, With(delimiter));
      has_bad_quotes |= fields == 0;
      if (fields > 1) candidates += delimiter;
    }
    if (candidates.empty() && has_bad_quotes) FailQuotes(line);
    std::string of_one_column = hints_.is_named_tsv ? "\t;,|" : format_.decimal_comma == true ? ";\t,|" : ",;\t|";
    std::erase_if(of_one_column, [&](char c) { return CountFields(line.text, With(c)) != 1; });
    if (!of_one_column.empty() && (candidates.empty() || MatchOf(Split(line, of_one_column[0])).first)) {
      candidates += of_one_column[0];
    }
    if (candidates.size() == 1) return candidates[0];

    const auto merit = [&](char delimiter) {
      const CsvHeader header = Split(line, delimiter);
      const bool leaves_no_quote = FilledFields(line.text, {&delimiter, 1}, header.dialect) > 1;
      const bool is_stated = delimiter == ',' ? header.dialect.is_postgres && format_.decimal_comma != true
                                              : delimiter == '\t' && hints_.is_named_tsv;
      return std::tuple(MatchOf(header), leaves_no_quote, FittingRows(header), is_stated,
                        delimiter != ',' || format_.decimal_comma != true);
    };
    std::vector<std::pair<decltype(merit(',')), char>> ranked;
    for (const char delimiter : candidates) ranked.emplace_back(merit(delimiter), delimiter);
    std::ranges::sort(ranked, std::greater());
    if (ranked[0].first != ranked[1].first) return ranked[0].second;
    throw Error(sqlstate::kBadFile,
                "its delimiter may be {:?} or {:?}, since line {} and the rows have both; put the column's name in "
                "quotes, create the table first, or give COPY a DELIMITER",
                ranked[0].second, ranked[1].second, line.number);
  }

  // Whether the table has all its names, and how many it has.
  std::pair<bool, size_t> MatchOf(const CsvHeader& header) const {
    const size_t known = std::ranges::count_if(header.names, hints_.is_column);
    return {header.names.size() == (hints_.listed_columns > 0 ? hints_.listed_columns : known), known};
  }

  size_t FittingRows(const CsvHeader& header) const {
    size_t fitting = 0;
    RecordReader records(file_, header.first_row, header.dialect);
    try {
      for (size_t row = 0; row < kMostConsultedRows; ++row) {
        const auto record = records.Next();
        if (!record) break;
        const size_t fields = CountFields({record->data(), record->size()}, header.dialect);
        fitting += fields == header.names.size() + (header.has_spare_delimiter ? 1 : 0) ? 1 : 0;
      }
    } catch (const Error& error) {
      if (error.code() != sqlstate::kLimitExceeded) throw;
    }
    return fitting;
  }

  const std::filesystem::path& file_;
  const pgtypes::CopyFormat& format_;
  const HeaderHints& hints_;
  const CsvDialect dialect_;
};

}  // namespace

CsvDialect DialectOf(const pgtypes::CopyFormat& format, const std::filesystem::path& file) {
  CsvDialect dialect{.delimiter = format.delimiter.value_or(format.header ? CsvDialect::kNone : ','),
                     .quote = format.quote,
                     .escape = format.escape,
                     .null = format.null,
                     .is_postgres = format.kind == pgtypes::CopyFormat::Kind::kCsv,
                     .is_single_line = format.multiline == false,
                     .refuses_two_readings = !format.multiline.has_value(),
                     .is_from_client = format.is_from_client};
  dialect.endings = FindEndings(file, dialect);
  return dialect;
}

CsvHeader ReadCsvHeader(const std::filesystem::path& file, const pgtypes::CopyFormat& format,
                        const HeaderHints& hints) {
  const HeaderParser parser(file, format, hints);
  const CsvDialect& dialect = parser.dialect();
  const std::string_view delimiters = format.delimiter ? std::string_view(&dialect.delimiter, 1) : kUsualDelimiters;
  RecordReader records(file, StartOfText(file), dialect);
  std::optional<Line> first;
  std::vector<Line> titles;
  for (uint64_t count = 1; count <= kMostLinesAboveHeader + 1; ++count) {
    const auto record = records.Next();
    if (!record) break;
    const Line line{{record->begin(), record->end()}, records.line(), count, records.position()};
    const int fields = FilledFields(line.text, delimiters, dialect);
    if (fields == 0) continue;
    if (!first) first = line;
    if (fields == 1) {
      titles.push_back(line);
      continue;
    }
    if (titles.empty()) break;
    std::optional<CsvHeader> below_titles = parser.TryParse(line);
    if (below_titles && parser.NamesColumns(*below_titles) && parser.IsTitle(*first, line, *below_titles)) {
      for (const Line& title : titles) RefuseTwoReadings(title, *below_titles);
      below_titles->title_lines = titles.size();
      return *below_titles;
    }
    const CsvHeader header = parser.Parse(*first);
    if (parser.NamesColumns(header) || (format.ignore_extra_columns && header.names.front().empty())) break;
    throw Error(
        sqlstate::kBadFile,
        "line {} has one field, and line {} has several that are not all columns of an existing table; a "
        "title is passed over only above a header that matches the table, so remove it or create the table first",
        first->number, line.number);
  }
  if (!first) FailEmptyFirstLine();
  CsvHeader header = parser.Parse(*first);
  // A list of columns overrides the names, so nothing else would notice a row that was taken for the header.
  if (first->records > 1 && hints.listed_columns > 0 && !parser.NamesColumns(header)) FailEmptyFirstLine();
  return header;
}

}  // namespace varve::load
