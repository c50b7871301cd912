#include "catalog/tables/places.h"

#include <algorithm>

namespace varve::catalog {

ColumnLinks Chained(const ColumnLinks& first, const ColumnLinks& second) {
  if (!first || !second) return first ? first : second;
  const auto chained = std::make_shared<std::map<ColumnOrigin, ColumnOrigin>>();
  for (const auto& [earlier, between] : *first) {
    if (const auto later = second->find(between); later != second->end()) chained->emplace(earlier, later->second);
  }
  return chained;
}

ColumnPairs ContinuedColumns(const TableDefinition& later, const TableDefinition& earlier, const ColumnLinks& links) {
  if (!links) return SameColumns(later, earlier);
  const auto columns = ColumnsByOrigin(later);
  ColumnPairs pairs;
  for (const pb::Column& column : earlier.columns) {
    const auto link = links->find(OriginOf(earlier, column.id()));
    if (link != links->end() && columns.contains(link->second)) pairs[columns.at(link->second)->id()] = column.id();
  }
  return pairs;
}

const Place* Places::From(Version from) const {
  const auto found = std::ranges::lower_bound(all, from, {}, &Place::from);
  return found != all.end() && found->from == from ? &*found : nullptr;
}

}  // namespace varve::catalog
