#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/files.h"
#include "load/csv/csv_grammar.h"

namespace varve::load {

inline constexpr size_t kMaxRecordBytes = 2'000'000;
inline constexpr size_t kPieceBytes = 1 << 20;
// So many records decide what a file's rows are like, so that no bad one does.
inline constexpr size_t kSampledRecords = 1000;

// Where a record starts.
struct TextPosition {
  uint64_t offset = 0;
  uint64_t line = 1;
};

// Past the byte order mark, if the file has one.
TextPosition StartOfText(const std::filesystem::path& file);

// Whole records, unless the last is too long.
struct TextPiece {
  std::shared_ptr<char[]> bytes;
  size_t size = 0;
  bool ends_file = false;
  uint64_t offset = 0;
};

// Cuts a file at the true ends of its records, so that its pieces can be parsed side by side.
class PieceReader {
 public:
  PieceReader(const std::filesystem::path& file, uint64_t offset, CsvDialect dialect,
              size_t max_record_bytes = kMaxRecordBytes, size_t piece_bytes = kPieceBytes);

  std::optional<TextPiece> Next();

 private:
  const File file_;
  const uint64_t size_ = file_.Size();
  const CsvDialect dialect_;
  const size_t max_record_bytes_;
  const size_t piece_bytes_;
  uint64_t offset_;
};

// The records of a file, or of one of its pieces.
class RecordReader {
 public:
  RecordReader(const std::filesystem::path& file, TextPosition start, const CsvDialect& dialect,
               size_t max_record_bytes = kMaxRecordBytes);
  // Its lines count from the piece's start.
  RecordReader(TextPiece piece, CsvDialect dialect, size_t max_record_bytes);

  // Without its line ending, and the caller's to change. Empty at the end. Throws 54000 for one that is too long.
  std::optional<std::span<char>> Next();
  // Of the last record.
  uint64_t line() const { return line_; }
  uint64_t offset() const { return offset_; }
  uint64_t count() const { return count_; }
  std::string_view ending() const { return ending_; }
  bool ends_file() const { return piece_.ends_file && at_ == piece_.size; }
  // Of the next.
  TextPosition position() const { return next_; }

 private:
  const CsvDialect dialect_;
  const size_t max_record_bytes_;
  std::optional<PieceReader> pieces_;
  TextPiece piece_;
  size_t at_ = 0;
  TextPosition next_;
  uint64_t line_ = 0;
  uint64_t offset_ = 0;
  uint64_t count_ = 0;
  std::string_view ending_;
};

// A file has one kind of line ending: a bare CR only if none of its first lines has another.
CsvDialect::Endings FindEndings(const std::filesystem::path& file, CsvDialect dialect);

// Collects small writes to a new file.
class BufferedFile {
 public:
  explicit BufferedFile(const std::filesystem::path& path) : file_(File::Scratch(path)) {}

  void Write(std::string_view bytes);
  void Flush();

 private:
  File file_;
  std::string buffer_;
};

}  // namespace varve::load
