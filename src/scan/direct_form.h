#pragma once

#include <optional>
#include <string_view>

#include "cache/chunk.h"
#include "scan/footer.h"

namespace varve::scan {

// Makes a column's form straight from the pages of its chunk, which is several times quicker than going through
// DuckDB's reader a vector at a time, and gives the same bytes. `type` is the one that the scan asks for.
//
// It knows the common integers, booleans, and text with a dictionary. It is empty for any other type, cast or encoding,
// and for malformed pages, which a ColumnDecoder then reads or reports. See journal/warming.md.
std::optional<cache::Chunk> MakeFormDirectly(std::string_view pages, const ChunkInfo& chunk,
                                             const duckdb::ParquetColumnSchema& stored, const duckdb::LogicalType& type,
                                             uint32_t rows);

}  // namespace varve::scan
