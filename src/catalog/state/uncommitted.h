#pragma once

#include <map>
#include <memory>

#include "catalog/names.h"
#include "catalog/snapshot.h"
#include "catalog/state/draft.h"

namespace varve::catalog {

// WithUncommitted for a write that keeps growing: an operation is applied once, not again for each later one.
class Uncommitted {
 public:
  Uncommitted(std::shared_ptr<Snapshot> base, const pb::Write& write);

  // After it has thrown, only the earlier views are of use.
  void Add(const pb::Operation& operation) { draft_.Add(operation); }
  std::shared_ptr<Snapshot> View() const;

 private:
  std::shared_ptr<Snapshot> base_;
  std::unique_ptr<DraftBase> draft_base_;
  std::vector<pb::Warehouse> first_warehouses_;
  GrowingDraft draft_;
};

// `base`, but with the tables of an earlier version at now(). Temporary ones stay as they are: they have no past.
std::shared_ptr<Snapshot> Rewound(std::shared_ptr<Snapshot> base, Version to);

struct NamedTables {
  std::map<NameKey, std::shared_ptr<const Table>> tables;  // Committed ones. Null for a name that is free.
  std::shared_ptr<Snapshot> pin;                           // Keeps their files.
};

// `base`, but with these under their names at now(). Null changes nothing.
std::shared_ptr<Snapshot> WithTables(std::shared_ptr<Snapshot> base, std::shared_ptr<const NamedTables> named);

}  // namespace varve::catalog
