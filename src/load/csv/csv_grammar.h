#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

// Where CSV's records and fields end. Each text starts where a record does.
namespace varve::load {

inline constexpr std::string_view kUsualDelimiters = ",;\t|";

struct CsvDialect {
  static constexpr char kNone = '\0';

  char delimiter = ',';  // If none, any of the usual ones; that is enough to find records.
  char quote = '"';
  char escape = '"';
  std::string null;
  // For PostgreSQL, quotes may open anywhere in a field. For others they open at its start, and spaces may pad them.
  bool is_postgres = false;
  bool is_spaced = false;  // A space follows each delimiter, and is no part of the field.

  bool operator==(const CsvDialect&) const = default;
};

// Up to the first line ending outside quotes, or all of it.
std::string_view FirstRecord(std::string_view text, const CsvDialect& dialect);

// The one that `text` starts with, if any: LF, CRLF, CR, or the CR CR LF that Windows makes of a CRLF.
std::string_view LineEnding(std::string_view text);

// Of its whole records, whatever follows `text`. Zero if there is none.
size_t WholeRecordsBytes(std::string_view text, const CsvDialect& dialect);

// Empty for NULL.
using CsvField = std::optional<std::string_view>;

// The fields are parts of `record`, from which this removes the escapes. Throws 22P04 for a misplaced quote.
void SplitRecord(std::span<char> record, const CsvDialect& dialect, std::vector<CsvField>& fields);

// Zero if it has a misplaced quote.
size_t CountFields(std::string_view record, const CsvDialect& dialect);

// How many of the record's fields hold more than quotes and spaces, counting to 2 at most.
int FilledFields(std::string_view record, std::string_view delimiters, const CsvDialect& dialect);

}  // namespace varve::load
