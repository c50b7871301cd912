#include "catalog/state/family_loads.h"

#include <ranges>
#include <utility>

#include "catalog/replay/old_records.h"

namespace varve::catalog {
namespace {

using Records = std::vector<std::shared_ptr<const ObjectRecord>>;

std::set<NameKey> NamesOfFamily(const State& state, const NameKey& name) {
  const Families& families = state.tables.families();
  std::set<NameKey> names = {name};
  if (const Families::Record* family = families.Find(families.Of(name)))
    names.insert_range(family->names | std::views::keys);
  return names;
}

// These include the names that the families have forgotten since.
std::set<NameKey> NamesEverShared(const State& state, const NameKey& name) {
  std::set<NameKey> names = NamesOfFamily(state, name);
  for (size_t known = 0; std::exchange(known, names.size()) < names.size();) {
    for (const NameKey& tied : state.lapsed_objects->NamesTiedTo(names)) {
      if (!names.contains(tied)) names.merge(NamesOfFamily(state, tied));
    }
  }
  return names;
}

Records RecordsOfHolders(const State& state, const std::set<NameKey>& names, Version at, TableId except = 0) {
  Records records;
  for (const auto& [schema, name] : names) {
    const TableHistory* holder = state.tables.HolderOf({schema, name}, at);
    const auto table = holder ? holder->At(at) : nullptr;
    if (!table || table->definition().id == except) continue;
    if (auto record = state.object_records.Of(table->definition().id)) records.push_back(std::move(record));
  }
  return records;
}

void Add(const State& state, LapsedObjects& lapsed, const NameKey& name, const std::set<NameKey>& other_names,
         std::vector<ObjectRecord::Entry> entries) {
  // A name that a table had only within one transaction may be in no family, and then keeps the entries itself.
  std::set<NameKey> names = NamesOfFamily(state, name);
  const Records live = RecordsOfHolders(state, names, state.timeline.version());
  for (const NameKey& other : other_names) {
    if (!names.contains(other)) names.merge(NamesOfFamily(state, other));
  }
  lapsed.Add(std::move(names), std::move(entries), live);
}

void Keep(State& state, LapsedObjects lapsed) {
  lapsed.Trim([&](const NameKey& name) {
    return state.tables.HolderOf({name.first, name.second}, state.timeline.version()) != nullptr;
  });
  state.lapsed_objects = std::make_shared<LapsedObjects>(std::move(lapsed));
}

}  // namespace

FamilyLoads LoadsOfFamily(const State& state, const TableName& name, TableId except, Version at) {
  FamilyLoads family{.names = NamesEverShared(state, KeyOf(name))};
  for (const auto& record : RecordsOfHolders(state, family.names, at, except))
    family.records.push_back(std::make_shared<ObjectRecord>(record->At(at)));
  state.lapsed_objects->Tell(family);
  return family;
}

void ApplyFamilyChanges(State& state, const FamilyChanges& changes) {
  if (changes.left.empty() && changes.forgotten.empty() && changes.inherited.empty()) return;
  LapsedObjects lapsed = *state.lapsed_objects;
  for (const auto& [name, doubts] : changes.inherited) Add(state, lapsed, name, {}, doubts.Entries());
  // Forgetting comes before leaving, since the write may have loaded such an object again before it dropped the table.
  for (const auto& [name, objects] : changes.forgotten) lapsed.Forget(NamesOfFamily(state, name), objects);
  for (const LeftRecord& left : changes.left) {
    Add(state, lapsed, left.name, {left.new_name},
        left.record ? left.record->FirstLoads() : std::vector<ObjectRecord::Entry>());
  }
  Keep(state, std::move(lapsed));
}

void CarryOverOldRecords(State& state) {
  LapsedObjects lapsed = *state.lapsed_objects;
  for (OldFamily& family : OldFamilies(*state.earlier_tables, state.tables, state.object_records))
    Add(state, lapsed, *family.names.begin(), family.names, std::move(family.entries));
  Keep(state, std::move(lapsed));
  NoteUnwrittenTables(state.tables, state.object_records, state.timeline.version());
  state.earlier_tables = std::make_shared<EarlierTables>();
}

}  // namespace varve::catalog
