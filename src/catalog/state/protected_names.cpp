#include "catalog/state/protected_names.h"

#include <algorithm>
#include <set>
#include <span>

#include "base/error.h"

namespace varve::catalog {
namespace {

bool IsProtected(const TableDefinition& table) { return table.options.row_security().is_enabled(); }

bool MayBeView(const TableHistory* object, Version newest) {
  const auto last = object ? object->At(std::min(newest, object->dropped() - 1)) : nullptr;
  return !last || last->definition().kind == pb::VIEW;
}

// Both when it gave the name up and at its last, as far as those versions are kept.
bool WasProtectedAs(const TableHistory* table, const Tables::Naming& naming, Version newest) {
  const auto last = table ? table->At(std::min(newest, table->dropped() - 1)) : nullptr;
  if (!last) return naming.ended_protected;
  const auto then = table->At(std::min(newest, naming.to - 1));
  return IsProtected(last->definition()) && (then ? IsProtected(then->definition()) : naming.ended_protected);
}

// A view that has stood in for a table leaves the name as protected as it was. May be null.
const Tables::Naming* LastOfTable(const Tables& tables, std::span<const Tables::Naming> namings, Version newest) {
  const auto last = std::ranges::find_last_if(namings, [&](const Tables::Naming& one) {
    return one.ended_protected || one.ended_as_table || !MayBeView(tables.Find(one.table), newest);
  });
  return last.empty() ? nullptr : &last.front();
}

std::set<const TableChange*> MovedAside(const Draft& draft) {
  std::set<NameKey> taken;
  for (const TableChange& change : draft.tables) {
    if (change.is_renamed && !change.dropped) taken.insert(KeyOf(change.definition.name));
  }
  std::set<const TableChange*> moved;
  for (const TableChange& change : draft.tables) {
    if (!change.base || !change.is_renamed || change.dropped) continue;
    const NameKey before = KeyOf(change.base->definition().name);
    if (before != KeyOf(change.definition.name) && taken.contains(before)) moved.insert(&change);
  }
  return moved;
}

}  // namespace

void NoteSpareNames(Tables& tables, const Draft& draft) {
  for (const TableChange* change : MovedAside(draft)) {
    if (!IsProtected(change->base->definition())) continue;
    std::vector<Tables::Naming> earlier = tables.NamingsOf(change->definition.name);
    const Version now = earlier.back().from;
    earlier.pop_back();
    if (const Tables::Naming* last = LastOfTable(tables, earlier, now); last && !last->is_spare) {
      // In an exchange of names, either may be the one that is read.
      if (last->to == now || WasProtectedAs(tables.Find(last->table), *last, now)) continue;
    }
    tables.MarkSpare(change->definition.name);
  }
}

void CheckProtectedNames(const Tables& tables, const Draft& draft, Version newest, uint32_t rules) {
  const std::set<const TableChange*> moved_aside = MovedAside(draft);
  std::set<TableId> opened;
  std::set<TableId> dropped;
  for (const TableChange& change : draft.tables) {
    if (change.opens_rows) opened.insert(change.definition.id);
    if (change.dropped) dropped.insert(change.definition.id);
  }
  for (const TableChange& change : draft.tables) {
    const TableDefinition& table = change.definition;
    if (change.dropped || change.opens_rows || table.kind != pb::TABLE || IsProtected(table)) continue;
    if (IsTemporary(table.name.schema) || (change.base && !change.is_renamed)) continue;
    const std::vector<Tables::Naming> namings = tables.NamingsOf(table.name);
    if (namings.empty() || (namings.back().to != kNever && !change.is_renamed)) continue;
    const Tables::Naming* naming = LastOfTable(tables, namings, newest);
    if (!naming || naming->table == table.id || opened.contains(naming->table)) continue;
    const TableHistory* last = tables.Find(naming->table);
    const bool is_gone = !last || last->dropped() != kNever || (rules < 5 && dropped.contains(naming->table));
    if (naming->is_spare && is_gone && moved_aside.contains(&change)) continue;
    if (!WasProtectedAs(last, *naming, newest)) continue;
    throw Error("55000",
                "a table without row security would take the place of \"{}\", which has it; nothing was committed. Use "
                "CREATE OR REPLACE, or ENABLE or DISABLE ROW LEVEL SECURITY on the new table in the same transaction",
                DisplayName(table.name));
  }
}

}  // namespace varve::catalog
