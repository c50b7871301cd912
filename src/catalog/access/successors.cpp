#include "catalog/access/successors.h"

#include <algorithm>
#include <deque>
#include <ranges>

#include "catalog/access/policies.h"

namespace varve::catalog {
namespace {

bool WasSwapped(const Place& place) { return place.is_handed_on && !place.is_taker_new; }

// Whether the name was only reused, once another table had been swapped in under the one that is read.
bool IsSpare(const Place& place, const Place& read, Version dropped) {
  const bool was_rebuilt = WasSwapped(read) && (read.left != dropped || read.taken == read.left);
  return was_rebuilt && place.taken > read.taken && (place.taken != place.left || place.left == dropped);
}

}  // namespace

Successors::Found Successors::Of(TableId table, Version at) {
  const Holder& own = HolderOf(table);
  if (!own.lineage) return {{table, {}}};
  const auto read = std::ranges::upper_bound(own.places->all, std::min(at, own.lineage->dropped - 1), {}, &Place::left);
  if (read == own.places->all.end() || read->left > newest_ || (own.last == table && own.Has(read->name))) return {};

  Found found;
  const auto add = [&](const Counting& later, const ColumnLinks& so_far, Version grants_before) {
    const Holder& other = *later.holder;
    if (!own.is_dropped) grants_before = 0;  // A grant follows its table through renames.
    if (other.last == own.last || (grants_before == 0 && !other.is_protected)) return;
    // Of two ways to one table, the shorter links the columns.
    if (!found.contains(other.last)) found[other.last] = {other.lineage, Chained(so_far, later.links), 0};
    found.at(other.last).grants_before = std::max(found.at(other.last).grants_before, grants_before);
  };
  const Line line = LineOf(own, read->name, TakenPlace(table, read->from), false);
  for (const Counting& later : line.counting | std::views::values) {
    if (!own.Has(read->name)) add(later, nullptr, kNever);
  }
  for (const Place* place : own.taken) {
    if (!own.is_dropped || IsSpare(*place, *read, own.lineage->dropped)) continue;
    Version grants_before = kNever;
    if (line.is_in_use && place->left <= read->from) {
      // The next staged table needs no grant if today's came the same way, or hers is from after it was published.
      const auto followed = [&](const Counting& later) {
        return later.holder->Has(read->name) && later.holder->LeftAfter(*place);
      };
      const bool is_staging = HolderOf(place->taker).created == place->taker_since &&
                              std::ranges::any_of(line.counting | std::views::values, followed);
      grants_before = is_staging ? 0 : place->left;
    }
    for (const Counting& later : SwappedIn(*place) | std::views::values) add(later, place->links, grants_before);
  }

  std::deque<OtherName> names;
  for (const auto& [key, other] : line.other_names) {
    const bool is_discarded = key.second;
    const Place& place = *other.place;
    if (!line.is_table_in_use()) {
      names.push_back(other);
    } else if (WasPublishedAs(place, own, *read)) {
      names.push_back(SinceLastVacancy(other));
    } else if (!is_discarded && UseAfter(place).is_protected) {
      for (const Counting& later : LineOfTaker(place).counting | std::views::values) {
        if (later.holder->Has(place.name)) add(later, Chained(other.links, place.links), 0);
      }
    }
  }
  for (std::map<NameKey, Version> followed_from; !names.empty(); names.pop_front()) {
    const Place* place = names.front().place;
    if (followed_from.contains(place->name) && followed_from.at(place->name) <= place->left) continue;
    followed_from[place->name] = place->left;
    const ColumnLinks links = Chained(names.front().links, place->links);
    const Line& other = LineOfTaker(*place);
    for (const Counting& later : other.counting | std::views::values)
      add(later, links, line.is_in_use || later.is_new ? 0 : kNever);
    if (other.is_table_in_use()) continue;
    for (const OtherName& further : other.other_names | std::views::values)
      names.push_back({further.place, Chained(links, further.links)});
  }
  return found;
}

// Each step goes to a later version, as in LineOfTaker.
const std::map<TableId, Successors::Counting>& Successors::SwappedIn(const Place& first) {
  for (std::vector<const Place*> path{&first}; !swapped_in_.contains(&first);) {
    const Place& place = *path.back();
    const Holder& taker = HolderOf(place.taker);
    const Place* next = TakenPlace(place.taker, place.taker_since);
    const bool is_new = place.is_taker_new && place.is_handed_on;
    const bool is_relieved =
        next && next->taker != place.taker && WasSwapped(*next) && !taker.WentBack(place.taker_since);
    const auto leads_on = [&](const Place* other) {
      return !is_new && (is_relieved ? other == next : other->left > place.taker_since);
    };
    auto onward = taker.taken | std::views::filter(leads_on);
    const auto unknown = std::ranges::find_if(onward, [&](const Place* other) { return !swapped_in_.contains(other); });
    if (unknown != onward.end()) {
      path.push_back(*unknown);
      continue;
    }
    std::map<TableId, Counting>& found = swapped_in_[&place];
    if (!is_new && (!is_relieved || (!taker.is_view && HolderOf(next->taker).is_view)))
      found[taker.last] = {.holder = &taker};
    for (const Place* other : onward) {
      for (const auto& [id, later] : swapped_in_.at(other))
        found.try_emplace(id, later.holder, Chained(other->links, later.links));
    }
    path.pop_back();
  }
  return swapped_in_.at(&first);
}

bool Successors::Holder::WentBack(Version since) const {
  const auto later = std::ranges::lower_bound(places->all, since, {}, &Place::from);
  return std::any_of(places->all.begin(), later, [&](const Place& earlier) {
    return Has(earlier.name) || std::ranges::contains(later, places->all.end(), earlier.name, &Place::name);
  });
}

Version Successors::Holder::LastGot(const NameKey& name) const {
  if (Has(name)) return kStaged;
  const auto place = std::ranges::find_last(lineage->last.fate.places->all, name, &Place::name);
  return place.empty() ? 0 : place.front().from;
}

bool Successors::Holder::LeftAfter(const Place& place) const {
  return std::ranges::any_of(places->all,
                             [&](const Place& own) { return own.name == place.name && own.left > place.left; });
}

const Successors::Holder& Successors::HolderOf(TableId table) {
  if (holders_.contains(table)) return holders_.at(table);
  Holder& holder = holders_[table] = {.last = table};
  const std::optional<Fate> fate = snapshot_.FateOf(table, newest_);
  holder.lineage = fate ? lineages_.Of(table) : nullptr;
  if (!fate || !holder.lineage) return holder;
  const Lineage::Member& last = holder.lineage->last;
  const auto definition = LastDefinition(snapshot_, newest_, last);
  holder.last = last.id;
  holder.created = fate->created;
  holder.is_dropped = last.fate.dropped != kNever;
  holder.is_protected = !definition || definition->options.row_security().is_enabled();
  holder.is_view = definition && definition->kind == pb::VIEW;
  holder.places = fate->places;
  const auto add = [&](const Places& places) {
    for (const Place& place : places.all) {
      if (place.taken <= newest_) holder.taken.push_back(&place);
    }
  };
  add(*fate->places);
  if (last.id != table) add(*last.fate.places);
  return holder;
}

const Place* Successors::TakenPlace(TableId table, Version from) {
  const Place* place = HolderOf(table).places->From(from);
  return place && place->taken <= newest_ ? place : nullptr;
}

Successors::LaterUse Successors::UseAfter(const Place& first) {
  const auto next = [&](const Place* place) { return TakenPlace(place->taker, place->taker_since); };
  std::vector<const Place*> unknown;
  for (const Place* place = &first; place && !later_uses_.contains(place); place = next(place))
    unknown.push_back(place);
  for (const Place* place : unknown | std::views::reverse) {
    const Holder& taker = HolderOf(place->taker);
    LaterUse use = next(place) ? later_uses_.at(next(place)) : LaterUse{taker.is_protected && taker.Has(place->name)};
    use.has_creation |= taker.created == place->taker_since && place->links;
    later_uses_[place] = use;
  }
  return later_uses_.at(&first);
}

bool Successors::WasPublishedAs(const Place& place, const Holder& own, const Place& read) {
  if (place.from < read.left || !std::ranges::contains(own.taken, &place) || !UseAfter(place).has_creation)
    return false;
  if (read.taken > newest_) return true;
  const auto& of_later = LineOfTaker(read).other_names;
  const auto same = of_later.find({place.name, false});
  return same == of_later.end() || same->second.place->left > place.from;
}

Successors::OtherName Successors::SinceLastVacancy(OtherName name) {
  for (OtherName step = name;;) {
    const Place& place = *step.place;
    const Holder& taker = HolderOf(place.taker);
    const Place* next = TakenPlace(place.taker, place.taker_since);
    if (!next || !taker.is_dropped || taker.created == place.taker_since ||
        taker.lineage->last.fate.dropped != next->left)
      return name;
    step = {next, Chained(step.links, place.links)};
    if (next->taken != next->left) name = step;
  }
}

Successors::Line Successors::LineOf(const Holder& holder, const NameKey& name, const Place* place, bool is_new) {
  Line line = place ? LineOfTaker(*place) : Line{.is_in_use = holder.Has(name), .ends_in_view = holder.is_view};
  const bool is_handed_on = place && place->is_handed_on;
  if (place) {
    for (Counting& later : line.counting | std::views::values) later.links = Chained(place->links, later.links);
    for (OtherName& other : line.other_names | std::views::values) other.links = Chained(place->links, other.links);
    line.is_in_use &= is_handed_on;
    const Version regained = holder.LastGot(name);
    std::erase_if(line.counting, [&](const auto& entry) {
      return entry.second.holder->is_dropped && entry.second.handed_on <= regained;
    });
  }
  const auto is_protected = [](const Counting& later) { return later.holder->is_protected; };
  if (!holder.is_dropped || !is_handed_on ||
      (holder.is_protected && std::ranges::none_of(line.counting | std::views::values, is_protected))) {
    line.counting[holder.last] = {
        .holder = &holder, .is_new = is_new, .handed_on = is_handed_on ? place->taken : kNever};
  }
  for (const Place* other : holder.taken | std::views::reverse) {
    const bool is_discarded = is_handed_on && !place->is_taker_new && place->taken <= other->left &&
                              other->left == holder.lineage->last.fate.dropped && other->taken != other->left;
    if (other->name != name) line.other_names[{other->name, is_discarded}] = {.place = other};
  }
  return line;
}

// Each step goes to a later version, so there is no cycle. A name may have had too many holders for recursion.
const Successors::Line& Successors::LineOfTaker(const Place& first) {
  const auto next = [&](const Place* place) { return TakenPlace(place->taker, place->taker_since); };
  std::vector<const Place*> unknown;
  for (const Place* place = &first; place && !lines_.contains(place); place = next(place)) unknown.push_back(place);
  for (const Place* place : unknown | std::views::reverse)
    lines_.emplace(place, LineOf(HolderOf(place->taker), place->name, next(place), place->is_taker_new));
  return lines_.at(&first);
}

}  // namespace varve::catalog
