#pragma once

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

}  // namespace varve::catalog
