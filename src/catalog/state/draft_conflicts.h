#pragma once

#include "catalog/state/draft.h"
#include "catalog/tables/lineage.h"

namespace varve::catalog {

// A writer prepares its operations by the definitions that it saw. Each check throws 40001 if another write has since
// changed that part of one.
class DraftConflicts {
 public:
  DraftConflicts(const DraftBase& base, Version writer_saw) : base_(base), writer_saw_(writer_saw) {}

  void RequireSameColumns(const TableChange& change) const;
  void RequireSamePolicies(const TableChange& change) const;
  // The writer has found that no policy or primary key needs what `set` takes away, so one that does is new.
  void RequireUnneeded(const TableChange& change, const pb::Operation::SetColumns& set) const;
  void RequireSameOptions(const TableChange& replaced) const;
  void RequireSameHeir(const Lineage& lineage) const;
  // The users and roles that it names.
  void RequireSameUsers(const pb::Operation& operation) const;

 private:
  const DraftBase& base_;
  const Version writer_saw_;
};

}  // namespace varve::catalog
