#include "catalog/files/earlier_tables.h"

#include <algorithm>
#include <ranges>
#include <set>

namespace varve::catalog {

using Entry = ObjectRecord::Entry;

EarlierTables::EarlierTables(const pb::CheckpointHead& head, const Blobs& blobs) {
  for (const pb::SavedEarlierTable& saved : head.earlier_tables()) {
    tables_.push_back({{saved.schema(), saved.name()},
                       saved.record().table_id(),
                       saved.left(),
                       std::make_shared<ObjectRecord>(saved.record(), blobs)});
  }
}

void EarlierTables::Save(pb::CheckpointHead& head, BlobNumbers& blobs) const {
  for (const Earlier& table : tables_) {
    pb::SavedEarlierTable& saved = *head.add_earlier_tables();
    saved.set_schema(table.name.first);
    saved.set_name(table.name.second);
    saved.set_left(table.left);
    saved.mutable_record()->set_table_id(table.id);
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

void EarlierTables::Add(const TableName& name, TableId table, Version left,
                        std::shared_ptr<const ObjectRecord> record) {
  tables_.push_back({KeyOf(name), 0, left, record});
  if (table != 0) tables_.push_back({KeyOf(name), table, left, std::move(record)});
}

std::shared_ptr<const EarlierTables> EarlierTables::Following(
    TableId before, TableId now, const std::shared_ptr<const ObjectRecord>& record,
    const std::function<bool(const NameKey&)>& is_filled) const {
  std::shared_ptr<EarlierTables> changed;
  for (size_t i = 0; i < tables_.size(); ++i) {
    if (tables_[i].id != before || is_filled(tables_[i].name)) continue;
    if (!changed) changed = std::make_shared<EarlierTables>(*this);
    changed->tables_[i].id = now;
    changed->tables_[i].record = record;
  }
  return changed;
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

Doubts::Moment Doubts::CompletionIn(const ObjectRecord& earlier) {
  const auto [found, is_new] = completions_.try_emplace(&earlier);
  Moment& last = found->second;
  if (!is_new) return last;
  for (const Entry& source : *sources_) {
    std::optional<Entry> had = earlier.FindOldest(source.name);
    if (had && had->content() != source.content()) had = earlier.Find(source.name);
    // Release 0.3.0 stored no digest, and did not note other rows either.
    if (source.digest == 0 || !had || had->content() != source.content()) return last = {kNever, 0};
    last = std::max(last, Moment{had->version, had->first_load != 0 ? had->first_load : UINT64_MAX});
  }
  return last;
}

bool Doubts::Cover(const ObjectName& object) {
  bool has_proof = false;
  for (const auto& earlier : earlier_) {
    if (!earlier->Find(object) && !earlier->Find(ObjectRecord::kGap)) continue;
    if (own_.has_other_rows()) return true;
    if (!sources_) std::erase_if(sources_.emplace(own_.Entries()), std::mem_fn(&Entry::is_unread));
    if (sources_->empty()) return false;
    const std::optional<Entry> first = earlier->FindOldest(object);
    // An entry of 0.3.0 may be of a load or of a mark, so it neither gives a proof nor speaks against a later one.
    if (has_proof && first && first->digest == 0) continue;
    if (!first || first->first_load == 0 || Moment{first->version, first->first_load} < CompletionIn(*earlier))
      return true;
    has_proof = true;
  }
  return false;
}

}  // namespace varve::catalog
