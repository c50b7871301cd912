#pragma once

#include <cstdint>
#include <string>

namespace varve::catalog {

using Version = uint64_t;  // One sequence for the whole database; 0 is the empty one.
using TableId = uint64_t;
using ColumnId = uint32_t;
using FileId = uint64_t;  // Chosen by the writer under its lease; never reused.

inline constexpr const char* kDefaultSchema = "public";
inline constexpr const char* kDefaultWarehouse = "main";

// The file's key in the store: hash bits first, then its lease, ending in ".parquet".
std::string DataKey(FileId file);

}  // namespace varve::catalog
