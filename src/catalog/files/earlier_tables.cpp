#include "catalog/files/earlier_tables.h"

#include <algorithm>
#include <ranges>
#include <set>

namespace varve::catalog {
namespace {

using Entry = ObjectRecord::Entry;

// Whether the loads that read `sources` only repeat those of `earlier`: each pattern found an object of that table, and
// all of those are unchanged. A folder may have grown meanwhile, but an export or a backfill is another pattern.
bool RepeatLoadsOf(const ObjectRecord& earlier, std::span<const Entry> sources) {
  std::map<uint64_t, bool> is_known;
  for (const Entry& source : sources) {
    const std::optional<Entry> had = earlier.Find(source.name);
    // Release 0.3.0 stored no digest, and did not note other rows either.
    if (source.digest == 0 || (had && had->content() != source.content())) return false;
    is_known[source.pattern()] |= had.has_value();
  }
  return std::ranges::all_of(is_known | std::views::values, std::identity());
}

}  // namespace

EarlierTables::EarlierTables(const pb::CheckpointHead& head, const Blobs& blobs) {
  for (const pb::SavedEarlierTable& saved : head.earlier_tables()) {
    tables_.push_back(
        {{saved.schema(), saved.name()}, saved.left(), std::make_shared<ObjectRecord>(saved.record(), blobs)});
  }
}

void EarlierTables::Save(pb::CheckpointHead& head, BlobNumbers& blobs) const {
  for (const Earlier& table : tables_) {
    pb::SavedEarlierTable& saved = *head.add_earlier_tables();
    saved.set_schema(table.name.first);
    saved.set_name(table.name.second);
    saved.set_left(table.left);
    table.record->Save(*saved.mutable_record(), blobs);
  }
}

std::vector<std::shared_ptr<const ObjectRecord>> EarlierTables::Of(const TableName& name) const {
  const NameKey key = KeyOf(name);
  std::vector<std::shared_ptr<const ObjectRecord>> records;
  for (const Earlier& table : tables_ | std::views::reverse) {
    if (table.name == key) records.push_back(table.record);
  }
  return records;
}

EarlierTables EarlierTables::At(Version version) const {
  EarlierTables past;
  past.tables_.assign(tables_.begin(), std::ranges::upper_bound(tables_, version, {}, &Earlier::left));
  return past;
}

void EarlierTables::Add(const TableName& name, Version left, std::shared_ptr<const ObjectRecord> record) {
  tables_.push_back({KeyOf(name), left, std::move(record)});
}

void EarlierTables::TakeBack(const TableName& name, Version left, const ObjectRecord& record) {
  std::erase_if(tables_, [&](const Earlier& table) {
    return table.left == left && table.record.get() == &record && table.name == KeyOf(name);
  });
}

void EarlierTables::Forget(const TableName& name, std::span<const ObjectName> objects, Version version) {
  const NameKey key = KeyOf(name);
  for (Earlier& table : tables_) {
    if (table.name != key) continue;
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
    const size_t entries = counter.Add(*table.record);
    if (names.insert(table.name).second && is_in_use(table.name) && last_entries < ObjectRecords::kMostEntries) {
      last_entries += entries;
    } else if (++spare_records <= kMostRecords && (entries == 0 || spare_entries < kMostSpareEntries)) {
      spare_entries += entries;
    } else {
      table.record = nullptr;
    }
  }
  std::erase_if(tables_, [](const Earlier& table) { return !table.record; });
}

Doubts::Doubts(const ObjectRecord& own, std::vector<std::shared_ptr<const ObjectRecord>> earlier)
    : own_(own), earlier_(std::move(earlier)) {
  if (!own.has_other_rows() && !own.has_objects()) earlier_.clear();
}

bool Doubts::Cover(const ObjectName& object) {
  for (const auto& earlier : earlier_) {
    const std::optional<Entry> had = earlier->Find(object);
    if (!had && !earlier->Find(ObjectRecord::kGap)) continue;
    if (own_.has_other_rows()) return true;
    if (!sources_) std::erase_if(sources_.emplace(own_.Entries()), std::mem_fn(&Entry::is_unread));
    if (sources_->empty()) return false;
    // The earlier table got those rows in another way, perhaps from these very sources.
    if (!had || had->is_unread()) return true;
    const auto [repeats, is_new] = repeats_.try_emplace(earlier.get());
    if (is_new) repeats->second = RepeatLoadsOf(*earlier, *sources_);
    return !repeats->second;
  }
  return false;
}

}  // namespace varve::catalog
