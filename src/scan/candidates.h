#pragma once

#include <span>

#include "scan/unit_plan.h"

// Finds the rows that may pass a scan's filters without reading a column, by where the buckets of the order's maps lie.
namespace varve::scan {

// Sets the plan's candidates and its rows, which may be none. Says whether the cache has any bucket runs in its order.
bool FindCandidates(std::span<const ScanColumn> columns, const Footer& footer, const columns::Unit& unit,
                    cache::DiskCache& cache, Instant now, UnitPlan& plan);
// Once the plan's rows are final: counts the candidates from their first. False if none is among them.
bool FitCandidates(UnitPlan& plan);

// `buckets` are those of the order's key with this number, for all rows in that order.
void KeepBucketRuns(std::span<const uint8_t> buckets, const RowOrder& order, size_t key, const columns::Unit& unit,
                    cache::DiskCache& cache);

}  // namespace varve::scan
