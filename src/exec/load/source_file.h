#pragma once

#include <duckdb.hpp>

#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "exec/load/session.h"
#include "exec/loader.h"

namespace varve::exec {

// Files with equal layouts can be read by one scan.
struct SourceLayout {
  std::optional<std::string> csv_delimiter;  // Empty for Parquet.
  std::vector<std::string> names;
  std::vector<duckdb::LogicalType> types;  // All VARCHAR for CSV.

  bool operator==(const SourceLayout&) const = default;
};

// A user's file, ready to be read.
struct SourceFile {
  std::string name;
  std::filesystem::path path;  // Decompressed, if need be.
  SourceLayout layout;
};

// Reads the files' headers and footers. The results need what this puts in `scratch_dir`.
std::vector<SourceFile> OpenSources(LoadSession& session, const std::vector<InputFile>& files,
                                    const std::filesystem::path& scratch_dir);

// For a FROM clause: the rows of files that share `layout`, in order, as the columns c0, c1 and so on.
std::string ScanSql(const SourceLayout& layout, std::span<const std::string> paths);

// The types that the file's values suggest, which is NULL for a column without any. For CSV that takes a pass over it.
std::vector<duckdb::LogicalType> InferTypes(LoadSession& session, const SourceFile& file);

// Runs `read`, and makes any error that it throws speak of the file as the user knows it.
void ReadingFile(const SourceFile& file, const std::function<void()>& read);

}  // namespace varve::exec
