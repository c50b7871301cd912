#include "load/sources/folders.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <regex>

#include "base/text.h"

namespace varve::load {
namespace {

// Hive's and DuckDB's.
constexpr auto kNullNames = std::to_array<std::string_view>({"__HIVE_DEFAULT_PARTITION__", "NULL"});

std::vector<std::string_view> FoldersOf(std::string_view path) {
  std::vector<std::string_view> parts = absl::StrSplit(path, '/');
  parts.pop_back();
  return parts;
}

bool IsPartition(std::string_view folder) { return folder.contains('=') && !folder.starts_with('='); }

// A % without two hex digits is itself.
std::string Unescaped(std::string_view text) {
  std::string plain;
  for (size_t i = 0; i < text.size(); ++i) {
    std::string byte;
    const bool escapes = text[i] == '%' && i + 2 < text.size() && absl::HexStringToBytes(text.substr(i + 1, 2), &byte);
    plain += escapes ? byte[0] : text[i];
    i += escapes ? 2 : 0;
  }
  return plain;
}

// Hive takes an escape for a whole character, so those beyond ASCII stay as they are.
std::string Escaped(std::string_view text, std::string_view also_safe, bool escapes_first) {
  std::string escaped;
  for (const char c : text) {
    const bool is_safe = !absl::ascii_isascii(c) || absl::ascii_isalnum(c) || also_safe.contains(c);
    escaped += is_safe && !(escapes_first && escaped.empty()) ? std::string(1, c) : fmt::format("%{:02X}", c);
  }
  return escaped;
}

// Readers would pass over a hidden folder. DuckDB does not unescape a column's name, so its spaces stay.
std::string FolderKey(const std::string& column) {
  return Escaped(column, "-_. ", column.starts_with('.') || column.starts_with('_'));
}

// Readers take some texts for NULL in any case, and Spark passes over a name that ends as a copy under way does.
std::string FolderValue(const std::string& value) {
  return Escaped(value, value.ends_with("_COPYING_") ? "-." : "-_.",
                 std::ranges::contains(kNullNames, Lowercase(value), Lowercase));
}

}  // namespace

std::string PartitionFolders(const std::vector<PartitionValue>& values) {
  std::string path;
  for (const auto& [column, value] : values) {
    path += fmt::format("{}={}/", FolderKey(column), value ? FolderValue(*value) : std::string(kNullNames[0]));
  }
  return path;
}

std::string_view AbovePartitions(std::string_view folder) {
  for (auto names = FoldersOf(folder); !names.empty() && IsPartition(names.back()); names.pop_back()) {
    folder.remove_suffix(names.back().size() + 1);
  }
  return folder;
}

std::vector<PartitionValue> PartitionValues(std::string_view path) {
  std::vector<PartitionValue> values;
  for (const std::string_view folder : FoldersOf(path)) {
    if (!IsPartition(folder)) continue;
    const std::string column = Unescaped(folder.substr(0, folder.find('=')));
    const std::string_view written = folder.substr(folder.find('=') + 1);
    std::erase_if(values, [&](const PartitionValue& outer) { return Lowercase(outer.column) == Lowercase(column); });
    values.push_back(
        {column, std::ranges::contains(kNullNames, written) ? std::nullopt : std::optional(Unescaped(written))});
  }
  return values;
}

std::string FromFirstPartition(std::string_view path) {
  const std::vector<std::string_view> folders = FoldersOf(path);
  const auto first = std::ranges::find_if(folders, IsPartition);
  return std::string(path.substr(first == folders.end() ? path.rfind('/') + 1 : first->data() - path.data()));
}

bool IsBookkeeping(std::string_view path) {
  for (const std::string_view folder : FoldersOf(path)) {
    if (folder.starts_with('.') || (folder.starts_with('_') && !IsPartition(folder))) return true;
  }
  const std::string name = Lowercase(path.substr(path.rfind('/') + 1));
  // Jobs describe their output in files such as _manifest.json.
  const bool has_rows = HasDataEnding(name) && !name.ends_with(".json");
  return name.starts_with('.') || name.ends_with("_$folder$") || (name.starts_with('_') && !has_rows);
}

bool IsLeftByJob(std::string_view path) {
  static const std::regex kKnown(
      R"((^|/)_(temporary/|(SUCCESS|STARTED|(common_)?metadata|manifest\.json|(started|committed)_\w+)$)|(\.crc|_\$folder\$)$)");
  return std::regex_search(path.begin(), path.end(), kKnown);
}

std::string_view WithoutPackedEnding(std::string_view name) {
  return absl::StripSuffix(name, name.ends_with(kZstdEnding) ? kZstdEnding : kGzipEnding);
}

bool HasJsonEnding(std::string_view name) {
  return name.ends_with(".jsonl") || name.ends_with(".ndjson") || name.ends_with(".json");
}

bool HasParquetEnding(std::string_view name) {
  return name.ends_with(".parquet") || name.ends_with(".parq") || name.ends_with(".pq");
}

bool HasCsvEnding(std::string_view name) {
  return name.ends_with(".csv") || name.ends_with(".tsv") || name.ends_with(".txt");
}

bool HasDataEnding(std::string_view name) {
  const std::string lower = Lowercase(name);
  const std::string_view unpacked = WithoutPackedEnding(lower);
  return HasParquetEnding(unpacked) || HasCsvEnding(unpacked) || HasJsonEnding(unpacked);
}

}  // namespace varve::load
