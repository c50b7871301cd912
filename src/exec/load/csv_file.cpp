#include "exec/load/csv_file.h"

#include <zlib.h>

#include <fstream>
#include <memory>
#include <vector>

#include "base/files.h"

namespace varve::exec {
namespace {

constexpr unsigned kGunzipBufferBytes = 1 << 20;
constexpr size_t kMaxRecordBytes = 2 << 20;  // DuckDB's limit too.

// Splits a file at the line endings that are not inside quotes.
class RecordReader {
 public:
  explicit RecordReader(const std::filesystem::path& file) : stream_(file, std::ios::binary) {
    if (!stream_) throw Error(sqlstate::kIoError, "it cannot be opened");
  }

  uint64_t next_line() const { return next_line_; }

  // With its line ending; empty at the end of the file.
  std::string Next() {
    std::streambuf& bytes = *stream_.rdbuf();
    std::string record;
    bool quoted = false;
    for (int c = bytes.sbumpc(); c != EOF; c = bytes.sbumpc()) {
      if (record.size() == kMaxRecordBytes) throw Error(sqlstate::kLimitExceeded, "a row is longer than 2 MB");
      record.push_back(static_cast<char>(c));
      quoted ^= c == '"';
      if (c != '\n' && (c != '\r' || bytes.sgetc() == '\n')) continue;
      ++next_line_;
      if (!quoted) break;
    }
    return record;
  }

 private:
  std::ifstream stream_;
  uint64_t next_line_ = 1;
};

}  // namespace

void Gunzip(const std::filesystem::path& from, const std::filesystem::path& to, const Cancellation& cancel) {
  const std::unique_ptr<gzFile_s, int (*)(gzFile)> input(gzopen(from.c_str(), "rbe"), gzclose);
  if (!input) throw Error(sqlstate::kIoError, "it cannot be opened");
  File output(to, O_WRONLY | O_CREAT | O_TRUNC);
  std::vector<char> buffer(kGunzipBufferBytes);
  while (true) {
    cancel.ThrowIfCanceled();
    const int size = gzread(input.get(), buffer.data(), kGunzipBufferBytes);
    // The read that meets a cut still returns data, and the next one forgets the error.
    int status = Z_OK;
    gzerror(input.get(), &status);
    if (status != Z_OK) throw Error(sqlstate::kBadFile, "its gzip data is damaged or cut short");
    if (size == 0) return;
    output.Write({buffer.data(), static_cast<size_t>(size)});
  }
}

std::string ReadCsvHeader(const std::filesystem::path& file) { return RecordReader(file).Next(); }

uint64_t LineOfCsvRow(const std::filesystem::path& file, uint64_t row, bool has_one_column) {
  RecordReader records(file);
  records.Next();
  uint64_t line = 0;
  while (row > 0) {
    line = records.next_line();
    const std::string record = records.Next();
    if (record.empty()) break;
    if (has_one_column || record.find_first_not_of("\r\n") != std::string::npos) --row;
  }
  return line;
}

}  // namespace varve::exec
