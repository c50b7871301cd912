#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "load/csv_file.h"
#include "load/session.h"

namespace varve::load {

inline constexpr std::string_view kExtraColumnsAdvice =
    "--ignore-extra-columns (IGNORE_EXTRA_COLUMNS in COPY) leaves out what the table lacks";

struct CsvColumns {
  CsvDialect dialect;
  std::vector<std::string> names;
  uint64_t titles = 0;     // The records above the header.
  bool is_spaced = false;  // A space follows each of its delimiters.
};

// The options of DuckDB's CSV functions that leave it nothing to guess but, for the sniffer, the delimiter.
std::string CsvOptionsSql(const CsvDialect& dialect, bool with_delimiter = true);

// Finds the headers of one load's files, and reads equal ones once.
class HeaderReader {
 public:
  using IsColumn = std::function<bool(const std::string& name)>;

  HeaderReader(LoadSession& session, std::filesystem::path scratch_file)
      : session_(session), scratch_file_(std::move(scratch_file)) {}

  // The header is the first line that is not empty. But lines with a single field are a title if the next line has
  // several, and `is_column` knows them all, or one if extra columns are ignored. A field may then have no name.
  CsvColumns Read(const std::filesystem::path& file, const pgtypes::CopyFormat& format, const IsColumn& is_column);

 private:
  CsvColumns Parse(std::string_view header, uint64_t line, const pgtypes::CopyFormat& format);

  LoadSession& session_;
  const std::filesystem::path scratch_file_;
  std::map<std::string, CsvColumns> by_text_;
};

}  // namespace varve::load
