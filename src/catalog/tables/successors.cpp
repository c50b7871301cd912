#include "catalog/tables/successors.h"

#include <algorithm>
#include <vector>

namespace varve::catalog {
namespace {

void AddThrough(const Place& place, const Successors::Found& further, Successors::Found& found) {
  for (const auto& [table, links] : further) {
    const ColumnLinks chained = Chained(place.links, links);
    const auto [known, is_new] = found.try_emplace(table, chained);
    if (!is_new) known->second = Agreed(known->second, chained);
  }
}

// The first that was handed on, of the places that the table had in version `at` or later. May be null.
const Place* MainPlace(const Places& places, Version at, Version newest) {
  const Place* first = nullptr;
  for (const Place& place : places.all) {
    if (place.left > at && place.handed_on <= newest && (!first || place.left < first->left)) first = &place;
  }
  return first;
}

// A table is staged and moved aside under names that other rebuilds may use too.
bool IsPassing(const Place& place, const Place& main, const Fate& table, Version at) {
  const bool leads_to_heir = place.name == NameKey();
  const bool is_rebuild = place.is_taken_at_once() && place.left != table.dropped;
  return (place.left <= at || place.left > main.left) && place.taken > main.handed_on && !leads_to_heir && !is_rebuild;
}

}  // namespace

Successors::Found Successors::Of(const Fate& table, Version at) {
  Found found;
  const Place* main = MainPlace(*table.places, at, newest_);
  // Whatever takes the name of a table that has been dropped may itself be passing.
  if (main && main->left == table.dropped && !main->is_taken_at_once()) main = nullptr;
  for (const Place& place : table.places->all) {
    if (IsTaken(place) && !(main && IsPassing(place, *main, table, at)))
      AddThrough(place, From({place.taker, place.taker_since}), found);
  }
  return found;
}

// Each step goes to a later version, so there is no cycle. A chain may be too long for recursion.
const Successors::Found& Successors::From(const Taker& first) {
  for (std::vector<Taker> path{first}; !known_.contains(first);) {
    const auto [table, since] = path.back();
    const std::optional<Fate> fate = snapshot_.FateOf(table, newest_);
    Places::Onward onward = fate ? fate->places->Since(since, newest_) : Places::Onward();
    std::erase_if(onward.places, [&](const Place* place) { return !IsTaken(*place); });
    const auto unknown = std::ranges::find_if(
        onward.places, [&](const Place* place) { return !known_.contains({place->taker, place->taker_since}); });
    if (unknown != onward.places.end()) {
      path.emplace_back((*unknown)->taker, (*unknown)->taker_since);
      continue;
    }
    Found& found = known_[path.back()];
    if (onward.keeps_it) found[table] = nullptr;
    for (const Place* place : onward.places) AddThrough(*place, known_.at({place->taker, place->taker_since}), found);
    path.pop_back();
  }
  return known_.at(first);
}

}  // namespace varve::catalog
