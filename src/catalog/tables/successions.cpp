#include "catalog/tables/successions.h"

#include <algorithm>
#include <ranges>

#include "catalog/tables/saved_origins.h"

namespace varve::catalog {
namespace {

using Saved = pb::SavedSuccessions;

ColumnLinks LinksToNamesakes(const Place& vacant, const TableDefinition* taker) {
  const auto links = std::make_shared<std::map<ColumnOrigin, ColumnOrigin>>();
  if (!taker) return links;
  for (const auto& [name, later] : OriginsByName(*taker)) {
    if (vacant.vacant_columns.contains(name)) links->emplace(vacant.vacant_columns.at(name), later);
  }
  return links;
}

std::map<std::string, ColumnOrigin> TracedBack(const std::map<std::string, ColumnOrigin>& columns,
                                               const ColumnLinks& links) {
  if (!links || columns.empty()) return columns;
  std::map<ColumnOrigin, ColumnOrigin> back;
  for (const auto& [earlier, later] : *links) back[later] = earlier;
  std::map<std::string, ColumnOrigin> traced;
  for (const auto& [name, later] : columns) {
    if (back.contains(later)) traced[name] = back.at(later);
  }
  return traced;
}

// Ways that part and meet again would otherwise multiply.
std::vector<Place> WithoutRepeats(const std::vector<Place>& places) {
  std::map<std::tuple<Version, NameKey, Version, TableId, Version, NameKey, bool>, Place> unique;
  for (const Place& place : places) {
    const auto [known, is_new] = unique.try_emplace(
        {place.left, place.name, place.taken, place.taker, place.taker_since, place.vacant_name, place.awaits_admin},
        place);
    if (is_new) continue;
    known->second.links = Agreed(known->second.links, place.links);
    if (known->second.vacant_columns != place.vacant_columns) known->second.vacant_columns.clear();
  }
  return {std::from_range, unique | std::views::values};
}

void SaveName(const NameKey& name, pb::SavedTable::Name& saved) {
  saved.set_schema(name.first);
  saved.set_name(name.second);
}

NameKey LoadName(const pb::SavedTable::Name& saved) { return {saved.schema(), saved.name()}; }

void SavePlace(const Place& place, Saved::Place& saved) {
  SaveName(place.name, *saved.mutable_name());
  saved.set_from(place.from);
  saved.set_left(place.left);
  saved.set_taken(place.taken);
  saved.set_handed_on(place.handed_on);
  saved.set_is_taken_by_view(place.is_taken_by_view);
  saved.set_taker(place.taker);
  saved.set_taker_since(place.taker_since);
  SaveName(place.vacant_name, *saved.mutable_vacant_name());
  saved.set_awaits_admin(place.awaits_admin);
  for (const auto& [name, origin] : place.vacant_columns) {
    saved.add_vacant_column_names(name);
    SaveOrigin(origin, *saved.add_vacant_columns());
  }
  saved.set_has_links(place.links != nullptr);
  if (!place.links) return;
  for (const auto& [earlier, later] : *place.links) {
    SaveOrigin(earlier, *saved.add_earlier_columns());
    SaveOrigin(later, *saved.add_later_columns());
  }
}

Place LoadPlace(const Saved::Place& saved) {
  Place place{.name = LoadName(saved.name()),
              .from = saved.from(),
              .left = saved.left(),
              .taken = saved.taken(),
              .handed_on = saved.handed_on(),
              .is_taken_by_view = saved.is_taken_by_view(),
              .taker = saved.taker(),
              .taker_since = saved.taker_since(),
              .vacant_name = LoadName(saved.vacant_name()),
              .awaits_admin = saved.awaits_admin()};
  for (const auto& [name, origin] : std::views::zip(saved.vacant_column_names(), saved.vacant_columns()))
    place.vacant_columns[name] = LoadOrigin(origin);
  if (!saved.has_links()) return place;
  const auto links = std::make_shared<std::map<ColumnOrigin, ColumnOrigin>>();
  for (const auto& [earlier, later] : std::views::zip(saved.earlier_columns(), saved.later_columns()))
    links->emplace(LoadOrigin(earlier), LoadOrigin(later));
  place.links = links;
  return place;
}

}  // namespace

Successions::Successions(const Saved& saved) {
  for (const Saved::Table& table : saved.tables())
    Set(table.id(), {std::from_range, table.places() | std::views::transform(LoadPlace)});
  for (const Saved::Dropped& table : saved.dropped()) {
    if (table.has_name()) {
      Drop(table.id(), LoadName(table.name()));
    } else {
      name_reused_[table.id()] = table.name_reused();
    }
  }
}

void Successions::Save(Saved& saved) const {
  for (const auto& [id, places] : places_) {
    Saved::Table& table = *saved.add_tables();
    table.set_id(id);
    for (const Place& place : places->all) SavePlace(place, *table.add_places());
  }
  for (const auto& [name, ids] : dropped_) {
    for (const TableId id : ids) {
      Saved::Dropped& table = *saved.add_dropped();
      table.set_id(id);
      SaveName(name, *table.mutable_name());
    }
  }
  for (const auto& [id, version] : name_reused_) {
    Saved::Dropped& table = *saved.add_dropped();
    table.set_id(id);
    table.set_name_reused(version);
  }
}

std::shared_ptr<const Places> Successions::PlacesOf(TableId table) const {
  const auto found = places_.find(table);
  return found == places_.end() ? std::make_shared<const Places>() : found->second;
}

Version Successions::NameReused(TableId table) const {
  return name_reused_.contains(table) ? name_reused_.at(table) : kNever;
}

void Successions::Set(TableId table, std::vector<Place> places) {
  const auto before = PlacesOf(table);
  for (const Place& old : before->all) {
    const auto owners = vacant_.find(old.vacant_name);
    if (owners != vacant_.end() && owners->second.erase(table) > 0 && owners->second.empty()) vacant_.erase(owners);
  }
  for (const Place& place : places) {
    if (place.taker == 0) vacant_[place.vacant_name].insert(table);
  }
  places_.erase(table);
  if (!places.empty()) places_[table] = std::make_shared<const Places>(std::move(places));
}

void Successions::Add(TableId table, Place place) {
  std::vector<Place> places = PlacesOf(table)->all;
  places.push_back(std::move(place));
  Set(table, std::move(places));
}

void Successions::Leave(TableId table, const NameKey& name, Version from, Version left,
                        std::map<std::string, ColumnOrigin> columns) {
  Add(table, {.name = name, .from = from, .left = left, .vacant_name = name, .vacant_columns = std::move(columns)});
}

void Successions::Drop(TableId table, const NameKey& last_name) { dropped_[last_name].insert(table); }

void Successions::PassToHeir(TableId table, TableId heir, Version version) {
  Add(table, {.left = version, .taken = version, .handed_on = version, .taker = heir, .taker_since = version});
}

void Successions::Reuse(const NameKey& name, Version version) {
  if (const auto dropped = dropped_.extract(name)) {
    for (const TableId table : dropped.mapped()) name_reused_[table] = version;
  }
}

void Successions::Arrive(const Arrival& arrival) {
  if (arrival.is_created) Reuse(arrival.name, arrival.version);
  if (const auto owners = vacant_.extract(arrival.name)) {
    owners.mapped().erase(arrival.table);
    for (const TableId owner : owners.mapped()) Fill(owner, arrival);
  }
}

// The names that it has had meanwhile were only in passing.
void Successions::Regain(TableId table, const NameKey& name) {
  std::vector<Place> places = PlacesOf(table)->all;
  const auto own = std::ranges::find(places, name, &Place::name);
  const Version left = own == places.end() ? kNever : own->left;
  const auto is_over = [&](const Place& place) {
    return place.name == name || place.vacant_name == name || (place.from >= left && place.taker == 0);
  };
  if (std::erase_if(places, is_over) == 0) return;
  for (Place& place : places) {
    if (place.from >= left) place.handed_on = kNever;
  }
  Set(table, std::move(places));
}

void Successions::Fill(TableId owner, const Arrival& arrival) {
  const auto before = PlacesOf(owner);
  std::vector<Place> places;
  for (const Place& place : before->all) {
    if (place.vacant_name != arrival.name) {
      places.push_back(place);
      continue;
    }
    const bool is_at_once = place.left == arrival.version;
    const bool is_by_admin = is_at_once || arrival.writer_administers(owner);
    // Or a reader who has had the free name for a moment would keep the true successor from counting.
    if (!is_by_admin) places.emplace_back(place).awaits_admin = true;
    if (place.awaits_admin && !is_by_admin) continue;
    if (owner == arrival.replaces || (arrival.is_new && !is_at_once)) continue;
    places.push_back({.name = place.name,
                      .from = place.from,
                      .left = place.left,
                      .taken = std::min(place.taken, arrival.version),
                      .handed_on = std::min(place.handed_on, is_by_admin ? arrival.version : kNever),
                      .is_taken_by_view = place.taken != kNever
                                              ? place.is_taken_by_view
                                              : arrival.is_view(arrival.table) && !arrival.is_view(owner),
                      .taker = arrival.table,
                      .taker_since = arrival.version,
                      .links = LinksToNamesakes(place, arrival.definition)});
  }
  Set(owner, std::move(places));
}

bool Successions::HasMovedOn(const Place& place) const {
  return !PlacesOf(place.taker)->Since(place.taker_since, kStaged).keeps_it;
}

std::vector<Place> Successions::PastTaker(const Place& place) const {
  const auto of_taker = PlacesOf(place.taker);
  std::vector<Place> further;
  for (const Places::Onward onward = of_taker->Since(place.taker_since, kStaged); const Place* next : onward.places) {
    Place& joined = further.emplace_back(place);
    joined.taker = next->taker;
    joined.taker_since = next->taker_since;
    joined.links = next->taker == 0 ? nullptr : Chained(place.links, next->links);
    joined.vacant_name = next->vacant_name;
    joined.vacant_columns = TracedBack(next->vacant_columns, place.links);
    joined.awaits_admin = next->awaits_admin;
  }
  return further;
}

void Successions::ForgetName(const NameKey& name) {
  const auto owners = vacant_.extract(name);
  if (!owners) return;
  for (const TableId owner : owners.mapped()) {
    std::vector<Place> places = PlacesOf(owner)->all;
    std::erase_if(places, [&](const Place& place) { return place.vacant_name == name; });
    Set(owner, std::move(places));
  }
}

std::set<TableId> Successions::Collect(const std::function<bool(TableId)>& is_kept) {
  const auto is_collected = [&](const Place& place) { return place.taker != 0 && !is_kept(place.taker); };
  const auto is_detour = [&](const Place& place) { return is_collected(place) && HasMovedOn(place); };
  std::set<TableId> last_takers;
  std::vector<TableId> unvisited(std::from_range, places_ | std::views::keys | std::views::filter(std::cref(is_kept)));
  while (!unvisited.empty()) {
    const TableId table = unvisited.back();
    unvisited.pop_back();
    auto places = PlacesOf(table);
    for (; std::ranges::any_of(places->all, is_detour); places = PlacesOf(table)) {
      std::vector<Place> shorter;
      for (const Place& place : places->all)
        shorter.append_range(is_detour(place) ? PastTaker(place) : std::vector{place});
      Set(table, WithoutRepeats(shorter));
    }
    for (const Place& place : places->all) {
      if (is_collected(place) && last_takers.insert(place.taker).second) unvisited.push_back(place.taker);
    }
  }
  const auto is_unneeded = [&](TableId table) { return !is_kept(table) && !last_takers.contains(table); };
  for (const TableId table :
       places_ | std::views::keys | std::views::filter(is_unneeded) | std::ranges::to<std::vector>())
    Set(table, {});
  for (std::set<TableId>& tables : dropped_ | std::views::values) std::erase_if(tables, is_unneeded);
  std::erase_if(dropped_, [](const auto& entry) { return entry.second.empty(); });
  std::erase_if(name_reused_, [&](const auto& entry) { return is_unneeded(entry.first); });
  return last_takers;
}

}  // namespace varve::catalog
