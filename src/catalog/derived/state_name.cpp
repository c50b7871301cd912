#include "catalog/derived/state_name.h"

#include <algorithm>
#include <ranges>

#include "catalog/files/table_files.h"

namespace varve::catalog {

Version ContentVersion(const Table& table) {
  const TableFiles& files = table.files();
  return files.committed ? std::max(files.rows_written, table.definition().columns_changed) : kStaged;
}

bool HasRowsOf(const pb::StateName& state, const Table& table) {
  const TableFiles& files = table.files();
  return files.committed && table.definition().id == state.table_id() && files.rows_revised <= state.as_of() &&
         state.as_of() <= files.rows_written;
}

bool IsNamedBy(const pb::StateName::LookedUp& name, const Table& table) {
  return table.files().committed && table.definition().id == name.table_id() && ContentVersion(table) == name.version();
}

bool Serves(const pb::StateName& state, const Table& table, const FindLookedUp& find) {
  return HasRowsOf(state, table) && std::ranges::all_of(state.looked_up(), [&](const pb::StateName::LookedUp& name) {
           const auto found = find(name);
           return found && IsNamedBy(name, *found);
         });
}

const DerivedPart* FurthestState(const DerivedSet& set, const std::function<bool(const DerivedPart&)>& qualifies) {
  const auto progress = [](const DerivedPart& part) {
    return std::pair(part.stored.state().as_of(), part.stored.state().through());
  };
  const DerivedPart* best = nullptr;
  for (const auto& part : set.parts | std::views::values | std::views::reverse) {
    if (part->stored.has_state() && (!best || progress(*part) > progress(*best)) && qualifies(*part)) best = part.get();
  }
  return best;
}

}  // namespace varve::catalog
