#include "catalog/state/prepared_states.h"

#include <algorithm>

#include "catalog/derived/state_name.h"

namespace varve::catalog {
namespace {

// Returns null if the table does not exist at that version.
std::shared_ptr<const Table> TableAt(const Tables& tables, TableId id, Version version) {
  const TableHistory* history = tables.Find(id);
  return history ? history->At(version) : nullptr;
}

}  // namespace

PreparedStates::PreparedStates(const Tables& before, const pb::Write& write, Version newest) {
  const auto is_as_prepared = [&](const pb::StateName::LookedUp& name) {
    if (name.table_id() == 0) return std::ranges::none_of(write.operations(), &pb::Operation::has_clone);
    const auto table = TableAt(before, name.table_id(), newest);
    return name.version() != kStaged || (table && ContentVersion(*table) <= write.prepared_at());
  };
  for (const pb::DerivedPart& part : write.prepared_states()) {
    const pb::StateName& name = part.state();
    const auto table = TableAt(before, name.table_id(), newest);
    if (!table || (name.as_of() == kStaged && table->files().rows_revised > write.prepared_at())) continue;
    if (std::ranges::all_of(name.looked_up(), is_as_prepared))
      candidates_.emplace_back(part, table->files().rows_written > write.prepared_at());
  }
}

std::vector<pb::DerivedChange> PreparedStates::Named(const Tables& after, Version version) && {
  const auto complete = [&](pb::StateName::LookedUp& name) {
    if (name.version() != kStaged) return true;
    if (name.table_id() == 0) {  // The write has created it, with the rows that it brought.
      const TableHistory* created = after.HolderOf({name.schema(), name.name()}, version);
      if (!created || created->created() != version) return false;
      name.set_table_id(created->At(version)->definition().id);
    }
    const auto table = TableAt(after, name.table_id(), version);
    if (table) name.set_version(ContentVersion(*table));
    return table != nullptr;
  };
  std::vector<pb::DerivedChange> changes;
  for (auto& [part, has_tail] : candidates_) {
    pb::StateName& name = *part.mutable_state();
    if (name.as_of() == kStaged) {
      // If the write has left the rows alone after all, earlier states still serve.
      const auto table = TableAt(after, name.table_id(), version);
      if (!table || table->files().rows_written != version) continue;
      name.set_as_of(version);
      if (!has_tail) name.set_through(version);
    }
    if (std::ranges::all_of(*name.mutable_looked_up(), complete))
      *changes.emplace_back().add_add_parts() = std::move(part);
  }
  return changes;
}

}  // namespace varve::catalog
