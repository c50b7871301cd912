#pragma once

#include <duckdb/common/types.hpp>

#include <span>
#include <string>
#include <vector>

#include "catalog/write.pb.h"
#include "embedded/text_length.h"

namespace varve::embedded {

// Reads pb::Column::type, or any other spelling of a built-in type. Thread-safe, and cheap after the first time.
duckdb::LogicalType ParseType(const std::string& text);

// The text for pb::Column::type. A table holds the types that its files give back unchanged: all but UNION, VARIANT,
// unnamed structs, collations and aliases other than JSON. Throws 0A000 for those, naming the type and `column`.
std::string ColumnTypeText(const duckdb::LogicalType& type, const std::string& column);

// A new table's columns, with IDs from 1. Throws as above, 42701 for a repeated name and 54011 for too many.
std::vector<catalog::pb::Column> MakeColumns(const std::vector<std::string>& names,
                                             const std::vector<duckdb::LogicalType>& types,
                                             std::span<const TextLength> lengths = {});

}  // namespace varve::embedded
