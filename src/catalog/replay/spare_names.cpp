#include "catalog/replay/spare_names.h"

#include <set>

namespace varve::catalog {
namespace {

std::set<const TableChange*> MovedAside(std::span<const TableChange> changes) {
  std::set<NameKey> taken;
  for (const TableChange& change : changes) {
    if (change.is_renamed && !change.dropped) taken.insert(KeyOf(change.definition.name));
  }
  std::set<const TableChange*> moved;
  for (const TableChange& change : changes) {
    if (!change.base || !change.is_renamed || change.dropped) continue;
    const NameKey before = KeyOf(change.base->definition().name);
    if (before != KeyOf(change.definition.name) && taken.contains(before)) moved.insert(&change);
  }
  return moved;
}

}  // namespace

MayTakeName IfSpare(const Tables& tables, std::span<const TableChange> changes, uint32_t rules) {
  std::set<TableId> dropped;  // Only rules 4 counted the commit's own drops.
  for (const TableChange& change : changes) {
    if (change.dropped && rules < 5) dropped.insert(change.definition.id);
  }
  return [&tables, dropped, moved = MovedAside(changes)](const TableChange& change, const Tables::Naming& last) {
    const TableHistory* holder = tables.Find(last.table);
    const bool is_gone = !holder || holder->dropped() != kNever || dropped.contains(last.table);
    return last.is_spare && is_gone && moved.contains(&change);
  };
}

void NoteSpareNames(Tables& tables, std::span<const TableChange> changes) {
  for (const TableChange* change : MovedAside(changes)) {
    if (!IsProtected(change->base->definition())) continue;
    std::vector<Tables::Naming> earlier = tables.NamingsOf(change->definition.name);
    const Version now = earlier.back().from;
    earlier.pop_back();
    if (const Tables::Naming* last = LastOfTable(tables, earlier, now); last && !last->is_spare) {
      // In an exchange of names, either may be the one that is read.
      if (last->to == now || WasProtectedAs(tables, *last, now)) continue;
    }
    tables.MarkSpare(change->definition.name);
  }
}

}  // namespace varve::catalog
