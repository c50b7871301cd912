#pragma once

#include <cstdint>
#include <vector>

#include "scan/unit_plan.h"

// Passes over the row groups that lack the few values that a filter names, its *needles*, by Bloom filters. Those are
// made for the columns that are searched so again and again, and are cached as the columns are.
namespace varve::scan {

// As KeyMap's keys. Empty if NULL or other values may pass too.
std::vector<int64_t> NeedlesOf(const ScanColumn& column);

// Returns the codes of a small dictionary among which are all those of the needles.
std::optional<columns::CodeSet> CodesOfNeedles(const ScanColumn& column, const columns::Column& form);

// Brings the row group's Bloom filter back into memory, if the disk has it.
void RecallBloom(const ScanColumn& column, const Footer& footer, const columns::Unit& unit, cache::DiskCache& cache,
                 const ColumnPlan& step);
// False if the row group surely lacks them. Notes in `step` if it has no Bloom filter in memory.
bool MayHaveNeedles(const ScanColumn& column, const Footer& footer, const columns::Unit& unit, cache::DiskCache& cache,
                    ColumnPlan& step);
// Flags those of one file's units that surely lack a column's needles. Of a filter that is only on the disk, it reads
// just what a few needles touch.
void FlagUnitsWithoutNeedles(const std::vector<ScanColumn>& columns, const Footer& footer,
                             std::span<const columns::Unit> units, cache::DiskCache& cache, std::span<uint8_t> flags);
// Of a column that had none. `values` has all rows of the row group.
void CountSearch(const ScanColumn& column, const Footer& footer, const columns::Unit& unit, cache::DiskCache& cache,
                 const ColumnPlan& step, const columns::Column& values);

}  // namespace varve::scan
