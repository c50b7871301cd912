#pragma once

#include <span>

#include "load/write/encoded_column.h"

// Encodes the scalar columns of table files, several times faster than DuckDB's writer and in the same layout: an
// optional dictionary page and one data page, both compressed by LZ4. journal/own-parquet-encoder.md has the figures.
namespace varve::load {

// `stored` is a StoredType.
bool HasScalarEncoder(const duckdb::LogicalType& stored);

// The pieces have that type, and at least one row in all.
EncodedColumn EncodeScalars(const duckdb::LogicalType& stored, std::span<const ColumnPiece> pieces);

}  // namespace varve::load
