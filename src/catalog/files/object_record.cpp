#include "catalog/files/object_record.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cstring>
#include <ranges>

#include "base/error.h"

namespace varve::catalog {

using Entry = ObjectRecord::Entry;
static_assert(sizeof(Entry) == 32, "Checkpoints have these bytes.");

Entry ObjectRecord::Run::operator[](size_t index) const {
  Entry entry;
  std::memcpy(&entry, blob->data() + index * sizeof entry, sizeof entry);
  return entry;
}

ObjectRecord::Run ObjectRecord::RunOf(std::span<const Entry> entries, Version through) {
  return {MakeBlob({reinterpret_cast<const char*>(entries.data()), entries.size_bytes()}), through};
}

std::vector<Entry> ObjectRecord::Merged(std::span<const Run> runs) {
  std::vector<Entry> merged;
  for (const Run& run : runs | std::views::reverse) {
    const auto newer = std::ssize(merged);
    merged.reserve(newer + run.size());
    for (size_t i = 0; i < run.size(); ++i) {
      if (const Entry entry = run[i]; entry.version <= run.through) merged.push_back(entry);
    }
    std::ranges::inplace_merge(merged, merged.begin() + newer, {}, &Entry::name);
  }
  return merged;
}

ObjectRecord::ObjectRecord(const pb::SavedObjectRecord& saved, const Blobs& blobs) : last_forgot_(saved.last_forgot()) {
  for (const pb::SavedObjectRecord::Run& run : saved.runs()) runs_.push_back({blobs.at(run.blob()), run.through()});
}

void ObjectRecord::Save(pb::SavedObjectRecord& saved, BlobNumbers& blobs) const {
  saved.set_last_forgot(last_forgot_);
  for (const Run& run : runs_) {
    pb::SavedObjectRecord::Run& saved_run = *saved.add_runs();
    saved_run.set_blob(blobs.Of(run.blob));
    saved_run.set_through(run.through);
  }
}

std::optional<Entry> ObjectRecord::Find(const ObjectName& name) const {
  for (const Run& run : runs_ | std::views::reverse) {
    const auto places = std::views::iota(size_t{0}, run.size());
    for (const size_t place : std::ranges::equal_range(places, name, {}, [&](size_t i) { return run[i].name; })) {
      const Entry entry = run[place];
      if (entry.version <= run.through) return entry.tag == 0 ? std::nullopt : std::optional(entry);
    }
  }
  return std::nullopt;
}

std::vector<Entry> ObjectRecord::Entries() const {
  std::vector<Entry> entries = Merged(runs_);
  entries.erase(std::ranges::unique(entries, {}, &Entry::name).begin(), entries.end());
  std::erase_if(entries, [](const Entry& entry) { return entry.tag == 0; });
  return entries;
}

ObjectRecord ObjectRecord::At(Version version) const {
  ObjectRecord past = *this;
  for (Run& run : past.runs_) run.through = std::min(run.through, version);
  return past;
}

std::vector<Entry> ObjectRecord::WayTo(const ObjectRecord& wanted) const {
  const std::vector<Entry> from = Entries();
  const std::vector<Entry> to = wanted.Entries();
  std::vector<Entry> way;
  std::ranges::set_difference(from, to, std::back_inserter(way), {}, &Entry::name, &Entry::name);
  for (Entry& entry : way) entry.tag = 0;
  const auto with_tag = [](const Entry& entry) { return std::pair(entry.name, entry.tag); };
  std::ranges::set_difference(to, from, std::back_inserter(way), {}, with_tag, with_tag);
  return way;
}

// Each run has over twice the entries of the next, so there are few, and an entry is seldom copied.
void ObjectRecord::Add(std::vector<Entry> entries, Version version) {
  if (entries.empty()) return;
  for (Entry& entry : entries) entry.version = version;
  std::ranges::sort(entries, {}, &Entry::name);
  runs_.push_back(RunOf(entries, version));
  size_t first = runs_.size() - 1;
  for (size_t count = entries.size(); first > 0 && runs_[first - 1].size() <= 2 * count;)
    count += runs_[--first].size();
  if (first + 1 == runs_.size()) return;
  runs_[first] = RunOf(Merged(std::span(runs_).subspan(first)), version);
  runs_.resize(first + 1);
}

void ObjectRecord::Forget(std::vector<ObjectName> names, Version version) {
  if (names.empty()) return;
  last_forgot_ = version;
  std::ranges::sort(names);
  const auto is_named = [&](const Entry& entry) { return std::ranges::binary_search(names, entry.name); };
  for (const Run& run : std::exchange(runs_, {})) {
    std::vector<Entry> kept = Merged({&run, 1});
    if (std::erase_if(kept, is_named) == 0) {
      runs_.push_back(run);
    } else if (!kept.empty()) {
      runs_.push_back(RunOf(kept, run.through));
    }
  }
}

ObjectRecords::ObjectRecords(const pb::CheckpointHead& head, const Blobs& blobs) {
  for (const pb::SavedObjectRecord& saved : head.object_records()) {
    Set(saved.table_id(), std::make_shared<ObjectRecord>(saved, blobs));
  }
}

void ObjectRecords::Save(pb::CheckpointHead& head, BlobNumbers& blobs) const {
  for (const auto& [table, record] : by_table_) {
    pb::SavedObjectRecord& saved = *head.add_object_records();
    saved.set_table_id(table);
    record->Save(saved, blobs);
  }
}

std::shared_ptr<const ObjectRecord> ObjectRecords::Of(TableId table) const {
  const auto found = by_table_.find(table);
  return found == by_table_.end() ? nullptr : found->second;
}

size_t ObjectRecords::CountEntries() const {
  absl::flat_hash_set<const void*> seen;
  size_t count = 0;
  for (const auto& [table, record] : by_table_) {
    for (const ObjectRecord::Run& run : record->runs_) count += seen.insert(run.blob.get()).second ? run.size() : 0;
  }
  return count;
}

void ObjectRecorder::Load(ObjectRecord& record, const pb::ObjectChange& change) {
  std::vector<ObjectName> forgotten;
  for (int i = 0; i + 1 < change.forgotten_size(); i += 2) {
    forgotten.push_back({change.forgotten(i), change.forgotten(i + 1)});
  }
  entries_ -= std::min(entries_, forgotten.size());
  record.Forget(std::move(forgotten), version_);
  std::vector<Entry> taken;
  for (int i = 0; i + 2 < change.taken_size(); i += 3) {
    const Entry entry{{change.taken(i), change.taken(i + 1)}, change.taken(i + 2)};
    const std::optional<Entry> had = record.Find(entry.name);
    if (had && change.must_be_new()) {
      throw Error(sqlstate::kWriteConflict, "another load took some of these objects meanwhile; nothing was committed");
    }
    if (entry.tag != (had ? had->tag : 0)) taken.push_back(entry);
  }
  if (change.must_be_new() && !taken.empty() && entries_ + taken.size() > ObjectRecords::kMostEntries) {
    throw Error(sqlstate::kLimitExceeded,
                "all tables together may remember {} loaded objects, and these would be more; nothing was loaded. "
                "Delete old objects from the store and COPY their pattern with FORGET_DELETED, or drop a table",
                ObjectRecords::kMostEntries);
  }
  AddOrLeaveGap(record, std::move(taken));
}

void ObjectRecorder::Restore(ObjectRecord& record, const ObjectRecord& past) {
  AddOrLeaveGap(record, record.WayTo(past));
}

void ObjectRecorder::AddOrLeaveGap(ObjectRecord& record, std::vector<Entry> entries) {
  if (!entries.empty() && entries_ + entries.size() > ObjectRecords::kMostEntries) {
    if (record.Find(ObjectRecord::kGap)) return;
    entries = {{ObjectRecord::kGap, 1}};
  }
  entries_ += entries.size();
  record.Add(std::move(entries), version_);
}

}  // namespace varve::catalog
