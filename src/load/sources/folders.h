#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

// The folders in which Hive, Spark and their like lay out a table.
namespace varve::load {

// Of a folder named KEY=VALUE.
struct PartitionValue {
  std::string column;
  std::optional<std::string> value;
};

// From the outermost folder in. If a column is named twice, the inner folder counts.
std::vector<PartitionValue> PartitionValues(std::string_view path);

// The reverse, with a slash after each folder.
std::string PartitionFolders(const std::vector<PartitionValue>& values);
// A folder's path without the partitions at its end.
std::string_view AbovePartitions(std::string_view folder);

// The file's name, and its folders from the first partition on.
std::string FromFirstPartition(std::string_view path);

// Whether a search passes over a file, given its path from where the search began: markers such as _SUCCESS,
// checksums, and whatever lies in a hidden folder such as _temporary.
bool IsBookkeeping(std::string_view path);

// Whether such a file is known to hold no committed rows, so that nobody needs to be told of it.
bool IsLeftByJob(std::string_view path);

inline constexpr std::string_view kGzipEnding = ".gz";
inline constexpr std::string_view kZstdEnding = ".zst";
// Of a name in lower case.
std::string_view WithoutPackedEnding(std::string_view name);
// Of such a name.
bool HasParquetEnding(std::string_view name);
bool HasCsvEnding(std::string_view name);
bool HasJsonEnding(std::string_view name);
// Any of them, in any case and perhaps packed.
bool HasDataEnding(std::string_view name);

}  // namespace varve::load
