#pragma once

#include <map>
#include <memory>
#include <optional>
#include <queue>
#include <set>
#include <string>
#include <vector>

#include "catalog/access/rights.h"
#include "catalog/tables/family.h"
#include "catalog/tables/lineage.h"

namespace varve::catalog {

// What the other members of a table's family ask of one user who reads its past, as "Rebuilt tables" in
// docs/security.md states it. They ask nothing for a version whose table still has that name. Otherwise:
//
// 1. No member that existed after the version may bind her by other conditions than the table's own.
// 2. If the table is dropped, she must be able to read the last holder of each of the family's names.
//
// It can only close a version, so the caller checks the table's own rights, and exempts its ADMIN. Each family is gone
// through once. It is for one thread at a time.
class FamilyRule {
 public:
  // The version that is read.
  struct Past {
    const TableDefinition& table;
    Version at;
    const Lineage& lineage;
  };

  // It judges as of the version `today`, like `lineages`. The references must outlive it.
  FamilyRule(Snapshot& snapshot, Version today, const Rights& rights, Lineages& lineages)
      : snapshot_(snapshot), today_(today), rights_(rights), lineages_(lineages) {}

  // By point 1, this gives the refusal's text, or nothing. `own` is the rule of the table's own policies.
  std::optional<std::string> RefusalByPolicies(const Past& past, const std::optional<pb::RowRule>& own);
  // By point 2, this gives the columns that a grant may open which was given in the version `granted`. It gives nothing
  // if she may read all the last holders whole.
  std::optional<std::set<ColumnId>> ReadableColumns(const Past& past, Version granted);
  // The text of a refusal by point 2.
  static std::string RefusalByGrants(const Past& past);

 private:
  // A member with row security, which binds the user.
  struct Binder {
    TableId table = 0;
    Version dropped = kNever;
    std::shared_ptr<const TableDefinition> definition;  // It is null if the policies are no longer known.
    pb::RowSecurity security;
  };
  // A last holder of which she may read only some columns, or none.
  struct Holder {
    NameKey name;
    TableId table = 0;
    Version dropped = kNever;
    std::set<std::string> readable;   // The names of those columns, in lower case.
    std::map<TableId, Version> left;  // When each lineage, known by its last table, last left the name.
  };
  // What one family asks. The binders and the holders begin with those that lasted longest.
  struct Demands {
    std::priority_queue<std::pair<Version, TableId>> unexamined;  // A recent version needs only the first few.
    std::vector<Binder> binders;
    std::vector<Holder> holders;
    std::set<TableId> stand_ins;
    FamilyMarks marks;
  };

  // It gives null if the family has no say in that version.
  Demands* DemandsOn(const Past& past);
  // Makes sure that the binders stand for all the members that existed after that version.
  void FindBinders(Demands& demands, Version at);
  std::optional<Binder> AsBinder(TableId table, Version dropped, bool is_stand_in);
  std::vector<Holder> UnreadableHoldersIn(const Family& family);
  bool BindAlike(const Binder& a, const Binder& b) const;

  Snapshot& snapshot_;
  const Version today_;
  const Rights& rights_;
  Lineages& lineages_;
  std::map<TableId, std::shared_ptr<Demands>> demands_;
};

}  // namespace varve::catalog
