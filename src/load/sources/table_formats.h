#pragma once

#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

// Delta, Hudi and Iceberg keep deleted rows among a table's files, and only their logs say which those are.
namespace varve::load {

// How the paths of a log's files could begin in some folder, given the start of a file's path from there on.
std::vector<std::string_view> LogPrefixesFor(std::string_view path_below);

// If `path` is in such a log: the folder of that table's files, which is empty or ends in a slash.
std::optional<std::string> FolderOfLog(std::string_view path);

// Throws 0A000 if the file lies in or below one of those folders.
void RefuseTableFormat(std::string_view path, const std::set<std::string>& table_folders);

// For a folder in which `log`, one of those prefixes, may not be listed. Throws 0A000 if the Parquet file at `path`
// lies or is named as those of such a table would be.
void RefuseLikelyTable(std::string_view path, std::string_view folder, std::string_view log);

}  // namespace varve::load
