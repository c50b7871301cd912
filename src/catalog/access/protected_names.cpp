#include "catalog/access/protected_names.h"

#include <algorithm>
#include <set>

#include "base/error.h"

namespace varve::catalog {
namespace {

bool MayBeView(const TableHistory* object, Version newest) {
  const auto last = object ? object->At(std::min(newest, object->dropped() - 1)) : nullptr;
  return !last || last->definition().kind == pb::VIEW;
}

}  // namespace

bool IsProtected(const TableDefinition& table) { return table.options.row_security().is_enabled(); }

const Tables::Naming* LastOfTable(const Tables& tables, std::span<const Tables::Naming> namings, Version newest) {
  const auto last = std::ranges::find_last_if(namings, [&](const Tables::Naming& one) {
    return one.ended_protected || one.ended_as_table || !MayBeView(tables.Find(one.table), newest);
  });
  return last.empty() ? nullptr : &last.front();
}

bool WasProtectedAs(const Tables& tables, const Tables::Naming& naming, Version newest) {
  const TableHistory* table = tables.Find(naming.table);
  const auto last = table ? table->At(std::min(newest, table->dropped() - 1)) : nullptr;
  if (!last) return naming.ended_protected;
  const auto then = table->At(std::min(newest, naming.to - 1));
  return IsProtected(last->definition()) && (then ? IsProtected(then->definition()) : naming.ended_protected);
}

MayTakeName IfOpenedAndFree(const Tables& tables) {
  return [&tables](const TableChange& change, const Tables::Naming& /*last*/) {
    const TableHistory* table = tables.Find(change.base ? change.definition.id : change.succeeds);
    return table && table->was_opened() && tables.LastNaming(change.definition.name).value().to != kNever;
  };
}

void CheckProtectedNames(const Tables& tables, std::span<const TableChange> changes, Version newest,
                         const MayTakeName& may_take) {
  std::set<TableId> opened;
  for (const TableChange& change : changes) {
    if (change.opens_rows) opened.insert(change.definition.id);
  }
  for (const TableChange& change : changes) {
    const TableDefinition& table = change.definition;
    if (change.dropped || change.opens_rows || table.kind != pb::TABLE || IsProtected(table)) continue;
    if (IsTemporary(table.name.schema) || (change.base && !change.is_renamed)) continue;
    const std::vector<Tables::Naming> namings = tables.NamingsOf(table.name);
    if (namings.empty() || (namings.back().to != kNever && !change.is_renamed)) continue;
    const Tables::Naming* last = LastOfTable(tables, namings, newest);
    if (!last || last->table == table.id || opened.contains(last->table)) continue;
    if (!WasProtectedAs(tables, *last, newest) || may_take(change, *last)) continue;
    throw Error("55000",
                "a table without row security would take the place of \"{}\", which {} it; nothing was committed. Use "
                "CREATE OR REPLACE, or ENABLE or DISABLE ROW LEVEL SECURITY on the new table in the same transaction",
                DisplayName(table.name), last->to == kNever ? "has" : "had");
  }
}

}  // namespace varve::catalog
