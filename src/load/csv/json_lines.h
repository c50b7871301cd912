#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/cancel.h"
#include "catalog/write.pb.h"
#include "load/csv/csv_rows.h"

// A JSON object on each line. It is rewritten as CSV in the default CsvDialect, with one record for each line.
namespace varve::load {

// What some of a key's values were, which their texts no longer show.
struct JsonKinds {
  void Merge(const JsonKinds& other) {
    *this = {strings || other.strings, numbers || other.numbers, truths || other.truths, nested || other.nested,
             empty_strings || other.empty_strings};
  }

  bool strings = false;
  bool numbers = false;
  bool truths = false;
  bool nested = false;
  bool empty_strings = false;
};

// The records have a field for each name, and then one for each of `defaulted`, which is NULL if the line has that key.
struct JsonFields {
  std::vector<std::string> names;
  std::vector<JsonKinds> kinds;
  std::vector<size_t> defaulted;  // The places of those names that some lines lack, and whose columns have a default.
  std::vector<std::string> left_out;  // Some of the keys that the table lacks.
  size_t width = 0;
  uint64_t rows = 0;
};

struct JsonTarget {
  // Null for a key that the table lacks. Empty for a new table, which takes every key.
  std::function<const catalog::pb::Column*(const std::string& key)> column_for;
  // By column, in lower case. If only some objects have such a key, this fills the others.
  std::map<std::string, std::optional<std::string>> folder_values;
  std::string filename_column;  // No object may have it.
  bool ignores_extra_keys = false;
  BadRecordSink on_bad_line;  // Without it, such a line is an error.
};

// With this, a RecordReader gives lines.
CsvDialect DialectOfJson(const std::filesystem::path& file);

JsonFields JsonLinesToCsv(const std::filesystem::path& from, const JsonTarget& target, const std::filesystem::path& to,
                          const Cancellation& cancel);

}  // namespace varve::load
