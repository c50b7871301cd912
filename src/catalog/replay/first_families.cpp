#include "catalog/replay/first_families.h"

#include <algorithm>
#include <ranges>

#include "catalog/access/protected_names.h"

namespace varve::catalog {
namespace {

using Naming = Tables::Naming;

// These are in the order of their names, and the oldest of a name is first.
std::vector<Naming> KnownNamings(const Tables& tables) {
  std::vector<Naming> namings = tables.Namings();
  std::erase_if(namings, [](const Naming& naming) { return naming.table == 0; });
  return namings;
}

std::map<TableId, TableId> HeirsIn(const Tables& tables, Version now) {
  std::map<TableId, TableId> heirs;
  for (const TableId id : tables.all() | std::views::keys) {
    if (const auto fate = tables.FateOf(id, now); fate && fate->heir != 0) heirs[id] = fate->heir;
  }
  return heirs;
}

// A kept table's heir skips the replacements that were forgotten. This finds them where they all had one name.
std::set<TableId> ForgottenHeirs(const Tables& tables, std::span<const Naming> namings,
                                 const std::map<TableId, TableId>& heirs) {
  std::set<TableId> found;
  std::vector<TableId> between;
  TableId heir = 0;
  for (const auto& [before, next] : namings | std::views::pairwise) {
    if (tables.Find(before.table)) {
      heir = heirs.contains(before.table) ? heirs.at(before.table) : 0;
      between.clear();
    } else {
      between.push_back(before.table);
    }
    if (next.name != before.name || next.from != before.to) heir = 0;
    if (next.table == heir) found.insert_range(between);
  }
  return found;
}

void MarkKeptTable(FamilyMarks& marks, const TableHistory& table, const TableHistory* predecessor, Version now) {
  std::shared_ptr<const TableDefinition> before;
  if (predecessor && predecessor->remains()) before = predecessor->remains()->definition;
  const std::vector<DatedDefinition> kept = table.Definitions(table.horizon(), now);
  auto first = table.remains() ? table.remains()->definition : nullptr;
  if (!kept.empty()) first = kept.front().definition;
  // Any change of columns whose earlier definition has expired may have been a rename.
  if (first && first->columns_changed != 0) marks.NoteColumnRename(FamilyMarks::kAnyColumn, first->columns_changed);
  Version from = table.horizon();
  for (const DatedDefinition& dated : kept) {
    if (before) NoteColumnRenames(marks, *before, *dated.definition, from);
    before = dated.definition;
    from = dated.last + 1;
  }
}

// A forgotten table that is older than all kept ones has merely expired in its turn, and closes nothing. Any other may
// have been the rebuild of a kept one.
void MarkForgottenTables(Families& families, const Tables& tables, std::span<const Naming> namings,
                         const std::set<TableId>& replacements) {
  std::map<FamilyId, TableId> oldest_kept;
  for (const auto& [id, table] : tables.all()) {
    if (!table.collected()) oldest_kept.try_emplace(families.Of(id), id);
  }
  Version noted_from = kNever;  // From then on, the log noted whether each table ended with row security.
  std::map<TableId, Naming> last_namings;
  std::set<TableId> last_holders;
  for (const Naming& naming : namings) {
    if (naming.ended_as_table) noted_from = std::min(noted_from, naming.to);
    const FamilyId family = families.Of(naming.table);
    if (tables.Find(naming.table) || replacements.contains(naming.table)) continue;
    if (!oldest_kept.contains(family) || oldest_kept.at(family) > naming.table) continue;
    if (naming.to > last_namings[naming.table].to) last_namings[naming.table] = naming;
    if (families.Find(family)->names.at(naming.name).last_holder == naming.table) last_holders.insert(naming.table);
  }
  for (const auto& [id, last] : last_namings) {
    FamilyMarks& marks = families.MarksOf(id);
    marks.NoteColumnRename(FamilyMarks::kAnyColumn, last.to);
    if (last.ended_protected || last.to < noted_from) marks.Add({.closed_before = last.to});
    if (last_holders.contains(id)) marks.Add({.forgotten_holders = {{last.name.first, last.to}}});
  }
}

}  // namespace

Families FirstFamilies(const Tables& tables, Version now) {
  const std::vector<Naming> namings = KnownNamings(tables);
  const std::map<TableId, TableId> heirs = HeirsIn(tables, now);
  std::map<TableId, TableId> predecessors;  // Replicas may guess an heir differently, so no guess ties families.
  for (const auto& [id, table] : tables.all()) {
    if (table.heir() != 0 && !table.collected()) predecessors[table.heir()] = id;
  }

  std::vector<Naming> by_time = namings;
  std::ranges::stable_sort(by_time, {}, &Naming::from);
  Families families;
  std::map<TableId, Version> first_named;
  for (const Naming& naming : by_time) {
    families.Join(naming.table, naming.name, naming.from, predecessors[naming.table]);
    if (naming.to != kNever) families.Leave(naming.name, naming.to);
    first_named.try_emplace(naming.table, naming.from);
  }

  for (const auto& [id, table] : tables.all()) {
    if (!first_named.contains(id)) continue;
    FamilyMarks& marks = families.MarksOf(id);
    MarkKeptTable(marks, table, tables.Find(predecessors[id]), now);
    // Its first name is forgotten, and with it the tables that have had that name since.
    if (first_named.at(id) > table.created() && !table.collected()) marks.Add({.closed_before = now});
  }
  MarkForgottenTables(families, tables, namings, ForgottenHeirs(tables, namings, heirs));
  families.Collect(tables.all(), {std::from_range, tables.all() | std::views::keys});
  return families;
}

ReusedNames FirstReusedNames(const Tables& tables) {
  // In one version, the drops come before the creations, which have the table 0.
  std::multimap<std::pair<Version, bool>, std::pair<NameKey, TableId>> events;
  for (const Naming& naming : KnownNamings(tables)) {
    const TableHistory* table = tables.Find(naming.table);
    if (!table || table->created() == naming.from) events.insert({{naming.from, true}, {naming.name, 0}});
    if (!table || naming.to == kNever || table->dropped() != naming.to) continue;
    const NameKey last_name = table->dropped_as() ? KeyOf(*table->dropped_as()) : naming.name;
    events.insert({{naming.to, false}, {last_name, naming.table}});
  }
  ReusedNames reused;
  for (const auto& [when, event] : events) {
    const auto& [name, dropped] = event;
    dropped == 0 ? reused.NoteCreation(name, when.first) : reused.NoteDrop(dropped, name);
  }
  return reused;
}

void NoteOpenedTables(Tables& tables, Version now) {
  const std::vector<Naming> namings = KnownNamings(tables);
  for (const auto& [before, next] : namings | std::views::pairwise) {
    if (next.name != before.name || next.from != before.to || next.to != kNever) continue;
    const TableDefinition table = tables.Find(next.table)->At(now)->definition();
    if (table.kind == pb::TABLE && !IsProtected(table) && WasProtectedAs(tables, before, now))
      tables.MarkOpened(next.table);
  }
}

}  // namespace varve::catalog
