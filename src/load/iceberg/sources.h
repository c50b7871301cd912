#pragma once

#include <filesystem>
#include <span>

#include "load/sources/source_file.h"

namespace varve::load::iceberg {

// Makes the share's data files, opened as plain Parquet and in its order, give the table's columns and only live rows.
void Adapt(LoadSession& session, const Share& share, std::span<SourceFile> sources,
           const std::filesystem::path& scratch_dir);

}  // namespace varve::load::iceberg
