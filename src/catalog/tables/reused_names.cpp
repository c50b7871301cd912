#include "catalog/tables/reused_names.h"

#include <ranges>

namespace varve::catalog {

ReusedNames::ReusedNames(const pb::SavedSuccessions& saved) {
  for (const auto& table : saved.dropped()) {
    if (table.has_name()) {
      NoteDrop(table.id(), {table.name().schema(), table.name().name()});
    } else {
      reused_[table.id()] = table.name_reused();
    }
  }
}

void ReusedNames::Save(pb::SavedSuccessions& saved) const {
  for (const auto& [name, ids] : waiting_) {
    for (const TableId id : ids) {
      auto& table = *saved.add_dropped();
      table.set_id(id);
      table.mutable_name()->set_schema(name.first);
      table.mutable_name()->set_name(name.second);
    }
  }
  for (const auto& [id, version] : reused_) {
    auto& table = *saved.add_dropped();
    table.set_id(id);
    table.set_name_reused(version);
  }
}

void ReusedNames::NoteDrop(TableId table, const NameKey& last_name) { waiting_[last_name].insert(table); }

void ReusedNames::NoteCreation(const NameKey& name, Version version) {
  if (const auto dropped = waiting_.extract(name)) {
    for (const TableId table : dropped.mapped()) reused_[table] = version;
  }
}

void ReusedNames::ForgetIf(const std::function<bool(TableId)>& is_forgotten) {
  for (std::set<TableId>& tables : waiting_ | std::views::values) std::erase_if(tables, is_forgotten);
  std::erase_if(waiting_, [](const auto& entry) { return entry.second.empty(); });
  std::erase_if(reused_, [&](const auto& entry) { return is_forgotten(entry.first); });
}

Version ReusedNames::When(TableId dropped) const { return reused_.contains(dropped) ? reused_.at(dropped) : kNever; }

}  // namespace varve::catalog
