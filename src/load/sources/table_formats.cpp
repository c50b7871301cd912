#include "load/sources/table_formats.h"

#include <fmt/format.h>

#include <regex>

#include "base/error.h"
#include "load/sources/folders.h"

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

// A table may have adopted files of any name, so one counts if nothing but partitions lie between it and the table's
// folder. Elsewhere, only a name of the format's own form does.
bool LooksLikeFileOf(std::string_view log, std::string_view below) {
  static const std::string kUuid = "[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}";
  static const std::regex kHudiName("^" + kUuid + R"(-\d+_\d+-\d+-\d+_\d+\.)");
  static const std::regex kIcebergName(R"(^(\d{5}-\d+|\d{8}_\d{6}_\d+_\w+)-)" + kUuid);
  const bool is_iceberg = log.starts_with(kIcebergLog);
  if (is_iceberg && !below.starts_with(kIcebergFiles)) return false;
  if (is_iceberg) below.remove_prefix(kIcebergFiles.size());
  const std::string_view name = below.substr(below.rfind('/') + 1);
  const auto is_like = [&](const std::regex& form) { return std::regex_search(name.begin(), name.end(), form); };
  if (AbovePartitions(below.substr(0, below.size() - name.size())).empty()) return true;
  return is_iceberg ? is_like(kIcebergName) : log == kHudiLog && is_like(kHudiName);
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

void RefuseLikelyTable(std::string_view path, std::string_view folder, std::string_view log) {
  if (!LooksLikeFileOf(log, path.substr(folder.size()))) return;
  throw Error(sqlstate::kNotSupported,
              "{} may be part of a Delta, Hudi or Iceberg table, whose folder also keeps deleted rows; to tell, the "
              "cluster's keys must be able to list the folder /{}",
              path, folder);
}

}  // namespace varve::load
