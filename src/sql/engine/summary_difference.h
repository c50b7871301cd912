#pragma once

#include <vector>

#include "catalog/snapshot.h"

namespace varve::sql {

// The entries whose rows have gone from a table and come to it. Most rows may be in both. Of a file that only has
// another mask, they have just the rows in which the masks differ.
struct Difference {
  void Add(const catalog::Table& before, const catalog::Table& after);

  std::vector<catalog::pb::DataFile> gone;
  std::vector<catalog::pb::DataFile> come;
  uint64_t rows = 0;  // The entries that are read whole have so many.
};

}  // namespace varve::sql
