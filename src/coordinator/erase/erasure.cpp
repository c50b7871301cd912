#include "coordinator/erase/erasure.h"

#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "catalog/derived/state_name.h"
#include "catalog/files/masked_file.h"
#include "catalog/files/table_files.h"
#include "catalog/state/state.h"
#include "catalog/tables/definition.h"
#include "sql/summary/definitions.h"

namespace varve::coordinator {
namespace {

using catalog::Catalog;
using catalog::kNever;
using catalog::TableHistory;
using catalog::TableId;

Erasure ErasureOf(const Catalog& catalog, const catalog::TableName& name) {
  const catalog::Tables& tables = catalog.state().tables;
  Erasure erasure{name};
  std::set<TableId> holders;
  for (const catalog::Tables::Naming& naming : tables.NamingsOf(name)) {
    holders.insert(naming.table);
    if (const auto definition = naming.to == kNever ? LastDefinitionOfTable(catalog, naming.table) : nullptr) {
      erasure.name = definition->name;
      erasure.live = naming.table;
      erasure.rows_revised = tables.Find(naming.table)->At(catalog.version())->files().rows_revised;
    }
  }
  // What a table has replaced or brought back is its own past, and is spared with it.
  catalog::Lineages lineages([&](TableId id) { return tables.FateOf(id, catalog.version()); });
  const auto is_spared = [&](TableId id) {
    const catalog::Lineage* lineage = lineages.Of(id);
    return lineage && lineage->last.id != erasure.live && lineage->last.fate.dropped == kNever &&
           LastDefinitionOfTable(catalog, lineage->last.id);
  };
  // An heir has a higher ID than the table that it continues, so one pass from the newest finds each whole line.
  std::set<TableId> lines;
  for (const auto& [id, table] : tables.all() | std::views::reverse) {
    const bool was_dropped_so = table.dropped_as() && catalog::KeyOf(*table.dropped_as()) == catalog::KeyOf(name);
    const bool is_of_line = lines.contains(table.heir());
    if (!is_of_line && (!(holders.contains(id) || was_dropped_so) || is_spared(id))) continue;
    const bool is_table = LastDefinitionOfTable(catalog, id) != nullptr;
    if (is_table || is_of_line) lines.insert(id);
    if (is_table) erasure.tables.insert(id);
  }
  return erasure;
}

// Whether a summary's state may have a deleted value anywhere but in its masked cells.
bool MayShowDeletedRows(const Catalog& catalog, const Erasure& erasure, const catalog::DerivedPart& state) {
  const catalog::pb::StateName& name = state.stored.state();
  const TableHistory* history = catalog.state().tables.Find(name.table_id());
  const auto table = history ? history->At(catalog.version()) : nullptr;
  if (!table) return true;
  if (name.table_id() != erasure.live) return !catalog::HasRowsOf(name, *table);
  return name.as_of() < erasure.rows_revised ||
         !std::ranges::all_of(sql::FactsOf(state).greatest(), std::bind_front(sql::MayStillHave, std::cref(*table)));
}

// A file of cells that a sound state has without a mask has no deleted value, whatever later writes have masked in it.
DataFiles CleanFilesOfCells(const Catalog& catalog, const Erasure& erasure, const catalog::DerivedSet& set) {
  DataFiles clean;
  for (const auto& part : set.parts | std::views::values) {
    if (!part->stored.has_state() || MayShowDeletedRows(catalog, erasure, *part)) continue;
    for (const catalog::pb::NewFile& file : part->stored.files()) {
      if (!file.file().has_mask()) clean.insert(file.file().id());
    }
  }
  return clean;
}

}  // namespace

std::shared_ptr<const catalog::TableDefinition> LastDefinitionOfTable(const Catalog& catalog, TableId id) {
  const TableHistory* table = catalog.state().tables.Find(id);
  if (!table) return nullptr;
  std::shared_ptr<const catalog::TableDefinition> last;
  if (table->dropped() == kNever) {
    last = table->Definitions(catalog.version(), catalog.version()).back().definition;
  } else if (table->remains()) {
    last = table->remains()->definition;
  }
  return last && last->kind == catalog::pb::TABLE ? last : nullptr;
}

Erasure FindErasure(const Catalog& catalog, std::span<const catalog::TableName> candidates) {
  const auto holder_of = [&](const catalog::TableName& name) {
    return catalog.state().tables.HolderOf(name, catalog.version());
  };
  // As in any statement, the name means the first table or view that has it today.
  if (const auto taken = std::ranges::find_if(candidates, holder_of); taken != candidates.end()) {
    Erasure erasure = ErasureOf(catalog, *taken);
    if (erasure.tables.empty())
      catalog::RequireKind(holder_of(*taken)->At(catalog.version())->definition(), catalog::pb::TABLE);
    return erasure;
  }
  for (const catalog::TableName& name : candidates) {
    // The tables may be collected already, and a repeat of the statement must still succeed.
    Erasure erasure = ErasureOf(catalog, name);
    if (!erasure.tables.empty() || catalog.state().tables.LastNaming(name)) return erasure;
  }
  throw Error(sqlstate::kUndefinedTable, "table \"{}\" does not exist, and no dropped table had that name",
              candidates.empty() ? "" : candidates.front().name);
}

std::vector<TableId> TablesToExpire(const Catalog& catalog, const Erasure& erasure, const catalog::Rights& rights) {
  const catalog::Tables& tables = catalog.state().tables;
  if (erasure.live != 0) rights.Require(catalog::pb::ADMIN, {.id = erasure.live, .name = erasure.name});
  catalog::Lineages lineages([&](TableId id) { return tables.FateOf(id, catalog.version()); });
  std::vector<TableId> expiring;
  for (const TableId id : erasure.tables) {
    const TableHistory* table = tables.Find(id);
    if (!table || table->horizon() >= table->dropped()) continue;
    const catalog::Lineage* lineage = lineages.Of(id);
    if (!rights.is_admin() && (!lineage || rights.On(*lineage) < catalog::pb::ADMIN)) {
      throw Error(sqlstate::kNotAllowed,
                  "permission denied: user \"{}\" needs ADMIN on the earlier table \"{}\" that version {} dropped; "
                  "nothing was expired, and an administrator can do it",
                  rights.user_name(), catalog::DisplayName(erasure.name), table->dropped());
    }
    expiring.push_back(id);
  }
  return expiring;
}

std::vector<uint64_t> StaleParts(const Catalog& catalog, const Erasure& erasure, MaskedCells masks,
                                 const DataFiles& outgoing) {
  const catalog::DerivedFiles& registry = *catalog.state().derived;
  std::set<catalog::DefinitionId> definitions;
  for (const TableId id : erasure.tables)
    definitions.insert_range(registry.ClaimsOf(id) | std::views::transform(&catalog::DerivedFiles::Claim::definition));
  const TableId oldest_erased = erasure.tables.empty() ? 0 : *erasure.tables.begin();
  std::vector<uint64_t> stale;
  for (const catalog::DefinitionId definition : definitions) {
    DataFiles live;
    std::set<TableId> others;
    DataFiles of_elders;
    for (const TableId id : registry.ClaimantsOf(definition)) {
      const TableHistory* history = catalog.state().tables.Find(id);
      const auto table = history ? history->At(catalog.version()) : nullptr;
      const bool is_other = table && id != erasure.live;
      if (is_other) others.insert(id);
      for (const catalog::LiveFile& entry : table ? table->Prune({}) : std::vector<catalog::LiveFile>()) {
        const catalog::FileId file = catalog::DataId(entry.file);
        if (id != erasure.live || !outgoing.contains(file)) live.insert(file);
        if (is_other && id < oldest_erased) of_elders.insert(file);
      }
    }
    const auto is_live = [&](const catalog::pb::DataFile& source) { return live.contains(catalog::DataId(source)); };
    const catalog::DerivedSet& set = *registry.sets().at(definition);
    // A state is its own table's, and a copy's part is built for the oldest table that has its files.
    const auto is_of_other_table = [&](const catalog::pb::DerivedPart& part) {
      const auto is_of_elder = [&](const auto& source) { return of_elders.contains(catalog::DataId(source)); };
      return others.contains(part.state().table_id()) || std::ranges::any_of(part.sources(), is_of_elder);
    };
    const DataFiles clean = CleanFilesOfCells(catalog, erasure, set);
    const auto is_clean = [&](const catalog::pb::NewFile& file) {
      return clean.contains(catalog::DataId(file.file()));
    };
    const auto is_stale_state = [&](const catalog::DerivedPart& state) {
      return MayShowDeletedRows(catalog, erasure, state) ||
             (masks == MaskedCells::kAreStale && !std::ranges::all_of(state.stored.files(), is_clean));
    };
    for (const auto& [id, part] : set.parts) {
      if (is_of_other_table(part->stored)) continue;
      if (!std::ranges::all_of(part->stored.sources(), is_live) || (part->stored.has_state() && is_stale_state(*part)))
        stale.push_back(id);
    }
  }
  return stale;
}

}  // namespace varve::coordinator
