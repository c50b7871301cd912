#pragma once

#include <cstdint>
#include <optional>

#include "cache/entry_blocks.h"
#include "columns/column.h"
#include "columns/range_set.h"

// Some consecutive rows of a row group, so that a selective scan reads no others from the disk.
namespace varve::columns {

struct RowRange {
  uint32_t count() const { return end - first; }

  uint32_t first = 0;
  uint32_t end = 0;
};

// From the first to the last zone in which a row may have one of `codes`. The column has zones.
RowRange RowsThatMayHave(const Column& column, const CodeSet& codes);

// These two take whole zones.
// Reads what ViewPart needs of an entry.
void ReadPart(cache::BlockReader& entry, RowRange rows);
// Has the processor fetch what ViewPart will look at, and the first codes.
void PrefetchPart(std::string_view entry, RowRange rows);
// Those rows as a column of their own. Its bounds and its dictionary are the row group's. `entry` has passed HeaderOf.
Column ViewPart(cache::Chunk entry, RowRange rows);

// Leaves the NULLs out of an entry of plain values that has mostly those. Only ViewPart reads the result.
cache::Chunk WithoutNulls(cache::Chunk entry);

}  // namespace varve::columns
