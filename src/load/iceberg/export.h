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
};

// As ExportParquet, but makes a new table of one snapshot. Its metadata file appears only after all that it names.
uint64_t ExportTable(const RowSource& rows, const std::vector<catalog::pb::Column>& columns, ExportFiles files,
                     const Destination& destination);

}  // namespace varve::load::iceberg
