#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "load/csv/csv_file.h"
#include "pgtypes/copy_format.h"

namespace varve::load {

inline constexpr std::string_view kExtraColumnsAdvice =
    "--ignore-extra-columns (IGNORE_EXTRA_COLUMNS in COPY) leaves out what the table lacks";

// With the file's line endings. If a header is to show the delimiter, it has none yet.
CsvDialect DialectOf(const pgtypes::CopyFormat& format, const std::filesystem::path& file);

struct CsvHeader {
  CsvDialect dialect;
  std::vector<std::string> names;
  bool has_spare_delimiter = false;  // After the last name.
  TextPosition first_row;
  uint64_t title_lines = 0;
};

// What is known besides the file, for a header that fits several delimiters.
struct HeaderHints {
  std::function<bool(const std::string& name)> is_column;
  size_t listed_columns = 0;  // By COPY, whose list overrides the names.
  bool is_named_tsv = false;
};

// The header is the first line that is not empty. But lines with a single field are a title if the next line has
// several, and they all are columns, or one if extra columns are ignored. A field may then have no name.
// A first line that names columns itself is a title only if the file cannot be read otherwise.
CsvHeader ReadCsvHeader(const std::filesystem::path& file, const pgtypes::CopyFormat& format, const HeaderHints& hints);

}  // namespace varve::load
