#pragma once

#include <duckdb/common/types/vector.hpp>

#include <cstdint>

#include "columns/column.h"

namespace varve::columns {

// Some of the rows from `first` on, within one vector's span of them.
struct Rows {
  uint32_t operator[](uint32_t i) const { return first + (offsets == nullptr ? i : offsets[i]); }

  uint32_t first = 0;  // A multiple of kZoneRows.
  uint32_t count = 0;
  const uint32_t* offsets = nullptr;  // From `first`, ascending. Null means 0, 1, 2 and so on.
};

// These two write `rows.count` items, whatever the width and with or without runs.
// The column has codes, of at most 4 bytes.
void DecodeCodes(const Column& column, Rows rows, uint32_t* out);
// The column is of kOffsets.
void DecodeIntegers(const Column& column, Rows rows, int64_t* out);

// Makes `out`, a fresh or reset vector of the column's type, a flat one of these rows. It keeps the column's memory
// alive if it points into it.
void Decode(const Column& column, Rows rows, duckdb::Vector& out);

// A flat vector of all of `column.strings` and then one NULL. It keeps their memory alive.
duckdb::Vector StringsOf(const Column& column, const duckdb::LogicalType& type);

}  // namespace varve::columns
