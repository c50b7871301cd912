#include "catalog/replay/earlier_tables.h"

#include <algorithm>
#include <ranges>
#include <set>

namespace varve::catalog {

using Entry = ObjectRecord::Entry;

EarlierTables::EarlierTables(const pb::CheckpointHead& head, const Blobs& blobs) {
  for (const pb::SavedEarlierTable& saved : head.earlier_tables()) {
    Earlier& table = tables_.emplace_back();
    table.name = {saved.schema(), saved.name()};
    table.left = saved.left();
    table.goes_on = saved.goes_on();
    table.is_own_past = saved.is_own_past();
    if (saved.has_record()) table.record = std::make_shared<ObjectRecord>(saved.record(), blobs);
    if (!saved.new_name().empty()) table.new_name = {saved.new_schema(), saved.new_name()};
  }
}

void EarlierTables::Save(pb::CheckpointHead& head, BlobNumbers& blobs) const {
  for (const Earlier& table : tables_) {
    pb::SavedEarlierTable& saved = *head.add_earlier_tables();
    saved.set_schema(table.name.first);
    saved.set_name(table.name.second);
    saved.set_left(table.left);
    saved.set_goes_on(table.goes_on);
    saved.set_is_own_past(table.is_own_past);
    if (table.record) table.record->Save(*saved.mutable_record(), blobs);
    if (table.new_name) {
      saved.set_new_schema(table.new_name->first);
      saved.set_new_name(table.new_name->second);
    }
  }
}

std::vector<size_t> EarlierTables::SeenBy(const TableName& name) const {
  const NameKey key = KeyOf(name);
  std::set<NameKey> followed;
  std::set<NameKey> ever_followed;
  std::vector<size_t> places;
  for (const auto& [place, table] : std::views::enumerate(tables_)) {
    const bool is_seen =
        table.name == key || (table.new_name == table.name ? ever_followed : followed).contains(table.name);
    if (is_seen && table.record) places.push_back(place);
    if (!table.new_name) continue;
    followed.erase(table.name);
    followed.erase(*table.new_name);
    if (!is_seen) continue;
    followed.insert(*table.new_name);
    ever_followed.insert(*table.new_name);
  }
  return places;
}

std::vector<std::shared_ptr<const ObjectRecord>> EarlierTables::Of(const TableName& name, bool with_own_past) const {
  std::vector<std::shared_ptr<const ObjectRecord>> records;
  for (const size_t place : SeenBy(name) | std::views::reverse) {
    const Earlier& table = tables_[place];
    if (with_own_past || !table.is_own_past || table.name != KeyOf(name)) records.push_back(table.record);
  }
  return records;
}

void EarlierTables::Add(const TableName& name, Version left, std::shared_ptr<const ObjectRecord> record,
                        std::optional<NameKey> new_name) {
  const NameKey key = KeyOf(name);
  EraseSoFar(key);
  for (Earlier& table : tables_) table.is_own_past = table.is_own_past && table.name != key;
  if (record && !record->has_objects()) record = nullptr;
  if (record || new_name) tables_.push_back({key, left, std::move(record), std::move(new_name)});
}

void EarlierTables::EraseSoFar(const NameKey& name) {
  std::erase_if(tables_, [&](const Earlier& table) { return table.goes_on && table.name == name; });
}

void EarlierTables::AddUndone(const TableName& name, Version version, std::shared_ptr<const ObjectRecord> record) {
  EraseSoFar(KeyOf(name));
  if (record->has_objects())
    tables_.push_back({.name = KeyOf(name), .left = version, .record = std::move(record), .is_own_past = true});
}

void EarlierTables::AddReturn(const TableName& name, Version version) {
  tables_.push_back({.name = KeyOf(name), .left = version, .new_name = KeyOf(name)});
}

bool EarlierTables::IsFollowed(const TableName& name) const {
  const NameKey key = KeyOf(name);
  return std::ranges::any_of(tables_, [&](const Earlier& table) { return table.new_name == key; });
}

void EarlierTables::AddSoFar(const TableName& name, Version version, std::shared_ptr<const ObjectRecord> record) {
  if (!record->has_objects()) return;
  EraseSoFar(KeyOf(name));
  tables_.push_back({.name = KeyOf(name), .left = version, .record = std::move(record), .goes_on = true});
}

void EarlierTables::TakeBack(const TableName& name, Version left, const ObjectRecord& record) {
  std::erase_if(tables_, [&](const Earlier& table) {
    return table.left == left && table.record.get() == &record && !table.new_name && table.name == KeyOf(name);
  });
}

void EarlierTables::Forget(const TableName& name, std::span<const ObjectName> objects, Version version) {
  for (const size_t place : SeenBy(name)) {
    Earlier& table = tables_[place];
    std::vector<Entry> forgotten;
    for (const ObjectName& object : objects) {
      if (table.record->Find(object)) forgotten.push_back({object, ObjectRecord::kForgotten});
    }
    if (forgotten.empty()) continue;
    const auto smaller = std::make_shared<ObjectRecord>(*table.record);
    smaller->Add(std::move(forgotten), version);
    table.record = smaller;
  }
}

void EarlierTables::Trim(const ObjectRecords& present, const std::function<bool(const NameKey&)>& is_in_use) {
  if (tables_.empty()) return;
  EntryCounter counter = present.Counted();
  std::set<NameKey> names;
  size_t last_entries = 0;
  size_t spare_entries = 0;
  size_t spare_records = 0;
  for (Earlier& table : tables_ | std::views::reverse) {
    if (!table.record || table.goes_on) continue;
    const size_t entries = counter.Add(*table.record);
    if (!table.is_own_past && names.insert(table.name).second && is_in_use(table.name) &&
        last_entries < ObjectRecords::kMostEntries) {
      last_entries += entries;
    } else if (++spare_records <= kMostRecords && (entries == 0 || spare_entries < kMostSpareEntries)) {
      spare_entries += entries;
    } else {
      table.record = nullptr;
    }
  }
  std::erase_if(tables_, [](const Earlier& table) { return !table.record && !table.new_name; });
  size_t renames = std::ranges::count(tables_, nullptr, &Earlier::record);
  for (Earlier& table : std::exchange(tables_, {})) {
    if (table.record || renames-- <= kMostRecords) tables_.push_back(std::move(table));
  }
}

Doubts::Doubts(const ObjectRecord& own, std::vector<std::shared_ptr<const ObjectRecord>> earlier)
    : own_(own), undone_(StillUndone(own)), earlier_(std::move(earlier)) {
  if (!HasOtherRows(own) && !own.has_objects()) earlier_.clear();
}

Doubts Doubts::OfRules4(const ObjectRecord& own, const EarlierTables& earlier, const TableName& name) {
  Doubts doubts(own, earlier.Of(name, /*with_own_past=*/false));
  doubts.undone_.clear();
  doubts.dates_undone_marks_ = true;
  return doubts;
}

Doubts::Moment Doubts::HadBy(const ObjectRecord& record, const Entry& object) {
  std::optional<Entry> had = record.FindOldest(object.name);
  if (had && had->content() != object.content()) had = record.Find(object.name);
  if (!had || had->content() != object.content() || object.name == ObjectRecord::kGap) return {kNever, 0};
  const bool is_ordered = had->note != 0 && had->note != ObjectRecord::kLastLoadNumber;
  return {had->version, is_ordered ? had->note : UINT64_MAX};
}

bool Doubts::IsUndone(const ObjectRecord& earlier, const Entry& had) const {
  const auto undone = std::ranges::lower_bound(undone_, Version{had.version}, {}, &Undone::through);
  if (undone == undone_.end() || earlier.Find(had.name, undone->after)) return false;
  const Entry first = earlier.FindOldest(had.name, undone->after).value_or(had);
  // A mark may be of rows that the restored version has, unless a load came first.
  return !first.is_unread() || std::ranges::any_of(earlier_, [&](const auto& other) {
    const std::optional<Entry> load = other->FindOldest(had.name, undone->after);
    return load && load->is_had() && !load->is_unread() && load->version <= first.version;
  });
}

const Doubts::Age& Doubts::AgeBy(const ObjectRecord& earlier) {
  const auto [found, is_new] = ages_.try_emplace(&earlier);
  Age& age = found->second;
  if (!is_new) return age;
  if (!sources_) {
    std::erase_if(sources_.emplace(own_.Entries()),
                  [](const Entry& entry) { return entry.is_unread() || entry.name == ObjectRecord::kOtherRows; });
  }
  for (const Entry& source : *sources_) {
    const Moment there = HadBy(earlier, source);
    const Moment here = std::max(HadBy(own_, source), Moment{own_.old_notes().named(), UINT64_MAX});
    age.newest = std::max(age.newest, std::min(there, here));
    age.had_all = age.had_all && there[0] != kNever;
  }
  return age;
}

bool Doubts::MayHaveCopy(const ObjectRecord& earlier, const Entry& first) {
  // A marked object's rows may have come at any time before.
  const std::optional<Entry> taken_back = dates_undone_marks_ ? own_.FindOldest(first.name) : std::nullopt;
  const bool is_dated = first.note != 0 || (taken_back && taken_back->version == first.version);
  const Moment came = is_dated ? Moment{first.version, first.note} : Moment{};
  if (HasOtherRows(own_) && std::max(LastOtherRows(own_), own_.old_notes().named()) >= came[0]) return true;
  const Age& age = AgeBy(earlier);
  // What ONLY_NEW put beside these rows is no more a copy of them than what came in the same load.
  return age.newest > came && !(age.had_all && earlier.old_notes().last_other_change() < came[0]);
}

bool Doubts::Cover(const ObjectName& object) {
  bool has_proof = false;
  for (const auto& earlier : earlier_) {
    const auto counts = [&](const ObjectName& name) {
      const std::optional<Entry> had = earlier->Find(name);
      return had && !IsUndone(*earlier, *had);
    };
    if (!counts(object) && !counts(ObjectRecord::kGap)) continue;
    const std::optional<Entry> first = earlier->FindOldest(object);
    // An entry of 0.3.0 may be of a load or of a mark, so it neither gives a proof nor speaks against a later one.
    if (has_proof && first && first->digest == 0) continue;
    if (MayHaveCopy(*earlier, first.value_or(Entry{object}))) return true;
    has_proof = AgeBy(*earlier).had_all && !HasOtherRows(own_);
  }
  return false;
}

}  // namespace varve::catalog
