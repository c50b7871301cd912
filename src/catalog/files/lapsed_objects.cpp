#include "catalog/files/lapsed_objects.h"

#include <algorithm>
#include <cstring>
#include <ranges>

namespace varve::catalog {
namespace {

using Entry = ObjectRecord::Entry;

Entry EntryAt(const Blob& blob, size_t index) {
  Entry entry;
  std::memcpy(&entry, blob->data() + index * sizeof entry, sizeof entry);
  return entry;
}

bool Meet(const std::set<NameKey>& some, const std::set<NameKey>& others) {
  if (some.size() > others.size()) return Meet(others, some);
  return std::ranges::any_of(some, [&](const NameKey& name) { return others.contains(name); });
}

}  // namespace

ObjectSet::ObjectSet(std::vector<Entry> entries) {
  std::ranges::sort(entries, {},
                    [](const Entry& entry) { return std::tuple(entry.name, Version{entry.version}, entry.tag); });
  entries.erase(std::ranges::unique(entries, {}, &Entry::name).begin(), entries.end());
  blob_ = MakeBlob({reinterpret_cast<const char*>(entries.data()), entries.size() * sizeof(Entry)});
}

std::optional<Version> ObjectSet::FirstLoad(const ObjectName& object) const {
  const auto places = std::ranges::equal_range(std::views::iota(size_t{0}, size()), object, {},
                                               [&](size_t i) { return EntryAt(blob_, i).name; });
  if (places.empty()) return std::nullopt;
  return Version{EntryAt(blob_, places.front()).version};
}

std::vector<Entry> ObjectSet::Entries() const {
  std::vector<Entry> entries;
  entries.reserve(size());
  for (size_t i = 0; i < size(); ++i) entries.push_back(EntryAt(blob_, i));
  return entries;
}

bool FamilyLoads::HasGap() const {
  return has_lost_some ||
         std::ranges::any_of(records, [](const auto& record) { return record->Find(ObjectRecord::kGap).has_value(); });
}

bool FamilyLoads::Bars(const ObjectRecord& own, const ObjectName& object) const {
  const Version rows_as_of = own.rows_as_of();
  if (rows_as_of == 0) return false;
  const auto is_too_early = [&](std::optional<Version> first_load) { return first_load && *first_load <= rows_as_of; };
  return HasGap() ||
         std::ranges::any_of(records, [&](const auto& record) { return is_too_early(record->FirstLoad(object)); }) ||
         std::ranges::any_of(lapsed, [&](const ObjectSet& set) { return is_too_early(set.FirstLoad(object)); });
}

std::vector<Entry> FamilyLoads::Doubts(const ObjectRecord& own, Version at) const {
  std::vector<Entry> doubts;
  for (const auto& record : records) doubts.append_range(record->FirstLoads());
  for (const ObjectSet& set : lapsed) doubts.append_range(set.Entries());
  std::erase_if(doubts, [&](const Entry& entry) { return entry.version > at || own.Find(entry.name); });
  if (has_lost_some) doubts.push_back({ObjectRecord::kGap, 1});
  return doubts;
}

void FamilyLoads::Merge(const FamilyLoads& other) {
  names.insert_range(other.names);
  records.append_range(other.records);
  lapsed.append_range(other.lapsed);
  has_lost_some |= other.has_lost_some;
}

FamilyLoads FamilyChanges::LoadsOf(const TableName& name, const Committed& committed) const {
  FamilyLoads family = *committed(name);
  for (size_t known = 0; std::exchange(known, family.names.size()) < family.names.size();) {
    for (const LeftRecord& one : left) {
      const bool has_old_name = family.names.contains(one.name);
      if (has_old_name == family.names.contains(one.new_name)) continue;
      const auto& [schema, other] = has_old_name ? one.new_name : one.name;
      family.Merge(*committed({schema, other}));
    }
  }
  for (const LeftRecord& one : left) {
    if (one.record && family.names.contains(one.name)) family.records.push_back(one.record);
  }
  for (const auto& [clone, doubts] : inherited) {
    if (!family.names.contains(clone)) continue;
    family.lapsed.push_back(doubts);
    family.has_lost_some |= doubts.FirstLoad(ObjectRecord::kGap).has_value();
  }
  for (const auto& [table, record] : changed) {
    if (family.names.contains(table)) family.records.push_back(record);
  }
  return family;
}

LapsedObjects::LapsedObjects(const pb::SavedLapsedObjects& saved, const Blobs& blobs)
    : gaps_(saved.gaps().begin(), saved.gaps().end()) {
  for (const pb::SavedLapsedObjects::Set& set : saved.sets()) {
    std::set<NameKey> names;
    for (const pb::SavedTable::Name& name : set.names()) names.emplace(name.schema(), name.name());
    sets_.push_back(std::make_shared<Set>(std::move(names), ObjectSet(blobs.at(set.blob()))));
  }
}

void LapsedObjects::Save(pb::SavedLapsedObjects& saved, BlobNumbers& blobs) const {
  saved.mutable_gaps()->Assign(gaps_.begin(), gaps_.end());
  for (const auto& set : sets_) {
    pb::SavedLapsedObjects::Set& saved_set = *saved.add_sets();
    saved_set.set_blob(blobs.Of(set->objects.blob()));
    for (const auto& [schema, name] : set->names) {
      pb::SavedTable::Name& saved_name = *saved_set.add_names();
      saved_name.set_schema(schema);
      saved_name.set_name(name);
    }
  }
}

bool LapsedObjects::HasGap(const std::set<NameKey>& names) const {
  return std::ranges::any_of(names,
                             [&](const NameKey& name) { return std::ranges::binary_search(gaps_, HashOfName(name)); });
}

void LapsedObjects::LeaveGap(const std::set<NameKey>& names) {
  for (const uint64_t hash : names | std::views::transform(HashOfName)) {
    const auto place = std::ranges::lower_bound(gaps_, hash);
    if (place == gaps_.end() || *place != hash) gaps_.insert(place, hash);
  }
}

std::set<NameKey> LapsedObjects::NamesTiedTo(const std::set<NameKey>& names) const {
  std::set<NameKey> tied;
  for (const auto& set : sets_) {
    if (Meet(set->names, names)) tied.insert_range(set->names);
  }
  return tied;
}

void LapsedObjects::Tell(FamilyLoads& family) const {
  for (const auto& set : sets_) {
    if (Meet(set->names, family.names)) family.lapsed.push_back(set->objects);
  }
  family.has_lost_some = HasGap(family.names);
}

void LapsedObjects::Add(std::set<NameKey> names, std::vector<Entry> entries,
                        std::span<const std::shared_ptr<const ObjectRecord>> live) {
  const bool ties_names = !entries.empty() && names.size() > 1;
  std::erase_if(entries, [&](const Entry& entry) {
    return std::ranges::any_of(
        live, [&](const auto& record) { return record->FirstLoad(entry.name).value_or(kNever) <= entry.version; });
  });
  const bool has_gap = std::erase_if(entries, [](const Entry& entry) { return entry.name == ObjectRecord::kGap; }) > 0;
  const auto joined = std::ranges::stable_partition(sets_, [&](const auto& set) { return !Meet(set->names, names); });
  std::optional<ObjectSet> objects;
  if (entries.empty() && joined.size() == 1) objects = joined.front()->objects;
  for (const auto& set : joined) {
    names.insert_range(set->names);
    if (!objects) entries.append_range(set->objects.Entries());
  }
  const bool needs_set = !entries.empty() || ties_names || !joined.empty();
  sets_.erase(joined.begin(), joined.end());
  if (has_gap || HasGap(names)) LeaveGap(names);
  if (!objects && needs_set) objects.emplace(std::move(entries));
  if (objects) sets_.push_back(std::make_shared<Set>(std::move(names), *std::move(objects)));
}

void LapsedObjects::Forget(const std::set<NameKey>& names, std::span<const ObjectName> objects) {
  if (std::ranges::contains(objects, ObjectRecord::kGap)) {
    for (const NameKey& name : names) std::erase(gaps_, HashOfName(name));
  }
  for (auto& set : sets_) {
    if (!Meet(set->names, names)) continue;
    const auto is_in_set = [&](const ObjectName& object) { return set->objects.FirstLoad(object).has_value(); };
    const auto going = objects | std::views::filter(is_in_set) | std::ranges::to<std::set<ObjectName>>();
    if (going.empty()) continue;
    std::vector<Entry> kept = set->objects.Entries();
    std::erase_if(kept, [&](const Entry& entry) { return going.contains(entry.name); });
    const bool is_needed = !kept.empty() || set->names.size() > 1;
    set = is_needed ? std::make_shared<const Set>(set->names, ObjectSet(std::move(kept))) : nullptr;
  }
  std::erase(sets_, nullptr);
}

void LapsedObjects::Trim(const std::function<bool(const NameKey&)>& is_in_use) {
  // The names of a session that has ended never come again.
  const auto has_ended = [&](const NameKey& name) { return IsTemporary(name.first) && !is_in_use({name.first, ""}); };
  std::erase_if(sets_, [&](const auto& set) { return std::ranges::all_of(set->names, has_ended); });
  size_t sets = sets_.size();
  size_t entries = 0;
  for (const auto& set : sets_) entries += set->objects.size();
  const auto make_room = [&](const auto& may_go) {
    for (auto& set : sets_) {
      if (sets <= kMostSets && entries <= kMostEntries) break;
      if (!may_go(*set)) continue;
      LeaveGap(set->names);
      --sets;
      entries -= std::exchange(set, nullptr)->objects.size();
    }
    std::erase(sets_, nullptr);
  };
  make_room([](const Set& set) { return set.objects.size() > kMostEntries; });
  make_room([&](const Set& set) { return std::ranges::none_of(set.names, is_in_use); });
  make_room([](const Set&) { return true; });
}

}  // namespace varve::catalog
