#pragma once

#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "catalog/access/family_rule.h"
#include "catalog/access/rights.h"
#include "catalog/tables/lineage.h"

namespace varve::catalog {

// Decides what one user may see of any version of any table or view. Thread-safe.
class Visibility {
 public:
  enum class Purpose {
    kRead,
    kReadChanges,  // Which shows each column under the name that it has last.
    kKeepReading,  // An earlier Visibility allowed it, which only the loss of a grant undoes.
  };

  // Judges by the database at `today`, whose grants `rights` must have. The snapshot must outlive it.
  Visibility(Snapshot& snapshot, Version today, Rights rights);

  const Rights& rights() const { return rights_; }
  Visibility Of(const Principal& other) const { return {snapshot_, today_, rights_.Of(other)}; }

  // The columns that are open of `table`, which is as version `at` had it. Empty if it is closed.
  std::set<ColumnId> OpenColumns(const TableDefinition& table, Version at, Purpose purpose);
  // Empty if today's policies leave all its rows open.
  std::optional<pb::RowRule> RuleOf(const TableDefinition& table, Version at);
  bool HidesRowsOf(TableId table);
  // Whether a grant on more than its columns opens some version.
  bool OpensAnyVersion(TableId table);
  // Whether the table is dropped, and no live one has replaced it or brought it back.
  bool IsGone(TableId table);
  // Throws 42501.
  [[noreturn]] void Refuse(const TableDefinition& table, Version at);

 private:
  using Past = FamilyRule::Past;

  const Lineage* LineageOf(TableId table);
  // Gives the columns to which the table's family limits this grant, or nothing if it sets no limit.
  std::optional<std::set<ColumnId>> LimitOn(const pb::Grant& grant, const Past& past, Purpose purpose);
  // Since when grants that still count have covered the table, while it was in that schema; or kNever.
  Version ReadableFrom(const Past& past, const std::string& schema, Purpose purpose);
  std::set<ColumnId> GrantedColumns(const Past& past, Purpose purpose);

  Snapshot& snapshot_;
  const Version today_;
  const Rights rights_;
  std::mutex mutex_;
  Lineages lineages_;
  FamilyRule family_rule_;
};

}  // namespace varve::catalog
