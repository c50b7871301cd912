#include "catalog/state/definition_reads.h"

#include <algorithm>
#include <set>

#include "catalog/access/policies.h"

namespace varve::catalog {
namespace {

void RequireSamePolicies(const Tables& tables, TableId id, Version seen, Version newest) {
  const TableHistory* table = tables.Find(id);
  const auto then = table ? table->At(seen) : nullptr;
  if (!then) throw Error(sqlstate::kWriteConflict, "a table was changed meanwhile; nothing was committed");
  while (const TableHistory* heir = tables.Find(table->heir())) table = heir;
  const auto live = table->At(newest);
  const TableDefinition& last = live ? live->definition() : *table->remains()->definition;
  if (!AreSame(then->definition().options.row_security(), last.options.row_security()))
    RefuseChangedPolicies(then->definition());
}

// Ties follow renames, so both sides are compared by the tables that the names meant.
void RequireNoNewDependents(const Tables& tables, const pb::Write& write, Version newest) {
  const std::set<TableId> watched(std::from_range, write.dependents_read());
  const auto watched_by = [&](const TableHistory& object, Version at) {
    std::set<const TableHistory*> sources;
    const auto then = object.At(at);
    if (!then) return sources;
    for (const pb::TableRef* read : AllSourcesOf(then->definition())) {
      const TableHistory* source = tables.HolderOf({read->schema(), read->name()}, at);
      const auto live = source ? source->At(newest) : nullptr;
      if (live && watched.contains(live->definition().id)) sources.insert(source);
    }
    return sources;
  };
  for (const auto& [id, object] : tables.all()) {
    const auto now = object.At(newest);
    if (!now || now->last_change() <= write.base_version()) continue;
    if (std::ranges::includes(watched_by(object, write.base_version()), watched_by(object, newest))) continue;
    throw Error(sqlstate::kWriteConflict,
                "a view or policy has come to need what this write drops; nothing was committed");
  }
}

// With whether it is a key's. The foreign keys of two tables may share one.
using DeclaredNames = std::set<std::pair<NameKey, bool>>;

DeclaredNames NamesIn(const TableDefinition& table) {
  DeclaredNames names;
  for (const pb::Key& key : table.options.keys()) {
    if (key.kind() != pb::Key::FOREIGN) names.emplace(KeyOf({table.name.schema, key.name()}), true);
  }
  for (const pb::DerivedDeclaration& derived : table.options.derived())
    names.emplace(KeyOf({table.name.schema, derived.name()}), false);
  return names;
}

DeclaredNames NamesGained(const Table* before, const TableDefinition& after) {
  DeclaredNames names = NamesIn(after);
  for (const auto& name : before ? NamesIn(before->definition()) : DeclaredNames()) names.erase(name);
  return names;
}

}  // namespace

void CheckDefinitionReads(const Tables& tables, const pb::Write& write, Version newest) {
  if (write.base_version() >= newest) return;
  for (const TableId id : write.policies_read()) RequireSamePolicies(tables, id, write.base_version(), newest);
  if (!write.dependents_read().empty()) RequireNoNewDependents(tables, write, newest);
}

void CheckDeclaredNames(const Tables& tables, const Draft& draft, Version seen, Version newest) {
  if (seen >= newest) return;
  DeclaredNames given;
  std::set<TableId> own;
  for (const TableChange& change : draft.tables) {
    own.insert(change.definition.id);
    if (!change.dropped) given.merge(NamesGained(change.base.get(), change.definition));
  }
  if (given.empty()) return;
  for (const auto& [id, table] : tables.all()) {
    const auto now = own.contains(id) ? nullptr : table.At(newest);
    if (!now || now->last_change() <= seen) continue;
    for (const auto& name : NamesGained(table.At(seen).get(), now->definition())) {
      if (given.contains(name))
        throw Error(sqlstate::kWriteConflict, "the name \"{}\" was taken meanwhile; nothing was committed",
                    name.first.second);
    }
  }
}

}  // namespace varve::catalog
