#include "load/csv/stray_quotes.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <ranges>

#include "base/error.h"

namespace varve::load {
namespace {

using Fields = std::vector<std::string_view>;

// The rows that a record is if quotes are characters like any other.
std::vector<Fields> UnquotedRows(std::string_view record, char delimiter) {
  std::vector<Fields> rows;
  for (const std::string_view line : absl::StrSplit(record, absl::ByAnyChar("\r\n"), absl::SkipWhitespace())) {
    Fields& fields = rows.emplace_back(absl::StrSplit(line, delimiter));
    for (std::string_view& field : fields) field = absl::StripAsciiWhitespace(field);
  }
  return rows;
}

bool StartsWithDigit(std::string_view field) { return !field.empty() && absl::ascii_isdigit(field[0]); }

bool HasLaterWord(std::string_view field) {
  const auto starts_word = [](char before, char c) { return before == ' ' && absl::ascii_isalpha(c); };
  return std::ranges::adjacent_find(field, starts_word) != field.end();
}

// 1 is like 2, and 5 kg like 12 g, but 1 is not like 12 Oak St.
bool AreLikeNumbers(std::string_view one, std::string_view other) {
  return StartsWithDigit(one) && StartsWithDigit(other) && HasLaterWord(one) == HasLaterWord(other);
}

bool LaterCommasHaveSpaces(std::string_view record) {
  const auto is_bare_comma = [](char c, char after) { return c == ',' && after != ' '; };
  const std::string_view rest = record.substr(record.find_first_of("\r\n"));
  return std::ranges::adjacent_find(rest, is_bare_comma) == rest.end();
}

// Whether lines that commas divide are rather those of an address or a note. More than two must follow a number, and
// have the space after each comma that the file's delimiters lack. Two need either if a lone quote opens them.
bool IsProse(std::string_view record, const std::vector<Fields>& rows, std::string_view quote) {
  for (const Fields& later : rows | std::views::drop(1)) {
    for (const auto& [one, other] : std::views::zip(rows.front(), later)) {
      if (AreLikeNumbers(one, other)) return false;
    }
  }
  const size_t first_end = record.find_first_of("\r\n");
  const bool follows_number = std::ranges::any_of(rows.front(), StartsWithDigit);
  const bool has_spaces = LaterCommasHaveSpaces(record);
  if (rows.size() == 2) return follows_number || has_spaces || !std::ranges::contains(rows.front(), quote);
  return follows_number && has_spaces && !record.substr(0, first_end).contains(", ");
}

size_t FieldsOfRow(const CsvShape& shape) { return shape.columns + (shape.has_spare_delimiter ? 1 : 0); }

// Spares most records being split twice.
bool IsPlainRow(std::string_view record, const CsvShape& shape) {
  const size_t delimiters = std::ranges::count(record, shape.dialect.delimiter);
  return delimiters + 1 == FieldsOfRow(shape) && !record.contains('\n') && !record.contains('\r') &&
         !record.contains(std::string(2, shape.dialect.quote));
}

bool FitsTable(const Fields& fields, const CsvShape& shape, const FieldFits& fits) {
  const std::string_view quote(&shape.dialect.quote, 1);
  return std::ranges::all_of(std::views::iota(size_t{0}, size_t{shape.columns}),
                             [&](size_t i) { return fields[i] == quote || fits(i, fields[i]); });
}

// The more rows two stray quotes enclose, the likelier one of them has a flaw, which then shows nothing.
bool IsMostlyRows(std::string_view record, const std::vector<Fields>& rows, const CsvShape& shape,
                  const FieldFits& fits) {
  constexpr size_t kLinesForOneFlaw = 5;
  if (rows.size() < kLinesForOneFlaw || shape.columns == 1) return false;
  if (rows.front().size() != FieldsOfRow(shape) || rows.back().size() != FieldsOfRow(shape)) return false;
  if (shape.dialect.delimiter == ',' && LaterCommasHaveSpaces(record)) return false;
  const std::string doubled(2, shape.dialect.quote);
  const size_t flawed = std::ranges::count_if(rows, [&](const Fields& fields) {
    return fields.size() != FieldsOfRow(shape) || !FitsTable(fields, shape, fits) ||
           std::ranges::any_of(fields, [&](std::string_view field) { return field.contains(doubled); });
  });
  return flawed * kLinesForOneFlaw <= rows.size();
}

bool MayBeUnquoted(std::string_view record, const std::vector<Fields>& rows, const CsvShape& shape,
                   const FieldFits& fits) {
  const std::string_view quote(&shape.dialect.quote, 1);
  const std::string doubled(2, shape.dialect.quote);
  if (std::ranges::any_of(rows, [&](const Fields& fields) { return fields.size() != FieldsOfRow(shape); }))
    return false;
  // A writer doubles quotes only inside quotes, so 5"" alone in a field is no sign of one.
  const bool has_doubled_quote = std::ranges::any_of(rows | std::views::join, [&](std::string_view field) {
    return field != doubled && field.contains(doubled) && (rows.size() > 1 || field.starts_with(quote));
  });
  if (rows.size() < 2) return !has_doubled_quote;
  const bool has_ditto_marks = std::ranges::contains(rows.front(), quote) && std::ranges::contains(rows.back(), quote);
  if (has_ditto_marks && !has_doubled_quote) return true;
  // Any lines fit one column, and those of an address may fit a few that commas divide.
  if (shape.columns == 1 || (has_doubled_quote && !has_ditto_marks)) return false;
  if (shape.dialect.delimiter == ',' && IsProse(record, rows, quote)) return false;
  return std::ranges::all_of(rows, [&](const Fields& fields) { return FitsTable(fields, shape, fits); });
}

// A title in quotes here and there shows nothing about the writer.
bool MostRecordsHaveQuotedField(RecordReader records, const CsvDialect& dialect, const Cancellation& cancel) {
  const auto is_quoted = [&](std::string_view field) {
    return field.size() > 2 && field.starts_with(dialect.quote) && field.ends_with(dialect.quote);
  };
  uint64_t all = 0;
  uint64_t quoted = 0;
  while (const auto record = records.Next()) {
    cancel.ThrowIfCanceled();
    const std::vector<Fields> rows = UnquotedRows({record->data(), record->size()}, dialect.delimiter);
    all += rows.empty() ? 0 : 1;
    quoted += std::ranges::any_of(rows | std::views::join, is_quoted) ? 1 : 0;
  }
  return quoted > 1 && quoted > all / 2;
}

}  // namespace

void RefuseStrayQuotes(const std::filesystem::path& file, TextPosition start, const CsvShape& shape,
                       const FieldFits& fits, const Cancellation& cancel) {
  RecordReader records(file, start, shape.dialect);
  constexpr int kMostFlawedRecords = 2;  // More are rather a writer's long values, such as stack traces.
  int flawed_records = 0;
  uint64_t doubtful_line = 0;
  while (const auto record = records.Next()) {
    cancel.ThrowIfCanceled();
    const std::string_view text(record->data(), record->size());
    if (!text.contains(shape.dialect.quote) || IsPlainRow(text, shape)) continue;
    const std::vector<Fields> rows = UnquotedRows(text, shape.dialect.delimiter);
    if (!MayBeUnquoted(text, rows, shape, fits)) {
      if (!IsMostlyRows(text, rows, shape, fits) || ++flawed_records > kMostFlawedRecords) return;
    }
    if (rows.size() > 1 && doubtful_line == 0) doubtful_line = records.line();
  }
  if (doubtful_line == 0 || MostRecordsHaveQuotedField({file, start, shape.dialect}, shape.dialect, cancel)) return;
  throw Error(sqlstate::kBadFile,
              "line {0}: a quote may open a value of several lines, or be text such as a ditto mark, since each of "
              "those lines is also a row; for the first use COPY with FORMAT csv, and for the second write such a "
              "field in quotes with its own doubled, as {1}{1}{1}{1}, or give COPY a QUOTE that the file lacks",
              doubtful_line, shape.dialect.quote);
}

}  // namespace varve::load
