#pragma once

#include <duckdb/main/client_context.hpp>

#include <memory>
#include <string>
#include <vector>

#include "base/bounded_map.h"
#include "catalog/ids.h"
#include "sql/exchange.h"

namespace varve::sql {

// What a partial aggregate gave for some files, each counted exactly once.
struct Partial {
  std::vector<std::string> batches;
  std::vector<std::pair<catalog::FileId, uint64_t>> files;  // Of a roll-up only, with their birth versions.
};

// Thread-safe.
using PartialCache = BoundedMap<std::string, Partial>;

// Gives the fragment's batches from `cache` as far as it has them, has `exchange` scan the other files, and keeps what
// they gave once that scan is complete. `connection` planned the fragment, and must outlive the stream's reading.
// Returns the number of files that it will not scan in `files_reused`.
std::unique_ptr<BatchStream> StartWithPartials(PartialCache& cache, duckdb::ClientContext& connection,
                                               Exchange& exchange, Fragment fragment, uint64_t& files_reused);

}  // namespace varve::sql
