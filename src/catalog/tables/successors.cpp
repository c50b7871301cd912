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

// A rebuild moves a table aside to a name that other rebuilds may use too, and drops it there.
bool IsSpare(const Place& place, const Fate& table, Version newest) {
  return place.left == table.dropped && std::ranges::any_of(table.places->all, [&](const Place& before) {
           return before.left == place.from && before.handed_on <= newest;
         });
}

}  // namespace

Successors::Found Successors::Of(const Fate& table, Version at) {
  Found found;
  for (const Place& place : table.places->all) {
    if (IsTaken(place) && !(at < place.from && IsSpare(place, table, newest_)))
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
