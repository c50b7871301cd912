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
// Where two ways lead to one table, the links that both have.
ColumnLinks Agreed(const ColumnLinks& a, const ColumnLinks& b);
// From the IDs of `later` to those of `earlier`.
ColumnPairs ContinuedColumns(const TableDefinition& later, const TableDefinition& earlier, const ColumnLinks& links);

struct Place {
  bool is_taken_at_once() const { return taken == left; }

  // The table had the name in the versions [from, left). The place that leads to its heir has no name.
  NameKey name;
  Version from = 0;
  Version left = 0;

  Version taken = kNever;
  // When someone who administers the table had it taken. Nobody else's act may cut a table off from its predecessors.
  Version handed_on = kNever;
  bool is_taken_by_view = false;  // From a table, which then goes on counting, since a view has no policies.
  // Once a taker has been collected, this is whichever table followed it, so `taker_since` may be after `taken`.
  TableId taker = 0;
  Version taker_since = 0;
  ColumnLinks links;

  // While it has no taker: the name by which it is taken, and the columns that their namesakes will continue.
  NameKey vacant_name;
  std::map<std::string, ColumnOrigin> vacant_columns;
  bool awaits_admin = false;  // Someone else has had the name since.
};

struct Places {
  // Those that lead on from a place which the table took in version `since`.
  struct Onward {
    std::vector<const Place*> places;
    bool keeps_it = true;  // It has handed on no place since, wherever it has been renamed to.
  };

  // As of the version `newest`. A name that the table had only later may have been one in passing, so the place moves
  // on with that only if it is taken at once.
  Onward Since(Version since, Version newest) const;

  std::vector<Place> all;
};

}  // namespace varve::catalog
