#pragma once

#include <cstdint>
#include <span>

#include "cache/chunk.h"
#include "columns/column.h"

// Says of about 29 in 30 values that a column lacks that it does, in a byte for each row or dictionary entry. Values
// are KeyMap's keys.
namespace varve::columns {

// Whether the column holds integers or strings, so many and so scattered that neither zones nor runs find one.
bool SuitsBloom(const Column& column);
cache::Chunk MakeBloom(const Column& column);
bool MayHaveAny(const cache::Chunk& bloom, std::span<const int64_t> keys);

}  // namespace varve::columns
