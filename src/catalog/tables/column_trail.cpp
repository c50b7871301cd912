#include "catalog/tables/column_trail.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "base/text.h"
#include "catalog/tables/column_origins.h"

namespace varve::catalog {

ColumnTrail::ColumnTrail(const TableDefinition& start) : last_(NumberingOf(start)) {
  for (const pb::Column& column : start.columns) {
    places_[OriginOf(start, column.id())] = names_.size();
    ids_[last_].push_back(column.id());
    names_.push_back(Lowercase(column.name()));
  }
}

std::vector<const pb::Column*> ColumnTrail::StepTo(const TableDefinition& next) {
  const bool is_renumbered = std::exchange(last_, NumberingOf(next)) != NumberingOf(next);
  std::vector<ColumnId>& ids = ids_.try_emplace(last_, names_.size()).first->second;
  absl::flat_hash_map<ColumnId, const pb::Column*> by_id;
  for (const pb::Column& column : next.columns) {
    by_id[column.id()] = &column;
    if (!is_renumbered || std::ranges::contains(ids, column.id())) continue;
    const auto same = places_.find(OriginOf(next, column.id()));
    if (same != places_.end() && ids[same->second] == 0) ids[same->second] = column.id();
  }
  for (const pb::Column& column : next.columns) {
    if (!is_renumbered || std::ranges::contains(ids, column.id())) continue;
    const size_t place = std::ranges::find(names_, Lowercase(column.name())) - names_.begin();
    if (place < ids.size() && ids[place] == 0) ids[place] = column.id();
  }
  std::vector<const pb::Column*> found;
  places_.clear();
  for (size_t i = 0; i < ids.size(); ++i) {
    found.push_back(by_id[ids[i]]);
    names_[i] = found[i] ? Lowercase(found[i]->name()) : "";
    if (found[i]) places_[OriginOf(next, ids[i])] = i;
  }
  return found;
}

}  // namespace varve::catalog
