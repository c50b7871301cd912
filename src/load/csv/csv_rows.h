#pragma once

#include <filesystem>
#include <vector>

#include "load/csv/csv_file.h"
#include "pgtypes/copy_format.h"

namespace varve::load {

// What all rows of a file are like.
struct CsvShape {
  CsvDialect dialect;
  size_t columns = 0;
  pgtypes::CopyFormat::EmptyRows empty_rows = pgtypes::CopyFormat::EmptyRows::kNull;
  bool has_spare_delimiter = false;  // After the last field.
  bool ends_in_bare_cr = false;      // As the first line does.
  size_t max_record_bytes = kMaxRecordBytes;

  size_t width() const { return columns + (has_spare_delimiter ? 1 : 0); }
  bool operator==(const CsvShape&) const = default;
};

// The next row's fields, one for each column and valid while its piece is. False at the end. Throws 22P04 or 22021 for
// a record that is neither a row nor empty.
bool NextCsvRow(RecordReader& records, const CsvShape& shape, std::vector<CsvField>& fields);

// Completes `shape` from the first row. Only a file whose header has a spare delimiter may have them in its rows:
// elsewhere they look just like a field too many.
void LookAtFirstRow(const std::filesystem::path& file, TextPosition start, bool header_has_spare_delimiter,
                    CsvShape& shape);

// The line on which a row starts, both counted from 1.
uint64_t LineOfCsvRow(const std::filesystem::path& file, TextPosition start, const CsvShape& shape, uint64_t row);

}  // namespace varve::load
