#include "load/csv/csv_file.h"

#include <algorithm>

#include "base/error.h"

namespace varve::load {
namespace {

constexpr size_t kBufferBytes = 1 << 20;
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
// Enough to be sure of a line ending.
constexpr size_t kBytesPastRecord = 8;

}  // namespace

TextPosition StartOfText(const std::filesystem::path& file) {
  const File input(file, O_RDONLY);
  std::string start(std::min<uint64_t>(kByteOrderMark.size(), input.Size()), '\0');
  input.ReadAt(0, start);
  return {start == kByteOrderMark ? start.size() : 0};
}

PieceReader::PieceReader(const std::filesystem::path& file, uint64_t offset, CsvDialect dialect,
                         size_t max_record_bytes, size_t piece_bytes)
    : file_(file, O_RDONLY),
      dialect_(std::move(dialect)),
      max_record_bytes_(max_record_bytes),
      piece_bytes_(piece_bytes),
      offset_(offset) {}

std::optional<TextPiece> PieceReader::Next() {
  if (offset_ == size_) return std::nullopt;
  for (size_t wanted = piece_bytes_;; wanted *= 2) {
    TextPiece piece{
        .size = std::min<uint64_t>(wanted, size_ - offset_), .ends_file = wanted >= size_ - offset_, .offset = offset_};
    piece.bytes = std::make_shared_for_overwrite<char[]>(piece.size);
    file_.ReadAt(offset_, {piece.bytes.get(), piece.size});
    const size_t whole = piece.ends_file ? piece.size : WholeRecordsBytes({piece.bytes.get(), piece.size}, dialect_);
    if (whole == 0 && wanted < max_record_bytes_ + kBytesPastRecord) continue;
    if (whole > 0) piece.size = whole;
    offset_ = whole > 0 ? offset_ + whole : size_;
    return piece;
  }
}

RecordReader::RecordReader(const std::filesystem::path& file, TextPosition start, const CsvDialect& dialect,
                           size_t max_record_bytes)
    : dialect_(dialect),
      max_record_bytes_(max_record_bytes),
      pieces_(std::in_place, file, start.offset, dialect, max_record_bytes),
      next_(start) {}

RecordReader::RecordReader(TextPiece piece, CsvDialect dialect, size_t max_record_bytes)
    : dialect_(std::move(dialect)), max_record_bytes_(max_record_bytes), piece_(std::move(piece)) {}

std::optional<std::span<char>> RecordReader::Next() {
  if (at_ == piece_.size) {
    std::optional<TextPiece> piece = pieces_ ? pieces_->Next() : std::nullopt;
    if (!piece) return std::nullopt;
    piece_ = *std::move(piece);
    at_ = 0;
  }
  char* const start = piece_.bytes.get() + at_;
  const std::string_view rest(start, piece_.size - at_);
  const std::string_view record = FirstRecord(rest, dialect_);
  ending_ = LineEnding(rest.substr(record.size()));
  line_ = next_.line++;
  offset_ = piece_.offset + at_;
  ++count_;
  if (record.size() > max_record_bytes_ || (ending_.empty() && !piece_.ends_file)) {
    if (dialect_.quote == CsvDialect::kNone)
      throw Error(sqlstate::kLimitExceeded, "line {}: a row is longer than 2 MB", line_);
    throw Error(sqlstate::kLimitExceeded, "line {}: a row is longer than 2 MB, or a quote is not closed; {}", line_,
                kSingleLineAdvice);
  }
  const char line_break = ending_ == "\r" ? '\r' : '\n';
  if (pieces_ && record.contains(line_break)) next_.line += std::ranges::count(record, line_break);
  at_ += record.size() + ending_.size();
  next_.offset += record.size() + ending_.size();
  return std::span(start, record.size());
}

CsvDialect::Endings FindEndings(const std::filesystem::path& file, CsvDialect dialect) {
  using enum CsvDialect::Endings;
  dialect.endings = kAny;
  CsvDialect::Endings endings = kLf;
  try {
    for (RecordReader records(file, StartOfText(file), dialect); records.count() < kSampledRecords && records.Next();) {
      if (records.ending().ends_with('\n')) return kLf;
      if (records.ending() == "\r") endings = kBareCr;
    }
  } catch (const Error& error) {
    if (error.code() != sqlstate::kLimitExceeded) throw;  // The load itself says that.
  }
  return endings;
}

void BufferedFile::Write(std::string_view bytes) {
  buffer_ += bytes;
  if (buffer_.size() >= kBufferBytes) Flush();
}

void BufferedFile::Flush() {
  file_.Write(buffer_);
  buffer_.clear();
}

}  // namespace varve::load
