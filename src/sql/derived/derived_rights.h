#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "catalog/derived/derived_files.h"
#include "catalog/names.h"

namespace varve::sql {

// A column of another table that goes into a sorted copy or a summary.
struct LookedUpColumn {
  // A part of a copy keeps its order for good, although the names may have passed to another table or column since.
  struct Frozen {
    auto operator<=>(const Frozen&) const = default;
    // A column that CREATE OR REPLACE has continued is another one, since a later grant does not open the earlier
    // table.
    bool IsIn(const catalog::TableDefinition& table) const;

    catalog::Version at = 0;  // It is 0 if an earlier release built the part, which may have read a view.
    catalog::TableId table = 0;
    catalog::Version epoch = 0;
    catalog::ColumnId column = 0;
  };

  auto operator<=>(const LookedUpColumn&) const = default;

  catalog::NameKey table;
  std::string name;  // In lower case. It is empty if the column is frozen.
  std::optional<Frozen> frozen;
};
using LookedUpColumns = std::set<LookedUpColumn>;

LookedUpColumns ColumnsLookedUpBy(const catalog::pb::DerivedDefinition& definition);

// The one rule of which derived files exist for a user. Upkeep builds them from all rows, and their order and size tell
// of the tables that they look up. So a file serves her, and shows in her plans and in sys.derived, only if she may
// read today all that it looks up, with no row hidden. It is for one thread at a time.
class DerivedRights {
 public:
  // These are an administrator's, and upkeep's own.
  DerivedRights() = default;
  // `seen` is the user's committed snapshot, as SeenBy has returned it.
  explicit DerivedRights(std::shared_ptr<catalog::Snapshot> seen) : seen_(std::move(seen)) {}

  bool are_all() const { return !seen_; }
  bool Allow(const LookedUpColumns& columns) const;
  bool Allow(const catalog::DerivedSet& set) const;

 private:
  bool Allow(const LookedUpColumn& column) const;
  const catalog::TableDefinition* Find(const catalog::NameKey& name, catalog::Version at) const;

  std::shared_ptr<catalog::Snapshot> seen_;
  mutable std::map<catalog::DefinitionId, bool> allowed_;
  mutable std::map<std::pair<catalog::NameKey, catalog::Version>, std::shared_ptr<const catalog::Table>> found_;
};

}  // namespace varve::sql
