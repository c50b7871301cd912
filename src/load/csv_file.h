#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "base/cancel.h"
#include "base/files.h"
#include "pgtypes/copy_format.h"

namespace varve::load {

inline constexpr size_t kMaxRecordBytes = 2'000'000;  // DuckDB's limit too.

// What DuckDB's reader is told about a file.
struct CsvDialect {
  char delimiter = ',';
  char quote = '"';
  char escape = '"';
  std::string null;
  bool header = false;

  bool operator==(const CsvDialect&) const = default;
};

inline CsvDialect DialectOf(const pgtypes::CopyFormat& format) {
  return {format.delimiter.value_or(','), format.quote, format.escape, format.null, format.header};
}

// Splits a file at the line endings that are not inside quotes. They may be LF, CRLF or CR.
class RecordReader {
 public:
  RecordReader(const std::filesystem::path& file, const CsvDialect& dialect);

  // Without its line ending, and valid until the next call. Empty at the end of the file.
  std::optional<std::string_view> Next();
  // Of the last record.
  uint64_t line() const { return line_; }
  std::string_view ending() const { return ending_; }

 private:
  void Refill();
  size_t FindEnd(std::string_view rest);

  const File file_;
  const CsvDialect dialect_;
  uint64_t offset_ = 0;
  uint64_t unread_ = file_.Size();
  std::string buffer_;
  size_t at_ = 0;
  uint64_t line_ = 0;
  uint64_t next_line_ = 1;
  std::string_view ending_;
};

// Collects small writes to a new file.
class BufferedFile {
 public:
  explicit BufferedFile(const std::filesystem::path& path) : file_(path, O_WRONLY | O_CREAT | O_TRUNC) {}

  void Write(std::string_view bytes);
  void Flush();

 private:
  File file_;
  std::string buffer_;
};

// Throws 22P04 if the data is damaged or cut short, which DuckDB's own decompression does not notice.
void Gunzip(const std::filesystem::path& from, const std::filesystem::path& to, const Cancellation& cancel);

// How many of the record's fields hold more than quotes and spaces, counting to 2 at most.
int FilledFields(std::string_view record, std::string_view delimiters, const CsvDialect& dialect);

// Without one space after each delimiter that is not inside quotes.
std::string WithoutSpacing(std::string_view record, const CsvDialect& dialect);

struct CsvShape {
  CsvDialect dialect;
  size_t columns = 0;
  uint64_t titles = 0;     // The records above the header.
  bool is_spaced = false;  // A space follows each delimiter, and is no part of the field.
};

// DuckDB's strict reader knows no titles, spacing, empty rows or end marker, and mistakes CRLF beside quoted line
// breaks. If the file has any of these, writes it to `tidied` without them, each row on its old line, and returns true.
bool Tidy(const std::filesystem::path& file, const CsvShape& shape, const pgtypes::CopyFormat& format,
          const std::filesystem::path& tidied, const Cancellation& cancel);

// The line on which a row starts, both counted from 1. An empty line is a row only if the file has one column.
uint64_t LineOfCsvRow(const std::filesystem::path& file, const CsvDialect& dialect, uint64_t row, bool has_one_column);

}  // namespace varve::load
