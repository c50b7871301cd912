#include "load/stray_quotes.h"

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

bool HaveNumbersInOneColumn(const Fields& one, const Fields& other) {
  const auto is_number = [](std::string_view field) { return !field.empty() && absl::ascii_isdigit(field[0]); };
  return std::ranges::any_of(std::views::zip(one, other), [&](const auto& pair) {
    return is_number(std::get<0>(pair)) && is_number(std::get<1>(pair));
  });
}

size_t FieldsOfRow(const CsvShape& shape) { return shape.columns + (shape.has_spare_delimiter ? 1 : 0); }

// Spares most records being split twice.
bool IsPlainRow(std::string_view record, const CsvShape& shape) {
  const size_t delimiters = std::ranges::count(record, shape.dialect.delimiter);
  return delimiters + 1 == FieldsOfRow(shape) && !record.contains('\n') && !record.contains('\r') &&
         !record.contains(std::string(2, shape.dialect.quote));
}

bool MayBeUnquoted(const std::vector<Fields>& rows, const CsvShape& shape) {
  const std::string_view quote(&shape.dialect.quote, 1);
  const std::string doubled(2, shape.dialect.quote);
  const auto has_doubled_quote = [&](std::string_view field) { return field != doubled && field.contains(doubled); };
  const auto is_row = [&](const Fields& fields) {
    return fields.size() == FieldsOfRow(shape) && std::ranges::none_of(fields, has_doubled_quote);
  };
  if (!std::ranges::all_of(rows, is_row)) return false;
  if (rows.size() < 2) return true;
  if (std::ranges::contains(rows.front(), quote) && std::ranges::contains(rows.back(), quote)) return true;
  // Any lines fit one column, and the two lines of an address may fit a few that commas divide.
  return shape.columns > 1 &&
         (shape.dialect.delimiter != ',' || rows.size() > 2 || HaveNumbersInOneColumn(rows.front(), rows.back()));
}

}  // namespace

void RefuseStrayQuotes(const std::filesystem::path& file, TextPosition start, const CsvShape& shape,
                       const Cancellation& cancel) {
  RecordReader records(file, start, shape.dialect);
  uint64_t doubtful_line = 0;
  while (const auto record = records.Next()) {
    cancel.ThrowIfCanceled();
    const std::string_view text(record->data(), record->size());
    if (!text.contains(shape.dialect.quote) || IsPlainRow(text, shape)) continue;
    const std::vector<Fields> rows = UnquotedRows(text, shape.dialect.delimiter);
    if (!MayBeUnquoted(rows, shape)) return;
    if (rows.size() > 1 && doubtful_line == 0) doubtful_line = records.line();
  }
  if (doubtful_line == 0) return;
  throw Error(sqlstate::kBadFile,
              "line {0}: a quote may open a value of several lines, or be text such as a ditto mark, since each of "
              "those lines is also a row; for the first use COPY with FORMAT csv, and for the second write such a "
              "field in quotes with its own doubled, as {1}{1}{1}{1}, or give COPY a QUOTE that the file lacks",
              doubtful_line, shape.dialect.quote);
}

}  // namespace varve::load
