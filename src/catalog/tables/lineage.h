#pragma once

#include <functional>
#include <map>
#include <optional>

#include "catalog/snapshot.h"

namespace varve::catalog {

// Where CREATE OR REPLACE and UNDROP have taken a table. Each makes a new one, which takes over the grants.
struct Lineage {
  struct Member {
    TableId id = 0;
    Fate fate;
  };

  Version created = 0;  // These two are of the table itself.
  Version dropped = kNever;
  Member holder;  // Has the grants that the table had.
  Member last;    // The holder, unless an earlier release dropped that and an heir can be guessed.
};

// Follows each link once. For one thread at a time.
class Lineages {
 public:
  using FindFate = std::function<std::optional<Fate>(TableId)>;

  explicit Lineages(FindFate find) : find_(std::move(find)) {}
  // As of the version `newest`. The snapshot must outlive it.
  Lineages(Snapshot& snapshot, Version newest)
      : Lineages([&snapshot, newest](TableId id) { return snapshot.FateOf(id, newest); }) {}

  // Null if the table is forgotten.
  const Lineage* Of(TableId table);

 private:
  FindFate find_;
  std::map<TableId, Lineage> known_;
};

}  // namespace varve::catalog
