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

ColumnLinks Agreed(const ColumnLinks& a, const ColumnLinks& b) {
  if (a == b) return a;
  const ColumnLinks& other = a ? b : a;
  const auto agreed = std::make_shared<std::map<ColumnOrigin, ColumnOrigin>>();
  for (const auto& [earlier, later] : a ? *a : *b) {
    if (other ? other->contains(earlier) && other->at(earlier) == later : earlier == later)
      agreed->emplace(earlier, later);
  }
  return agreed;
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

Places::Onward Places::Since(Version since, Version newest) const {
  Version until = kNever;
  Onward onward;
  for (const Place& place : all) {
    if (place.left <= since || place.left > until || place.handed_on > newest) continue;
    if (place.from != since && !place.is_taken_at_once()) continue;
    onward.keeps_it = place.is_taken_by_view && (place.left < until || onward.keeps_it);
    until = place.left;
  }
  for (const Place& place : all) {
    if (place.left > since && place.left <= until) onward.places.push_back(&place);
  }
  return onward;
}

}  // namespace varve::catalog
