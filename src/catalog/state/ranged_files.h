#pragma once

#include <functional>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "catalog/snapshot.h"
#include "catalog/state/catalog.h"

namespace varve::catalog {

struct RangedFile {
  // Order keys that enclose one column's values.
  using Range = std::optional<std::pair<std::string, std::string>>;

  LiveFile live;
  Range range;
  std::vector<Range> more_ranges;
};

// Up to `limit` of the table's files, the most recently added ones, oldest first and with the ranges of `column`
// and of `more`.
std::vector<RangedFile> NewestFiles(const Table& table, ColumnId column, size_t limit, std::vector<ColumnId> more = {});
// Up to `limit` of those that have no checksums, as release 0.1.0 wrote them.
std::vector<LiveFile> UncheckedFiles(const Table& table, size_t limit);
// All such files, of every version that is kept. One that several tables have comes several times.
using VisitFile = std::function<void(FileId file, uint64_t bytes)>;
void ForEachUncheckedFile(const Catalog& catalog, const VisitFile& visit);

}  // namespace varve::catalog
