#pragma once

#include <map>
#include <set>
#include <span>
#include <string_view>
#include <vector>

#include "catalog/names.h"
#include "catalog/snapshot.h"
#include "catalog/tables/column_origins.h"

// A tied view keeps its tables, views and their columns as PostgreSQL's does: each write that renames or drops one also
// changes the view's `options.sources`. So they say at every version what these are called, whatever the query says.
namespace varve::catalog {

// Starts the stored query of a tied view.
inline constexpr std::string_view kTiedMark = "-- tied to its sources\n";

inline bool IsTied(const TableDefinition& view) {
  return !view.options.sources().empty() && view.view_query.starts_with(kTiedMark);
}

// The sources of a tied view, or those of a table's policies, which are tied alike.
std::vector<pb::TableRef*> TiesOf(TableDefinition& object);
std::vector<const pb::TableRef*> TiesOf(const TableDefinition& object);
// Also those of a view that finds them by name.
std::vector<const pb::TableRef*> AllSourcesOf(const TableDefinition& object);

// A dropped source has no name, so that no other table is taken for it. UNDROP finds it by its ID.
inline bool IsDropped(const pb::TableRef& source) { return source.name().empty(); }

// The sources of the tied views that a write has come across.
class ViewTies {
 public:
  using Key = std::pair<NameKey, TableId>;
  using Sources = std::vector<pb::TableRef*>;

  static pb::TableRef Live(const TableName& name);
  static pb::TableRef Dropped(TableId id);
  static Key KeyFor(const pb::TableRef& source);

  // Its sources are changed in place from now on, so they must stay where they are.
  void Add(TableDefinition& object);
  // These are forgotten until they are given to Point.
  Sources Take(const pb::TableRef& source);
  void Point(const Sources& sources, const pb::TableRef& to);

 private:
  std::map<Key, Sources> sources_;
};

// Finds the tied views of a source.
class TiedViews {
 public:
  // Both pass over what is no tied view.
  void Add(const TableDefinition& object);
  void Remove(const TableDefinition& object);
  std::vector<TableName> Of(const pb::TableRef& source) const;

 private:
  std::set<std::tuple<ViewTies::Key, NameKey, TableId>> views_;
};

// It keeps its columns.
void PointTie(pb::TableRef& source, const pb::TableRef& to);

// For a table whose columns have changed but keep their IDs.
void FollowColumns(pb::TableRef& source, std::span<const pb::Column> before, std::span<const pb::Column> after);
void FollowColumns(pb::TableRef& source, const TableDefinition& before, const TableDefinition& after,
                   const ColumnPairs& pairs);

// Those of the tie's columns, in `source` or lost. An unknown one has table 0.
std::vector<ColumnOrigin> OriginsOf(const pb::TableRef& tie, const TableDefinition& source);
// Of the tie's columns that `source` lacks by name, finds those that it has by origin, and notes the others as lost.
void FindLostColumns(pb::TableRef& tie, const TableDefinition& source, std::span<const ColumnOrigin> origins);

// The tie at this place of TiesOf(object), as an earlier version of the object had it. Null if its policy is younger.
const pb::TableRef* SameTie(const TableDefinition& object, int place, const TableDefinition& earlier);

bool HaveSameSources(const TableDefinition& a, const TableDefinition& b);

}  // namespace varve::catalog
