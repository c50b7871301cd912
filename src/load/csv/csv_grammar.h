#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

// Where CSV's records and fields end. Each text starts where a record does.
namespace varve::load {

inline constexpr std::string_view kUsualDelimiters = ",;\t|";
inline constexpr std::string_view kSingleLineAdvice =
    "use --single-line (MULTILINE false in COPY) if each line is a row and stray quotes are text";

struct CsvDialect {
  static constexpr char kNone = '\0';
  // Which line breaks end a record. LF stands for CRLF too, since files that several programs appended to have both.
  enum class Endings { kAny, kLf, kBareCr };

  char delimiter = ',';  // If none, any of the usual ones; that is enough to find records.
  char quote = '"';
  char escape = '"';
  std::string null;
  // For PostgreSQL, quotes may open anywhere in a field. For others they open at its start, and spaces may pad them.
  bool is_postgres = false;
  bool is_spaced = false;  // A space follows each delimiter, and is no part of the field.
  // Each line is a record, and a quote is text unless it and another enclose a field.
  bool is_single_line = false;
  // The user has not said whether values span lines, so whoever takes a record must call RefuseTwoReadings.
  bool refuses_two_readings = false;
  bool is_from_client = false;  // As in CopyFormat.
  Endings endings = Endings::kAny;

  bool operator==(const CsvDialect&) const = default;
};

// Up to the first line ending outside quotes, or all of it.
std::string_view FirstRecord(std::string_view text, const CsvDialect& dialect);

// Whether it has a line break outside quotes, which is then not of the file's kind.
bool HasStrayLineBreak(std::string_view record, const CsvDialect& dialect);

// The one that `text` starts with, if any: LF, CRLF, CR, or the CR CR LF that Windows makes of a CRLF.
std::string_view LineEnding(std::string_view text);

// Of its whole records, whatever follows `text`. Zero if there is none.
size_t WholeRecordsBytes(std::string_view text, const CsvDialect& dialect);

// Empty for NULL.
using CsvField = std::optional<std::string_view>;

// The fields are parts of `record`, from which this removes the escapes. Throws 22P04 for a misplaced quote.
// `width` is the number of fields that a row has, if that is known.
void SplitRecord(std::span<char> record, const CsvDialect& dialect, std::vector<CsvField>& fields, size_t width = 0);

// Two stray quotes, such as ditto marks, look like one value that holds the rows between them. Throws 22P04 if a value
// of the record on `line` spans lines and, were its two quotes text, a line inside it or both its first and its last
// would have `width` fields.
void RefuseTwoReadings(std::span<const CsvField> fields, size_t width, char delimiter, uint64_t line);

// Zero if it has a misplaced quote.
size_t CountFields(std::string_view record, const CsvDialect& dialect);

// How many of the record's fields hold more than quotes and spaces, counting to 2 at most.
int FilledFields(std::string_view record, std::string_view delimiters, const CsvDialect& dialect);

}  // namespace varve::load
