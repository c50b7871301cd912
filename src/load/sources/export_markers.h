#pragma once

#include <string>
#include <string_view>
#include <vector>

// How a reader tells the files of an export that has not finished, in the store or on a disk.
namespace varve::load {

// An export's folder gets these first and last.
inline constexpr const char* kStarted = "_STARTED";
inline constexpr const char* kSuccess = "_SUCCESS";
// Within it, those of an Iceberg table.
inline constexpr std::string_view kIcebergData = "data/";
inline constexpr std::string_view kIcebergMetadata = "metadata/";

// The folders from which some layout of an export leads to this path, the innermost first.
std::vector<std::string> PossibleExportsOf(std::string_view path);

// Throws 55000.
[[noreturn]] void RefuseUnfinishedExport(std::string_view path);

}  // namespace varve::load
