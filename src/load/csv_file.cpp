#include "load/csv_file.h"

#include <zlib.h>

#include <algorithm>
#include <array>
#include <memory>
#include <vector>

namespace varve::load {
namespace {

using EmptyRows = pgtypes::CopyFormat::EmptyRows;

constexpr unsigned kBufferBytes = 1 << 20;
constexpr size_t kLookBytes = 256 << 10;
constexpr size_t kCrlfBytes = 2;
constexpr size_t kShortLineBytes = 4096;
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

// Inside quotes, an escape character that escapes nothing is itself. DuckDB would drop it.
std::string WithLoneEscapesDoubled(std::string_view row, const CsvDialect& dialect) {
  std::string doubled;
  bool quoted = false;
  bool at_field_start = true;
  for (size_t i = 0; i < row.size(); ++i) {
    const char c = row[i];
    doubled += c;
    if (quoted && c == dialect.escape) {
      const bool escapes = row.substr(i + 1).starts_with(dialect.quote) || row.substr(i + 1).starts_with(c);
      doubled += escapes ? row[++i] : c;
    } else if (c == dialect.quote && (quoted || at_field_start)) {
      quoted = !quoted;
    } else if (!quoted) {
      at_field_start = c == dialect.delimiter || (at_field_start && c == ' ');
    }
  }
  return doubled;
}

// What DuckDB should see instead of a row, if anything.
std::optional<std::string> Replacement(std::string_view row, uint64_t line, const CsvShape& shape, EmptyRows rule) {
  const CsvDialect& dialect = shape.dialect;
  if (dialect.escape != dialect.quote && row.contains(dialect.escape)) return WithLoneEscapesDoubled(row, dialect);
  // DuckDB would skip this row, where it is an empty string and not a NULL.
  if (shape.columns == 1 && row.empty() && !dialect.null.empty()) return std::string(2, dialect.quote);
  if (shape.columns == 1 || row.empty() || FilledFields(row, {&dialect.delimiter, 1}, dialect) > 0) return std::nullopt;
  if (!row.contains(dialect.delimiter) || rule == EmptyRows::kSkip) return "";
  if (rule == EmptyRows::kNull) return std::nullopt;
  throw Error(sqlstate::kBadFile,
              "line {} has nothing but delimiters, which may be an empty row or a row of NULLs; say which with "
              "--empty-rows skip|null, or EMPTY_ROWS in COPY",
              line);
}

// A quick look that passes most files as programs write them: it finds no CR, and each line starts with a value.
bool IsPlainlyTidy(const std::filesystem::path& path, const CsvShape& shape, const Cancellation& cancel) {
  const CsvDialect& dialect = shape.dialect;
  if (shape.titles > 0 || shape.is_spaced || dialect.escape != dialect.quote) return false;
  const auto starts_with_value = [&](std::string_view line) {
    if (line.starts_with(dialect.quote)) line.remove_prefix(1);
    const std::array doubtful{dialect.delimiter, dialect.quote, ' ', '\t', '\n', '\\', kByteOrderMark[0]};
    return !line.empty() && !std::ranges::contains(doubtful, line[0]);
  };
  const File file(path, O_RDONLY);
  std::string buffer;
  for (uint64_t offset = 0, size = file.Size(); offset < size;) {
    cancel.ThrowIfCanceled();
    buffer.resize(std::min<uint64_t>(kLookBytes, size - offset));
    file.ReadAt(offset, buffer);
    // A last line that does not end is left to the next look.
    const size_t whole = offset + buffer.size() == size ? buffer.size() : buffer.rfind('\n') + 1;
    const std::string_view lines(buffer.data(), whole);
    if (lines.empty() || lines.contains('\r')) return false;
    for (size_t at = 0; at < lines.size(); at = std::min(lines.find('\n', at), lines.size()) + 1) {
      if (!starts_with_value(lines.substr(at))) return false;
    }
    offset += whole;
  }
  return true;
}

// Writes the records as DuckDB should see them. Without `output`, it only finds out whether that differs from the file.
bool TidyRecords(const std::filesystem::path& file, const CsvShape& shape, const pgtypes::CopyFormat& format,
                 const Cancellation& cancel, BufferedFile* output) {
  const auto write = [&](std::string_view record) {
    if (output == nullptr) return;
    output->Write(record);
    output->Write("\n");
  };
  RecordReader records(file, shape.dialect);
  for (uint64_t i = 0; i < shape.titles; ++i) records.Next();
  if (shape.dialect.header) write(records.Next().value_or(""));
  for (uint64_t line = 1; line < records.line(); ++line) write("");
  bool changed = shape.titles > 0 || shape.is_spaced || records.ending().contains('\r');
  std::string unspaced;
  while (auto row = records.Next()) {
    cancel.ThrowIfCanceled();
    if (shape.is_spaced) row = unspaced = WithoutSpacing(*row, shape.dialect);
    if (format.kind == pgtypes::CopyFormat::Kind::kCsv && *row == pgtypes::kCopyEndMarker) {
      if (!records.Next()) return true;
      throw Error(sqlstate::kBadFile, "line {}: data follows the end marker \\.", records.line());
    }
    const auto replacement = Replacement(*row, records.line(), shape, format.empty_rows);
    changed |= replacement || records.ending().contains('\r');
    if (changed && output == nullptr) break;
    write(replacement ? *replacement : *row);
  }
  return changed;
}

}  // namespace

RecordReader::RecordReader(const std::filesystem::path& file, const CsvDialect& dialect)
    : file_(file, O_RDONLY), dialect_(dialect) {
  Refill();
  if (buffer_.starts_with(kByteOrderMark)) at_ = kByteOrderMark.size();
}

void RecordReader::Refill() {
  buffer_.erase(0, std::exchange(at_, 0));
  const size_t kept = buffer_.size();
  const size_t added = std::min<uint64_t>(unread_, 4 * kMaxRecordBytes);
  buffer_.resize(kept + added);
  file_.ReadAt(offset_, std::span(buffer_).subspan(kept));
  offset_ += added;
  unread_ -= added;
}

size_t RecordReader::FindEnd(std::string_view rest) {
  // The limit keeps a file whose lines end in CR from being searched far ahead for each of them.
  const std::string_view near = rest.substr(0, kShortLineBytes);
  const std::string_view line = near.substr(0, near.find('\n'));
  const std::string_view record = line.substr(0, line.find('\r'));
  if (record.size() < near.size() && !record.contains(dialect_.quote)) return record.size();
  // As for DuckDB, a quote in the middle of an unquoted field is a character like any other.
  bool quoted = false;
  bool may_open = true;
  for (size_t i = 0; i < rest.size(); ++i) {
    const char c = rest[i];
    if (!quoted && (c == '\n' || c == '\r')) return i;
    if (c == '\n') ++next_line_;
    if (c == dialect_.quote && (quoted || may_open)) {
      quoted = !quoted;
    } else if (!quoted) {
      may_open = c == dialect_.delimiter || (may_open && c == ' ');
    } else if (c == dialect_.escape) {
      ++i;
    }
  }
  return rest.size();
}

std::optional<std::string_view> RecordReader::Next() {
  if (unread_ > 0 && buffer_.size() - at_ < kMaxRecordBytes + kCrlfBytes) Refill();
  const std::string_view rest = std::string_view(buffer_).substr(at_, kMaxRecordBytes + kCrlfBytes);
  if (rest.empty()) return std::nullopt;
  line_ = next_line_++;
  const size_t end = FindEnd(rest);
  if (end > kMaxRecordBytes) {
    throw Error(sqlstate::kLimitExceeded, "line {}: a row is longer than 2 MB, or a quote is not closed", line_);
  }
  ending_ = rest.substr(end, rest.substr(end).starts_with("\r\n") ? kCrlfBytes : 1);
  at_ += end + ending_.size();
  return rest.substr(0, end);
}

void BufferedFile::Write(std::string_view bytes) {
  buffer_ += bytes;
  if (buffer_.size() >= kBufferBytes) Flush();
}

void BufferedFile::Flush() {
  file_.Write(buffer_);
  buffer_.clear();
}

void Gunzip(const std::filesystem::path& from, const std::filesystem::path& to, const Cancellation& cancel) {
  const std::unique_ptr<gzFile_s, int (*)(gzFile)> input(gzopen(from.c_str(), "rbe"), gzclose);
  if (!input) throw Error(sqlstate::kIoError, "it cannot be opened");
  File output(to, O_WRONLY | O_CREAT | O_TRUNC);
  std::vector<char> buffer(kBufferBytes);
  while (true) {
    cancel.ThrowIfCanceled();
    const int size = gzread(input.get(), buffer.data(), kBufferBytes);
    // The read that meets a cut still returns data, and the next one forgets the error.
    int status = Z_OK;
    gzerror(input.get(), &status);
    if (status != Z_OK) throw Error(sqlstate::kBadFile, "its gzip data is damaged or cut short");
    if (size == 0) return;
    output.Write({buffer.data(), static_cast<size_t>(size)});
  }
}

int FilledFields(std::string_view record, std::string_view delimiters, const CsvDialect& dialect) {
  int filled = 0;
  bool counted = false;
  bool quoted = false;
  for (size_t i = 0; i < record.size() && filled < 2; ++i) {
    const char c = record[i];
    const bool is_doubled_quote = quoted && c == dialect.quote && record.substr(i + 1).starts_with(c);
    if (c == dialect.quote && !is_doubled_quote) {
      quoted = !quoted;
    } else if (!quoted && delimiters.contains(c)) {
      counted = false;
    } else if (quoted || (c != ' ' && c != '\t')) {
      filled += std::exchange(counted, true) ? 0 : 1;
      i += is_doubled_quote ? 1 : 0;
    }
  }
  return filled;
}

std::string WithoutSpacing(std::string_view record, const CsvDialect& dialect) {
  std::string unspaced;
  bool quoted = false;
  bool may_open = true;
  for (size_t i = 0; i < record.size(); ++i) {
    const char c = record[i];
    unspaced += c;
    if (c == dialect.quote && (quoted || may_open)) {
      quoted = !quoted;
    } else if (!quoted) {
      may_open = c == dialect.delimiter || (may_open && c == ' ');
      i += c == dialect.delimiter && record.substr(i + 1).starts_with(' ') ? 1 : 0;
    } else if (c == dialect.escape && i + 1 < record.size()) {
      unspaced += record[++i];
    }
  }
  return unspaced;
}

bool Tidy(const std::filesystem::path& file, const CsvShape& shape, const pgtypes::CopyFormat& format,
          const std::filesystem::path& tidied, const Cancellation& cancel) {
  if (IsPlainlyTidy(file, shape, cancel) || !TidyRecords(file, shape, format, cancel, nullptr)) return false;
  BufferedFile output(tidied);
  TidyRecords(file, shape, format, cancel, &output);
  output.Flush();
  return true;
}

uint64_t LineOfCsvRow(const std::filesystem::path& file, const CsvDialect& dialect, uint64_t row, bool has_one_column) {
  RecordReader records(file, dialect);
  if (dialect.header) records.Next();
  while (row > 0) {
    const auto record = records.Next();
    if (!record) break;
    if (has_one_column || !record->empty()) --row;
  }
  return records.line();
}

}  // namespace varve::load
