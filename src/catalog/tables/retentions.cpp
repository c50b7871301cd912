// How long Tables keeps each past. A retention applies to all that is read under its table's name, part of which other
// tables hold.

#include <algorithm>
#include <queue>

#include "catalog/containers/range_readers.h"
#include "catalog/tables/tables.h"

namespace varve::catalog {
namespace {

std::optional<Duration> OwnRetention(const TableDefinition& table) {
  return table.options.has_retention_us() ? std::optional(Duration(table.options.retention_us())) : std::nullopt;
}

// Those that the table has replaced or undropped, directly or not.
std::vector<TableId> Succeeded(const std::map<TableId, TableHistory>& tables, TableId last) {
  std::vector<TableId> found;
  std::set<TableId> heirs = {last};
  for (const auto& [id, table] : tables | std::views::reverse) {
    if (heirs.contains(table.heir()) && heirs.insert(id).second) found.push_back(id);
  }
  return found;
}

}  // namespace

// An undropped table is the one that was dropped, so a retention that is set for it may also shorten that past. Nothing
// else frees a dropped table sooner. But once another has had the name, or it is renamed, it is only a recovered copy.
void Tables::PassThroughUndrops(const TableChange& change, Version version, Duration retention) {
  const TableHistory* source = std::ranges::contains(change.labels, "UNDROP") ? Find(change.succeeds) : nullptr;
  const TableDefinition* before = source && source->remains() ? source->remains()->definition.get() : nullptr;
  if (change.base) before = &change.base->definition();
  const auto holders = bindings_.find(KeyOf(change.definition.name));
  if (!before || OwnRetention(*before) == retention || holders == bindings_.end()) return;
  TableId later = change.definition.id;
  for (Binding& binding : holders->second | std::views::reverse) {
    if (binding.table == later || binding.from == version) continue;
    const auto earlier = tables_.find(binding.table);
    if (earlier == tables_.end()) return;
    TableHistory& table = earlier->second;
    if (&table != source && !(table.undropped() && table.heir() == later)) return;
    table.ReplaceRetention(retention);
    binding.retention = 0s;
    later = binding.table;
  }
}

// A change of a table's retention replaces what an earlier one gave. One that merely comes with a table only lengthens.
void Tables::PassRetentionBack(const TableChange& change, Version version, Duration default_retention,
                               const std::function<bool(TableId)>& writer_administers) {
  const std::optional<Duration> own = OwnRetention(change.definition);
  const bool is_changed = change.base && OwnRetention(change.base->definition()) != own;
  const bool is_given = own && (!change.base || change.is_renamed || change.sets_retention);
  if (change.definition.kind != pb::TABLE || (!is_changed && !is_given)) return;
  const Duration retention = own.value_or(default_retention);
  if (own) PassThroughUndrops(change, version, *own);

  if (is_changed) {
    for (const TableId id : Succeeded(tables_, change.definition.id)) tables_.at(id).set_retention_of_heir(retention);
  } else if (const TableHistory* last = Find(change.succeeds); last && retention > last->Retention(default_retention)) {
    std::vector<TableId> earlier = Succeeded(tables_, change.succeeds);
    earlier.push_back(change.succeeds);
    for (const TableId id : earlier) {
      if (retention > tables_.at(id).Retention(default_retention)) tables_.at(id).set_retention_of_heir(retention);
    }
  }

  if (is_changed) {
    for (Binding& binding : bindings_ | std::views::values | std::views::join) {
      if (binding.table == change.definition.id) binding.retention = 0s;
    }
  }
  const auto holders = bindings_.find(KeyOf(change.definition.name));
  if (holders == bindings_.end()) return;
  // A table that is created under a free name is new.
  if (!change.sets_retention && !change.is_renamed && change.succeeds == 0 &&
      !std::ranges::contains(holders->second, version, &Binding::to))
    return;
  for (Binding& binding : holders->second) {
    const TableHistory* holder = binding.table == change.definition.id ? nullptr : Find(binding.table);
    // A retention of 0 is how a table is erased.
    if (!holder || binding.to > version || holder->Retention(default_retention) == 0s) continue;
    const bool lengthens = retention > std::max(binding.retention, holder->Retention(default_retention));
    if ((is_changed || lengthens) && writer_administers(binding.table)) binding.retention = retention;
  }
}

// For each dropped table, the longest that a later holder of one of its names has given to versions which it still
// keeps. A live table goes by its own.
std::map<const TableHistory*, Duration> Tables::RetentionsOfNames() const {
  std::map<const TableHistory*, Duration> retentions;
  for (const Binding& binding : bindings_ | std::views::values | std::views::join) {
    const TableHistory* table = binding.retention > 0s ? Find(binding.table) : nullptr;
    if (table && table->dropped() != kNever && table->horizon() < binding.to)
      retentions[table] = std::max(retentions[table], binding.retention);
  }
  return retentions;
}

// For each view, the longest among what any of its kept versions reads, also through other views.
std::map<const TableHistory*, Duration> Tables::RetentionsOfSources(Duration default_retention) const {
  using Readers = RangeReaders<const TableHistory*>;
  // The holders of a name that can lengthen a retention, in order.
  struct Holders {
    std::vector<Binding> bindings;
    Readers readers;
  };
  struct Reads {
    std::vector<std::pair<Readers*, size_t>> by_name;
    std::vector<const TableHistory*> by_id;
  };
  const auto retention_of = [&, of_names = RetentionsOfNames()](const TableHistory* source) {
    return std::max(source->Retention(default_retention), of_names.contains(source) ? of_names.at(source) : 0s);
  };
  std::map<NameKey, Holders> names;
  std::map<const TableHistory*, Reads> sources;
  for (const TableHistory& view : tables_ | std::views::values) {
    for (const pb::TableRef& read : view.Sources()) {
      if (const TableHistory* source = Find(read.id())) sources[source].by_id.push_back(&view);
      const TableName name{read.schema(), read.name()};
      const auto [known, is_new] = names.try_emplace(KeyOf(name));
      auto& [bindings, readers] = known->second;
      for (const Binding& binding : is_new ? BindingsAfter(name, 0) : std::span<const Binding>()) {
        const TableHistory* source = Find(binding.table);
        if (source && (retention_of(source) > default_retention || !source->Sources().empty())) {
          sources[source].by_name.emplace_back(&readers, bindings.size());
          bindings.push_back(binding);
        }
      }
      if (is_new) readers = Readers(bindings.size());
      readers.Add(&view, std::ranges::upper_bound(bindings, view.horizon(), {}, &Binding::to) - bindings.begin(),
                  std::ranges::lower_bound(bindings, view.dropped(), {}, &Binding::from) - bindings.begin());
    }
  }
  std::priority_queue<std::pair<Duration, const TableHistory*>> longest;
  for (const TableHistory* source : sources | std::views::keys) longest.emplace(retention_of(source), source);
  std::map<const TableHistory*, Duration> retentions;
  while (!longest.empty()) {
    const auto [retention, source] = longest.top();
    longest.pop();
    const auto reads = sources.extract(source);
    if (!reads) continue;
    const auto retain = [&](const TableHistory* view) {
      if (retentions.emplace(view, retention).second) longest.emplace(retention, view);
    };
    for (const auto& [readers, place] : reads.mapped().by_name) readers->Take(place, retain);
    std::ranges::for_each(reads.mapped().by_id, retain);
  }
  return retentions;
}

void Tables::AdvanceHorizons(const Timeline& timeline, Duration default_retention, Slot slot) {
  const auto of_sources = RetentionsOfSources(default_retention);
  const auto of_names = RetentionsOfNames();
  for (auto& [id, table] : tables_) {
    Duration retention = table.Retention(default_retention);
    if (of_sources.contains(&table)) retention = std::max(retention, of_sources.at(&table));
    if (of_names.contains(&table)) retention = std::max(retention, of_names.at(&table));
    Version aged = timeline.AgedBy(retention);
    table.AdvanceHorizon(aged, slot);
  }
}

Duration Tables::LongestRetention(Duration default_retention) const {
  Duration longest = default_retention;
  for (const auto& [id, table] : tables_) longest = std::max(longest, table.Retention(default_retention));
  for (const Duration given : RetentionsOfNames() | std::views::values) longest = std::max(longest, given);
  return longest;
}

}  // namespace varve::catalog
