#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "cache/chunk.h"
#include "columns/column.h"

// A row group in another order, in which the rows that a filter chooses lie together. The columns are whole.
namespace varve::columns {

// The rows by their keys, with NULLs last and ties in their present order. A key whose codes need more than 32 bits, or
// that has none, is ignored. Forms that different workers made are read together, so a change to this order needs a new
// kLayoutVersion.
std::vector<uint32_t> RowsByKeys(std::span<const Column> keys);
// Whether long stretches of `rows` keep their present order.
bool IsNearlyUnchanged(std::span<const uint32_t> rows);

// The entry whose i-th row is rows[i]. It has the same codes and dictionary.
cache::Chunk Reorder(const Column& column, std::span<const uint32_t> rows);

// 0 for a column that RowsByKeys ignores.
uint32_t CountDistinct(const Column& column);

}  // namespace varve::columns
