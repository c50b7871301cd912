#include "load/csv/csv_rows.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>
#include <utf8_validity.h>

#include <algorithm>

#include "base/error.h"
#include "load/csv/transcode.h"

namespace varve::load {
namespace {

using EmptyRows = pgtypes::CopyFormat::EmptyRows;

bool IsEmpty(std::string_view record, const CsvDialect& dialect) {
  // A row of nothing but ditto marks is not empty.
  if (dialect.is_single_line && record.contains(dialect.quote)) {
    const std::string unpaired = absl::StrReplaceAll(record, {{std::string(2, dialect.quote), ""}});
    if (unpaired.contains(dialect.quote)) return false;
  }
  return FilledFields(record, {&dialect.delimiter, 1}, dialect) == 0;
}

// In a file of one column, an empty line is a row.
bool IsPassedOver(std::string_view record, uint64_t line, const CsvShape& shape) {
  if (shape.columns == 1 || !IsEmpty(record, shape.dialect)) return false;
  if (!record.contains(shape.dialect.delimiter) || shape.empty_rows == EmptyRows::kSkip) return true;
  if (shape.empty_rows == EmptyRows::kNull) return false;
  throw Error(sqlstate::kBadFile,
              "line {} has nothing but delimiters, which may be an empty row or a row of NULLs; say which with "
              "--empty-rows skip|null, or EMPTY_ROWS in COPY",
              line);
}

// A bare CR that ends a blank line splits no row.
std::span<char> PastBlankLines(std::span<char> record) {
  const std::string_view text(record.data(), record.size());
  return record.subspan(text.substr(0, text.find_first_not_of(" \r")).rfind('\r') + 1);
}

void CheckText(std::string_view record, const CsvDialect& dialect) {
  const std::string_view code = dialect.is_postgres ? sqlstate::kInvalidEncoding : sqlstate::kBadFile;
  if (!utf8_range::IsStructurallyValid(record)) throw Error(code, "it is not valid text; {}", kEncodingAdvice);
  if (dialect.is_postgres && record.contains('\0')) throw Error(code, "it has a zero byte; {}", kEncodingAdvice);
}

// Spares most records the check, as it takes several lines and the delimiters of two rows.
bool MayHaveTwoReadings(std::string_view record, const CsvShape& shape) {
  return shape.dialect.refuses_two_readings && (record.contains('\n') || record.contains('\r')) &&
         std::cmp_greater_equal(std::ranges::count(record, shape.dialect.delimiter), 2 * (shape.width() - 1));
}

void CheckCount(std::vector<CsvField>& fields, const CsvShape& shape) {
  const size_t expected = shape.width();
  const bool ends_empty = fields.back().value_or("").empty();
  const auto spans_lines = [](const CsvField& field) { return field && field->find_first_of("\r\n") < field->size(); };
  if (fields.size() != expected && std::ranges::any_of(fields, spans_lines)) {
    throw Error(sqlstate::kBadFile, "expected {} fields, found {} on several lines; {}", expected, fields.size(),
                kSingleLineAdvice);
  }
  if (fields.size() != expected) {
    throw Error(sqlstate::kBadFile, "expected {} fields, found {}{}", expected, fields.size(),
                fields.size() < expected ? ""
                : ends_empty
                    ? "; quote a value that has the delimiter, and end rows with it only if the header and all "
                      "rows do"
                    : "; quote a value that has the delimiter");
  }
  if (!shape.has_spare_delimiter) return;
  if (!ends_empty) throw Error(sqlstate::kBadFile, "field {} has a value, but no name in the header", expected);
  fields.pop_back();
}

// Whether of the last record and the one before it, one ends in LF and the other in CRLF.
bool ChangesEnding(const File& file, const RecordReader& records) {
  std::string before(2, '\0');
  if (records.offset() < before.size() || !records.ending().ends_with('\n')) return false;
  file.ReadAt(records.offset() - before.size(), before);
  return before.ends_with('\n') && before.starts_with('\r') != records.ending().starts_with('\r');
}

std::string PlaceOfError(uint64_t line) { return fmt::format("CSV error on Line: {}; ", line); }

}  // namespace

bool NextCsvRow(RecordReader& records, const CsvShape& shape, std::vector<CsvField>& fields) {
  while (auto record = records.Next()) {
    if (std::ranges::binary_search(shape.set_aside, records.offset())) continue;
    if (shape.columns > 1) record = PastBlankLines(*record);
    const std::string_view text(record->data(), record->size());
    if (shape.dialect.is_postgres && text == pgtypes::kCopyEndMarker &&
        (shape.dialect.is_from_client || shape.columns > 1)) {
      if (records.ends_file()) return false;
      throw Error(sqlstate::kBadFile, "line {}: data follows the end marker \\.", records.line() + 1);
    }
    if (IsPassedOver(text, records.line(), shape)) continue;
    try {
      if (HasStrayLineBreak(text, shape.dialect)) {
        throw Error(sqlstate::kBadFile, "some lines end in a bare CR and some do not; quote a value that has one");
      }
      CheckText(text, shape.dialect);
      const bool is_doubtful = MayHaveTwoReadings(text, shape);
      SplitRecord(*record, shape.dialect, fields, shape.width());
      if (is_doubtful) RefuseTwoReadings(fields, shape.width(), shape.dialect.delimiter, records.line());
      CheckCount(fields, shape);
      return true;
    } catch (const Error& error) {
      if (error.code().starts_with("53")) throw;
      throw Error(error.code(), "{}{}", PlaceOfError(records.line()), error.what());
    }
  }
  return false;
}

bool RowsHaveSpareDelimiter(const std::filesystem::path& file, TextPosition start, const CsvShape& shape) {
  int64_t lead = 0;
  RecordReader records(file, start, shape.dialect);
  for (std::optional<std::span<char>> record; records.count() < kSampledRecords && (record = records.Next());) {
    const std::string_view text(record->data(), record->size());
    const size_t fields = IsEmpty(text, shape.dialect) ? 0 : CountFields(text, shape.dialect);
    lead += fields == shape.columns + 1 ? 1 : fields == shape.columns ? -1 : 0;
  }
  return lead >= 0;
}

void VisitCsvRows(const std::filesystem::path& file, TextPosition start, const CsvShape& shape,
                  std::span<const uint64_t> rows, const std::function<void(const RecordReader&)>& visit) {
  RecordReader records(file, start, shape.dialect, shape.max_record_bytes);
  std::vector<CsvField> fields;
  for (uint64_t passed = 0; const uint64_t row : rows) {
    while (passed < row && NextCsvRow(records, shape, fields)) ++passed;
    visit(records);
  }
}

std::string OriginalRecord(const File& file, const RecordReader& records) {
  std::string record(records.position().offset - records.ending().size() - records.offset(), '\0');
  file.ReadAt(records.offset(), record);
  return record;
}

bool IsOfOneRow(const Error& error) {
  return error.code().starts_with("22") || error.code().starts_with("23") || error.code().starts_with("42");
}

void SetAsideBadRecords(const std::filesystem::path& file, TextPosition start, CsvShape& shape,
                        const BadRecordSink& on_bad, const Cancellation& cancel) {
  const File original(file, O_RDONLY);
  RecordReader records(file, start, shape.dialect, shape.max_record_bytes);
  for (std::vector<CsvField> fields;;) {
    try {
      while (NextCsvRow(records, shape, fields)) cancel.ThrowIfCanceled();
      return;
    } catch (const Error& error) {
      if (!IsOfOneRow(error)) throw;
      const std::string record = OriginalRecord(original, records);
      // A stray quote may have joined good rows, and then nobody knows where the next one starts.
      const bool has_bare_crs = shape.dialect.endings == CsvDialect::Endings::kBareCr;
      if (record.contains(has_bare_crs ? '\r' : '\n') || record == pgtypes::kCopyEndMarker) throw;
      // Nor may the rows of a part with other line endings pass for one bad row.
      if (HasStrayLineBreak(record, shape.dialect) && std::ranges::count(record, has_bare_crs ? '\n' : '\r') > 1) throw;
      if (!has_bare_crs && ChangesEnding(original, records)) {
        throw Error(error.code(), "{}; it may be a part of a row, since LF and CRLF are mixed there", error.what());
      }
      const std::string place = PlaceOfError(records.line());
      on_bad(records.line(), absl::StripPrefix(error.what(), place), record);
      shape.set_aside.push_back(records.offset());
    }
  }
}

}  // namespace varve::load
