#pragma once

#include <cstdint>
#include <span>

#include "cache/chunk.h"
#include "columns/column.h"

// A Bloom filter knows of nearly all values that a column lacks them, and takes four bytes for each run of equal rows
// or dictionary entry. So it still turns away most row groups when a hundred values are sought. Values are KeyMap's
// keys.
namespace varve::columns {

// Whether the column holds values so many and so scattered that neither zones nor runs find one.
bool SuitsBloom(const Column& column);
cache::Chunk MakeBloom(const Column& column);
bool MayHaveAny(const cache::Chunk& bloom, std::span<const int64_t> keys);
// Where the only bytes begin and end that MayHaveAny reads for `key`.
std::pair<size_t, size_t> BloomBytesOf(int64_t key, size_t bloom_bytes);

}  // namespace varve::columns
