#pragma once

#include <filesystem>
#include <functional>
#include <vector>

#include "base/cancel.h"
#include "load/csv/csv_file.h"
#include "pgtypes/copy_format.h"

namespace varve::load {

// What all rows of a file are like.
struct CsvShape {
  CsvDialect dialect;
  size_t columns = 0;
  pgtypes::CopyFormat::EmptyRows empty_rows = pgtypes::CopyFormat::EmptyRows::kNull;
  bool has_spare_delimiter = false;  // After the last field.
  size_t max_record_bytes = kMaxRecordBytes;
  std::vector<uint64_t> set_aside;  // The offsets of records that are passed over, in order.

  size_t width() const { return columns + (has_spare_delimiter ? 1 : 0); }
  bool operator==(const CsvShape&) const = default;
};

// The next row's fields, one for each column and valid while its piece is. False at the end. Throws 22P04 or 22021 for
// a record that is neither a row nor empty.
bool NextCsvRow(RecordReader& records, const CsvShape& shape, std::vector<CsvField>& fields);

// Whether most of the first rows end in a delimiter. Only a file whose header does may have such rows: elsewhere they
// look just like a field too many.
bool RowsHaveSpareDelimiter(const std::filesystem::path& file, TextPosition start, const CsvShape& shape);

// Shows the reader just after each of these rows, which count from 1 and are in order.
void VisitCsvRows(const std::filesystem::path& file, TextPosition start, const CsvShape& shape,
                  std::span<const uint64_t> rows, const std::function<void(const RecordReader&)>& visit);

// The last record as the file has it. The reader's own copy has lost its escapes.
std::string OriginalRecord(const File& file, const RecordReader& records);

using BadRecordSink = std::function<void(uint64_t line, std::string_view cause, std::string_view content)>;

// As opposed to one of the file, the memory or a cancel.
bool IsOfOneRow(const Error& error);

// Adds to `shape.set_aside` the records that are no rows.
void SetAsideBadRecords(const std::filesystem::path& file, TextPosition start, CsvShape& shape,
                        const BadRecordSink& on_bad, const Cancellation& cancel);

}  // namespace varve::load
