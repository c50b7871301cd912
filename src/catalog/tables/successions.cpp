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

void LeadPast(Place& place, const Place& next) {
  place.taker = next.taker;
  place.taker_since = next.taker_since;
  if (next.links) place.is_taker_new = next.is_taker_new;  // An heir has the name as its predecessor came by it.
  place.links = Chained(place.links, next.links);
}

bool WasDroppedProtected(const Lineage& table) {
  const auto& remains = table.last.fate.remains;
  return remains && remains->definition->options.row_security().is_enabled();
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
  saved.set_is_handed_on(place.is_handed_on);
  saved.set_taker(place.taker);
  saved.set_taker_since(place.taker_since);
  saved.set_is_taker_new(place.is_taker_new);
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
              .is_handed_on = saved.is_handed_on(),
              .taker = saved.taker(),
              .taker_since = saved.taker_since(),
              .is_taker_new = saved.is_taker_new()};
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
    if (old.taker == 0) vacant_.erase(old.name);
  }
  for (const Place& place : places) {
    if (place.taker == 0) vacant_[place.name] = table;
  }
  places_.erase(table);
  if (!places.empty()) places_[table] = std::make_shared<const Places>(std::move(places));
}

void Successions::Leave(TableId table, const NameKey& name, Version from, Version left,
                        std::map<std::string, ColumnOrigin> columns) {
  std::vector<Place> places = PlacesOf(table)->all;
  places.push_back({.name = name, .from = from, .left = left, .vacant_columns = std::move(columns)});
  Set(table, std::move(places));
}

void Successions::Drop(TableId table, const NameKey& last_name) { dropped_[last_name].insert(table); }

void Successions::Reuse(const NameKey& name, Version version) {
  if (const auto dropped = dropped_.extract(name)) {
    for (const TableId table : dropped.mapped()) name_reused_[table] = version;
  }
}

void Successions::Arrive(const Arrival& arrival) {
  if (arrival.is_created) Reuse(arrival.name, arrival.version);
  if (!vacant_.contains(arrival.name)) return;
  const TableId last = vacant_.at(arrival.name);
  std::vector<Place> places = PlacesOf(last)->all;
  Place& place = std::ranges::find_last(places, arrival.name, &Place::name).front();
  const bool is_at_once = place.left == arrival.version;
  place.taken = place.taker_since = arrival.version;
  place.is_handed_on = is_at_once || arrival.writer_administers(last);
  place.taker = arrival.table;
  place.is_taker_new = arrival.is_new && !is_at_once;
  if (last != arrival.table && !arrival.continues(last)) place.links = LinksToNamesakes(place, arrival.definition);
  place.vacant_columns.clear();
  Set(last, std::move(places));
}

void Successions::ForgetName(const NameKey& name) {
  if (!vacant_.contains(name)) return;
  const TableId last = vacant_.at(name);
  std::vector<Place> places = PlacesOf(last)->all;
  std::erase_if(places, [&](const Place& place) { return place.name == name && place.taker == 0; });
  Set(last, std::move(places));
}

// Whether the taker of `entered` has ceased to count, and only repeats what the holders before and after it did. Any
// other may tie names together, even one that is free now, and collection must take no policy from a kept version.
bool Successions::IsSuperseded(TableId before, const Place& entered, const Place& left, Lineages& lineages) const {
  const Lineage* first = lineages.Of(before);
  const Lineage* own = lineages.Of(entered.taker);
  const Lineage* next = lineages.Of(left.taker);
  if (!first || !own || !next) return false;
  if (own->last.id == next->last.id) return PlacesOf(entered.taker)->all.size() == 1;
  if (first->last.fate.dropped == kNever || own->last.fate.dropped == kNever) return false;
  const auto had_same_names = [&](TableId a, TableId b) {
    return std::ranges::equal(PlacesOf(a)->all, PlacesOf(b)->all, {}, &Place::name, &Place::name);
  };
  const bool came_alike = entered.is_taker_new == left.is_taker_new &&
                          (own->created == entered.taker_since) == (next->created == left.taker_since);
  if (!came_alike || !had_same_names(before, entered.taker) || !had_same_names(entered.taker, left.taker) ||
      !had_same_names(own->last.id, next->last.id))
    return false;
  // Open tables that several users make under one scratch name must not pile up.
  return WasDroppedProtected(*own) ? left.is_handed_on && WasDroppedProtected(*next)
                                   : left.is_handed_on || entered.is_taker_new;
}

std::set<TableId> Successions::Collect(const std::function<Version(TableId)>& oldest_kept, Lineages lineages) {
  const auto is_kept = [&](TableId table) { return oldest_kept(table) != kNever; };
  Version oldest_read = kNever;  // Of the versions that are kept under a name which their table has left.
  for (const auto& [table, places] : places_) {
    const auto read = std::ranges::upper_bound(places->all, oldest_kept(table), {}, &Place::left);
    if (read != places->all.end()) oldest_read = std::min(oldest_read, std::max(read->from, oldest_kept(table)));
  }
  // Tables that exchange their names again and again would otherwise gather places.
  const auto is_repeated = [&](TableId table, const Place& place) {
    return place.left <= oldest_read &&
           std::ranges::find_last(PlacesOf(table)->all, place.name, &Place::name).front().from > place.from;
  };
  const auto next_of = [&](const Place& place) { return PlacesOf(place.taker)->From(place.taker_since); };
  std::set<TableId> needed;
  std::vector<TableId> unvisited(std::from_range, places_ | std::views::keys | std::views::filter(is_kept));
  const auto need = [&](TableId table) {
    if (table != 0 && !is_kept(table) && needed.insert(table).second) unvisited.push_back(table);
  };
  while (!unvisited.empty()) {
    const TableId table = unvisited.back();
    unvisited.pop_back();
    const auto is_detour = [&](const Place& place) {
      const Place* next = next_of(place);
      return next && next->taker != 0 &&
             (is_repeated(place.taker, *next) ||
              (!is_kept(place.taker) && IsSuperseded(table, place, *next, lineages)));
    };
    if (std::ranges::any_of(PlacesOf(table)->all, is_detour)) {
      std::vector<Place> shorter = PlacesOf(table)->all;
      for (Place& place : shorter) {
        while (is_detour(place)) LeadPast(place, *next_of(place));
      }
      Set(table, std::move(shorter));
    }
    std::ranges::for_each(PlacesOf(table)->all, need, &Place::taker);
    if (const Lineage* lineage = lineages.Of(table)) need(lineage->last.id);
  }
  const auto is_unneeded = [&](TableId table) { return !is_kept(table) && !needed.contains(table); };
  for (const auto& [table, places] : auto(places_)) {
    const auto stays = [&](const Place& place) { return !is_unneeded(table) && !is_repeated(table, place); };
    if (!std::ranges::all_of(places->all, stays))
      Set(table, {std::from_range, places->all | std::views::filter(stays)});
  }
  for (std::set<TableId>& tables : dropped_ | std::views::values) std::erase_if(tables, is_unneeded);
  std::erase_if(dropped_, [](const auto& entry) { return entry.second.empty(); });
  std::erase_if(name_reused_, [&](const auto& entry) { return is_unneeded(entry.first); });
  return needed;
}

}  // namespace varve::catalog
