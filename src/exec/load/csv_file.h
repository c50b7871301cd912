#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "base/cancel.h"

namespace varve::exec {

// Throws 22P04 if the data is damaged or cut short, which DuckDB's own decompression does not notice.
void Gunzip(const std::filesystem::path& from, const std::filesystem::path& to, const Cancellation& cancel);

// The first record, with its line ending. Empty if the file is.
std::string ReadCsvHeader(const std::filesystem::path& file);

// The line on which a row starts, both counted from 1 and the header being no row. An empty line is a row only if the
// file has one column.
uint64_t LineOfCsvRow(const std::filesystem::path& file, uint64_t row, bool has_one_column);

}  // namespace varve::exec
