#include "catalog/tables/earlier_successions.h"

#include <functional>
#include <map>
#include <ranges>

namespace varve::catalog {
namespace {

// One with the columns of that version, or null.
std::shared_ptr<const TableDefinition> ColumnsAt(const TableHistory& table, Version at) {
  const std::vector<DatedDefinition> kept = table.Definitions(at, std::max(at, table.oldest_kept()));
  return kept.empty() || kept.front().definition->columns_changed > at ? nullptr : kept.front().definition;
}

// Of the name's last holder. Whoever freed the name was one. In doubt, that holder goes on counting.
bool IsByAdministrator(const EarlierCommits& earlier, Version freed, Version taken) {
  return earlier.of_administrators.contains(taken) ||
         (earlier.writers.contains(freed) && earlier.writers.contains(taken) &&
          earlier.writers.at(freed) == earlier.writers.at(taken));
}

}  // namespace

Successions SuccessionsOfEarlierRelease(const Tables& tables, const EarlierCommits& earlier) {
  enum class Phase { kLeaving, kArriving };
  std::multimap<std::pair<Version, Phase>, std::function<void()>> events;
  Successions record;
  std::map<TableId, TableId> replaced;
  for (const auto& [id, table] : tables.all()) {
    if (table.heir() != 0) replaced[table.heir()] = id;
  }
  const auto leave = [&](const Tables::Naming& naming, const TableHistory* table) {
    const auto last = ColumnsAt(*table, naming.to - 1);
    record.Leave(naming.table, naming.name, naming.from, naming.to, OriginsByName(last ? *last : TableDefinition()));
    if (table->dropped() == naming.to)
      record.Drop(naming.table, table->dropped_as() ? KeyOf(*table->dropped_as()) : naming.name);
  };
  const auto arrive = [&](const Tables::Naming& naming, const TableHistory* table, Version freed) {
    if (!table) return record.Reuse(naming.name, naming.from);
    const auto first = ColumnsAt(*table, naming.from);
    const bool is_created = table->created() == naming.from;
    const bool is_renamed = earlier.renamed.contains({naming.table, naming.from});
    record.Arrive({.table = naming.table,
                   .name = naming.name,
                   .version = naming.from,
                   .definition = first.get(),
                   .is_created = is_created,
                   .is_new = is_created && !is_renamed && replaced[naming.table] == 0,
                   .continues = [&](TableId last) { return last == replaced[naming.table]; },
                   .writer_administers = [&](TableId) { return IsByAdministrator(earlier, freed, naming.from); }});
  };
  const std::vector<Tables::Naming> namings = tables.Namings();
  for (const auto& [i, naming] : namings | std::views::enumerate) {
    const TableHistory* table = tables.Find(naming.table);
    const bool follows = i > 0 && namings[i - 1].name == naming.name && tables.Find(namings[i - 1].table);
    const Version freed = follows ? namings[i - 1].to : kNever;
    events.emplace(std::pair(naming.from, Phase::kArriving), std::bind_front(arrive, naming, table, freed));
    if (table && naming.to != kNever)
      events.emplace(std::pair(naming.to, Phase::kLeaving), std::bind_front(leave, naming, table));
  }
  for (const auto& event : events | std::views::values) event();
  return record;
}

}  // namespace varve::catalog
