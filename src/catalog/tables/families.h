#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "catalog/checkpoint.pb.h"
#include "catalog/tables/family.h"
#include "catalog/tables/table_history.h"

namespace varve::catalog {

// Tables and views that have ever shared a name are one family, together with all their names and heirs. After
//
//   CREATE TABLE new AS ...; COMMIT;  ALTER TABLE sales RENAME TO old; ALTER TABLE new RENAME TO sales; COMMIT;
//
// both tables are in one family with the names `new`, `sales` and `old`. Any of them may hold a copy of another's
// rows, and nothing tells which name is the published one. A name counts only if a commit left a table under it.
//
// Families merge and never split. One outlasts its tables for as long as it remembers a name. From the first lease of
// rules 7 on, all replicas agree on the family of each name and of each table that has a kept version, so a commit's
// outcome may rest on those. It must not rest on the marks, or on which expired tables are still members.
class Families {
 public:
  using Histories = std::map<TableId, TableHistory>;

  // Whoever keeps something for each family must move it from the first to the second.
  struct Merge {
    FamilyId absorbed = 0;
    FamilyId into = 0;
  };
  struct Name {
    TableId last_holder = 0;  // Once that has expired, this is its heir, if it has one.
    Version taken = 0;        // When the last holder got it.
    Version left = 0;         // When a table last left it.
  };
  struct Record {
    std::set<TableId> members;
    std::map<NameKey, Name> names;
    std::set<TableId> stand_ins;  // As in Family.
    FamilyMarks marks;
  };

  Families() = default;
  explicit Families(const pb::SavedFamilies& saved);
  void Save(pb::SavedFamilies& saved) const;

  // These give 0 for what is unknown or forgotten.
  FamilyId Of(TableId table) const;
  FamilyId Of(const NameKey& name) const;
  // Null once the family has been absorbed, or has neither a table nor a name left.
  const Record* Find(FamilyId family) const;

  // The table gets the name. `predecessor` is the one that it has replaced or brought back, or 0. Returns the merges in
  // their order.
  std::vector<Merge> Join(TableId table, const NameKey& name, Version version, TableId predecessor);
  void Leave(const NameKey& name, Version version);
  // The table must be a member.
  FamilyMarks& MarksOf(TableId table);

  // Lets go of the members that have no kept version, except those in `needed` and the newest few that still have a say
  // in a kept version. It returns those few, whose last definitions must stay. Any other leaves a mark, unless one
  // of those few has equal policies and so stands in for it.
  std::set<TableId> Collect(const Histories& tables, const std::set<TableId>& needed);
  // Forgets the names that are no longer `known`. One stays while a member may have rows from it, up to a limit beyond
  // which forgetting it closes the family's past.
  void ForgetNames(const std::function<bool(const NameKey&)>& known, const Histories& tables, Version now);

 private:
  FamilyId Unite(FamilyId a, FamilyId b, std::vector<Merge>& merges);
  void ForgetName(const NameKey& name);

  std::map<FamilyId, Record> records_;
  std::map<TableId, FamilyId> of_tables_;
  std::map<NameKey, FamilyId> of_names_;
};

// Marks the names of the columns that both definitions have, but call differently.
void NoteColumnRenames(FamilyMarks& marks, const TableDefinition& before, const TableDefinition& after,
                       Version version);

}  // namespace varve::catalog
