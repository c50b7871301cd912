#pragma once

#include <string>
#include <vector>

#include "load/sort/sorter.h"
#include "load/sources/source_file.h"

namespace varve::load {

duckdb::vector<duckdb::LogicalType> ColumnTypes(const catalog::TableDefinition& table);
// Those of cluster_by's columns.
std::vector<size_t> KeyPositions(const catalog::TableDefinition& table);

// For the table's rows, by its cluster_by.
Sorter SorterFor(const catalog::TableDefinition& table, const SortLimits& limits, ThreadPool& pool,
                 const std::filesystem::path& scratch_dir, const Cancellation& cancel);

// A query for some of a load's rows, whose keys come after those of the piece before.
struct Piece {
  std::vector<std::string> queries;
  bool in_order = false;
};

// Reads the keys of Parquet files first, so that files in order are not sorted, and those that do not overlap are
// sorted apart, about `piece_bytes` of decoded rows at a time. That bounds the scratch disk.
std::vector<Piece> CutIntoPieces(LoadSession& session, const std::vector<SourceFile>& files,
                                 const catalog::TableDefinition& table, uint64_t piece_bytes, size_t threads);

}  // namespace varve::load
