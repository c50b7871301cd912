#pragma once

#include <functional>
#include <string>

#include "load/write/parquet_export.h"

namespace varve::load::iceberg {

// Within the table's folder.
inline constexpr const char* kMetadataName = "metadata/v1.metadata.json";

// An empty folder.
struct Destination {
  std::string url;  // With a slash at its end.
  std::function<void(const std::string& name, const std::filesystem::path& file)> upload;
  std::function<void()> await_uploads;
  std::function<void(std::string notice)> notify;
};

// The SQLSTATE of datetime_field_overflow.
inline constexpr const char* kTimeBeyondDay = "22008";

// As ExportParquet, but makes a new table of one snapshot. Its metadata file appears only after all that it names.
// Throws 0A000 for a name that the format forbids, and kTimeBeyondDay for 24:00 unless times are written as text.
uint64_t ExportTable(const RowSource& rows, std::vector<catalog::pb::Column> columns, ExportFiles files,
                     const Destination& destination, bool times_as_text);

}  // namespace varve::load::iceberg
