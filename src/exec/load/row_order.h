#pragma once

#include <string>
#include <vector>

#include "exec/load/source_file.h"

namespace varve::exec {

// `query`, which gives the table's columns, in the order of its cluster_by.
std::string Sorted(const std::string& query, const catalog::TableDefinition& table);

// Queries that give the files' rows in that order if they are run one after another. It reads the keys first, so that
// files that are in order are not sorted, and those that do not overlap are sorted apart, about `piece_bytes` of
// decoded rows at a time. Such pieces need not spill to disk.
std::vector<std::string> SortedPieces(LoadSession& session, const std::vector<SourceFile>& files,
                                      const catalog::TableDefinition& table, uint64_t piece_bytes);

}  // namespace varve::exec
