#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "catalog/names.h"
#include "catalog/tables/column_origins.h"

// What became of the names that a table or view has given up. Successions writes this, and Successors reads it.
namespace varve::catalog {

// Which column of a later table continues which of an earlier one, by their origins. Null if they keep their origins.
using ColumnLinks = std::shared_ptr<const std::map<ColumnOrigin, ColumnOrigin>>;

ColumnLinks Chained(const ColumnLinks& first, const ColumnLinks& second);
// From the IDs of `later` to those of `earlier`.
ColumnPairs ContinuedColumns(const TableDefinition& later, const TableDefinition& earlier, const ColumnLinks& links);

// A name that a table had in the versions [from, left), and who had it next.
struct Place {
  NameKey name;
  Version from = 0;
  Version left = 0;

  Version taken = kNever;
  // By someone who administers the table. Nobody else's act may end the table's say in its predecessors' past.
  bool is_handed_on = false;
  // Once a taker has been collected, this is whichever table followed it, so `taker_since` may be after `taken`.
  TableId taker = 0;
  Version taker_since = 0;
  bool is_taker_new = false;  // It was created under the name while that was free.
  ColumnLinks links;

  // While it has no taker: the columns that their namesakes will continue.
  std::map<std::string, ColumnOrigin> vacant_columns;
};

struct Places {
  // Null if the table has not left the name that it got in that version, or the name is forgotten.
  const Place* From(Version from) const;

  std::vector<Place> all;  // Oldest first.
};

}  // namespace varve::catalog
