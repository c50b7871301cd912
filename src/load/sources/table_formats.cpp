#include "load/sources/table_formats.h"

#include <fmt/format.h>

#include "base/error.h"

namespace varve::load {
namespace {

constexpr std::string_view kDeltaLog = "_delta_log/";
constexpr std::string_view kHudiLog = ".hoodie/";
constexpr std::string_view kIcebergLog = "metadata/";
constexpr std::string_view kIcebergSnapshots = "metadata/snap-";
constexpr std::string_view kIcebergFiles = "data/";

std::optional<std::string_view> Above(std::string_view folder, std::string_view path) {
  const size_t at = fmt::format("/{}", path).rfind(fmt::format("/{}", folder));
  return at == std::string::npos ? std::nullopt : std::optional(path.substr(0, at));
}

}  // namespace

std::vector<std::string_view> LogPrefixesFor(std::string_view path_below) {
  const bool may_be_in_data = path_below.starts_with(kIcebergFiles) || kIcebergFiles.starts_with(path_below);
  return {kDeltaLog, kHudiLog, may_be_in_data ? kIcebergLog : kIcebergSnapshots};
}

std::optional<std::string> FolderOfLog(std::string_view path) {
  for (const std::string_view log : {kDeltaLog, kHudiLog}) {
    if (const auto folder = Above(log, path)) return std::string(*folder);
  }
  // A table that was Hive's before keeps its files outside data/.
  if (const auto table = Above(kIcebergSnapshots, path); table && path.ends_with(".avro")) return std::string(*table);
  const auto folder = path.contains(".metadata.json") ? Above(kIcebergLog, path) : std::nullopt;
  return folder.transform([](std::string_view table) { return fmt::format("{}{}", table, kIcebergFiles); });
}

void RefuseTableFormat(std::string_view path, const std::set<std::string>& table_folders) {
  for (size_t end = 0; end < path.size() && !table_folders.empty(); ++end) {
    if ((end > 0 && path[end - 1] != '/') || !table_folders.contains(std::string(path.substr(0, end)))) continue;
    throw Error(sqlstate::kNotSupported,
                "{} is part of a Delta, Hudi or Iceberg table, whose folder also keeps deleted rows; export that table "
                "first, or COPY from an Iceberg table's metadata file",
                path);
  }
}

}  // namespace varve::load
