#include "catalog/files/object_record.h"

#include <algorithm>
#include <cstring>
#include <ranges>

#include "base/error.h"

namespace varve::catalog {

using Entry = ObjectRecord::Entry;
static_assert(sizeof(Entry) == 32, "Checkpoints have these bytes.");

ObjectRecord::Run::Run(Blob entries, Version last) : blob(std::move(entries)), through(last) {
  for (size_t i = 0; i < size(); ++i) {
    const Entry entry = (*this)[i];
    if (entry.tag != kForgotten) continue;
    ++forgotten;
    first_forgotten = std::min<Version>(first_forgotten, entry.version);
  }
}

Entry ObjectRecord::Run::operator[](size_t index) const {
  Entry entry;
  std::memcpy(&entry, blob->data() + index * sizeof entry, sizeof entry);
  return entry;
}

auto ObjectRecord::Run::PlacesOf(const ObjectName& name) const {
  return std::ranges::equal_range(std::views::iota(size_t{0}, size()), name, {},
                                  [&](size_t i) { return (*this)[i].name; });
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

ObjectRecord::ObjectRecord(const pb::SavedObjectRecord& saved, const Blobs& blobs)
    : last_forgot_(saved.last_forgot()),
      rows_as_of_(saved.rows_as_of()),
      as_of_since_(saved.as_of_since()),
      as_of_until_(saved.as_of_until()) {
  for (const pb::SavedObjectRecord::Run& run : saved.runs()) runs_.emplace_back(blobs.at(run.blob()), run.through());
  old_notes_.set_last_other_rows(saved.last_other_rows());
  old_notes_.set_last_other_change(saved.last_other_change());
  old_notes_.set_named(saved.named());
  *old_notes_.mutable_undone() = saved.undone();
}

void ObjectRecord::Save(pb::SavedObjectRecord& saved, BlobNumbers& blobs) const {
  saved.MergeFrom(old_notes_);
  saved.set_last_forgot(last_forgot_);
  saved.set_rows_as_of(rows_as_of_);
  saved.set_as_of_since(as_of_since_);
  saved.set_as_of_until(as_of_until_);
  for (const Run& run : runs_) {
    pb::SavedObjectRecord::Run& saved_run = *saved.add_runs();
    saved_run.set_blob(blobs.Of(run.blob));
    saved_run.set_through(run.through);
  }
}

std::optional<Entry> ObjectRecord::Find(const ObjectName& name, Version at) const {
  for (const Run& run : runs_ | std::views::reverse) {
    for (const size_t place : run.PlacesOf(name)) {
      const Entry entry = run[place];
      if (entry.version <= std::min(run.through, at)) return entry.is_had() ? std::optional(entry) : std::nullopt;
    }
  }
  return std::nullopt;
}

std::optional<Entry> ObjectRecord::FindOldest(const ObjectName& name, Version after) const {
  for (const Run& run : runs_) {
    for (const size_t place : run.PlacesOf(name) | std::views::reverse) {
      if (const Entry entry = run[place]; entry.version > after && entry.version <= run.through) return entry;
    }
  }
  return std::nullopt;
}

std::optional<Version> ObjectRecord::FirstLoad(const ObjectName& name) const {
  if (!Find(name)) return std::nullopt;
  Version first = kNever;
  for (const Run& run : runs_) {
    for (const size_t place : run.PlacesOf(name)) {
      const Entry entry = run[place];
      if (entry.version > run.through || !entry.is_had()) continue;
      // An entry without a digest may be a mark of 0.3.0.
      first = std::min<Version>(first, entry.is_unread() || entry.digest == 0 ? 0 : entry.version);
    }
  }
  return first;
}

std::vector<Entry> ObjectRecord::FirstLoads() const {
  std::vector<Entry> firsts;
  for (const Entry& entry : Entries()) {
    if (entry.name == kOtherRows) continue;
    firsts.push_back({entry.name, entry.tag});
    firsts.back().version = *FirstLoad(entry.name);
  }
  return firsts;
}

void ObjectRecord::NoteRowsAsOf(Version as_of, Version version) {
  rows_as_of_ = as_of;
  as_of_since_ = version;
  as_of_until_ = kNever;
}

std::vector<Entry> ObjectRecord::Entries() const {
  std::vector<Entry> entries = Merged(runs_);
  entries.erase(std::ranges::unique(entries, {}, &Entry::name).begin(), entries.end());
  std::erase_if(entries, [](const Entry& entry) { return !entry.is_had(); });
  return entries;
}

std::vector<Entry> ObjectRecord::TakenAfter(Version version) const {
  std::vector<Entry> entries = Merged(runs_);
  std::erase_if(entries, [&](const Entry& entry) {
    return entry.version <= version || !entry.is_had() || entry.note == kRenewed;
  });
  entries.erase(std::ranges::unique(entries, {}, &Entry::name).begin(), entries.end());
  return entries;
}

bool ObjectRecord::has_objects() const {
  for (const Run& run : runs_ | std::views::reverse) {
    for (size_t i = 0; i < run.size(); ++i) {
      if (const Entry entry = run[i]; entry.name != kOtherRows && entry.is_had() && Find(entry.name)) return true;
    }
  }
  return false;
}

bool ObjectRecord::HasEntryOf(Version version) const {
  return std::ranges::any_of(Merged(runs_), [&](const Entry& entry) { return entry.version == version; });
}

bool ObjectRecord::HasForgottenBy(Version version) const {
  return std::ranges::any_of(runs_,
                             [&](const Run& run) { return run.first_forgotten <= std::min(run.through, version); });
}

ObjectRecord ObjectRecord::WithoutForgotten(Version version) const {
  std::vector<Entry> kept;
  std::optional<ObjectName> gone;
  for (const Entry& entry : Merged(runs_)) {
    if (entry.tag == kForgotten && entry.version <= version) gone = entry.name;
    if (entry.name != gone) kept.push_back(entry);
  }
  ObjectRecord smaller = *this;
  smaller.runs_.clear();
  if (!kept.empty()) smaller.runs_ = {RunOf(kept, std::ranges::max(runs_, {}, &Run::through).through)};
  return smaller;
}

ObjectRecord ObjectRecord::At(Version version) const {
  ObjectRecord past = *this;
  for (Run& run : past.runs_) run.through = std::min(run.through, version);
  if (as_of_until_ > version) past.as_of_until_ = as_of_since_ <= version ? kNever : 0;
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
  runs_.erase(runs_.begin() + static_cast<ptrdiff_t>(first) + 1, runs_.end());
}

void ObjectRecord::Erase(std::vector<ObjectName> names, Version version) {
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

void RequireNoneForgotten(const ObjectRecord* record, Version since) {
  if (record == nullptr || record->last_forgot() <= since) return;
  throw Error(sqlstate::kWriteConflict,
              "the table was restored or forgot some objects meanwhile; nothing was committed");
}

std::vector<Entry> TakenBy(const pb::ObjectChange& change) {
  std::vector<Entry> taken;
  for (int i = 0; i + 2 < change.taken_size(); i += 3) {
    taken.push_back({{change.taken(i), change.taken(i + 1)}, change.taken(i + 2)});
    if (i / 3 < change.digests_size()) taken.back().digest = change.digests(i / 3);
  }
  return taken;
}

std::vector<Entry> ForgottenBy(const pb::ObjectChange& change) {
  std::vector<Entry> forgotten;
  for (int i = 0; i + 1 < change.forgotten_size(); i += 2) {
    forgotten.push_back({{change.forgotten(i), change.forgotten(i + 1)}});
  }
  return forgotten;
}

std::vector<ObjectName> NamesForgottenBy(const pb::ObjectChange& change) {
  std::vector<ObjectName> names;
  for (const Entry& entry : ForgottenBy(change)) names.push_back(entry.name);
  for (const Entry& entry : TakenBy(change)) {
    if (!entry.is_had()) names.push_back(entry.name);
  }
  return names;
}

size_t EntryCounter::Add(const ObjectRecord& record) {
  const size_t before = entries_;
  for (const ObjectRecord::Run& run : record.runs_) {
    if (!seen_.insert(run.blob).second) continue;
    entries_ += run.size();
    forgotten_ += run.forgotten;
  }
  return entries_ - before;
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

EntryCounter ObjectRecords::Counted() const {
  EntryCounter counter;
  for (const auto& record : by_table_ | std::views::values) counter.Add(*record);
  return counter;
}

void ObjectRecords::Collect(const std::function<std::optional<Version>(TableId)>& oldest_kept) {
  std::erase_if(by_table_, [&](const auto& entry) { return !oldest_kept(entry.first); });
  for (auto& [table, record] : by_table_) {
    const Version oldest = *oldest_kept(table);
    if (record->HasForgottenBy(oldest)) record = std::make_shared<ObjectRecord>(record->WithoutForgotten(oldest));
  }
}

void ObjectRecorder::Load(ObjectRecord& record, const pb::ObjectChange& change, uint64_t number) {
  Forget(record, ForgottenBy(change));
  Renew(record, change);
  const bool is_ordered = number > 0 && keeps_past_ && !record.Find(ObjectRecord::kGap);
  std::vector<Entry> taken;
  std::vector<Entry> repeated;
  for (Entry& entry : TakenBy(change)) {
    const std::optional<Entry> had = record.Find(entry.name);
    if (had && change.must_be_new()) {
      throw Error(sqlstate::kWriteConflict, "another load took some of these objects meanwhile; nothing was committed");
    }
    if (is_ordered && !entry.is_unread() && !record.FindOldest(entry.name))
      entry.note = std::min(number, ObjectRecord::kLastLoadNumber);
    if (notes_loads_ && change.must_be_new() && !change.reloads()) entry.note = ObjectRecord::kFoundNew;
    const bool is_read = entry.is_had() && !entry.is_unread() && entry.name != ObjectRecord::kGap;
    // A mark does not undo that rows came from the object.
    if (had && entry.is_unread() && !had->is_unread())
      entry.digest = had->content() == entry.content() ? had->digest : 0;
    if (entry.tag != (had ? had->tag : 0) || (had && had->is_unread() != entry.is_unread())) {
      taken.push_back(entry);
    } else if (notes_loads_ && is_read) {
      repeated.push_back(entry);
    }
  }
  Supersede(record, std::move(repeated));
  if (change.must_be_new() && !taken.empty() && entries_ + taken.size() > ObjectRecords::kMostEntries) {
    throw Error(sqlstate::kLimitExceeded,
                "all tables together may remember {} loaded objects, and these would be more; nothing was loaded. "
                "Delete old objects from the store and COPY their pattern with FORGET_DELETED, or drop a table",
                ObjectRecords::kMostEntries);
  }
  AddOrLeaveGap(record, std::move(taken));
}

void ObjectRecorder::Restore(ObjectRecord& record, const ObjectRecord& past) {
  std::vector<Entry> way = record.WayTo(past);
  for (Entry& entry : way) entry.note = 0;
  if (keeps_past_) {
    const auto lacking = std::ranges::stable_partition(way, &Entry::is_had);
    Forget(record, std::ranges::to<std::vector>(lacking));
    way.erase(lacking.begin(), lacking.end());
  }
  AddOrLeaveGap(record, std::move(way));
}

void ObjectRecorder::Renew(ObjectRecord& record, const pb::ObjectChange& change) const {
  std::vector<Entry> renewed;
  for (int i = 0; i + 3 < change.renewed_size(); i += 4) {
    const std::optional<Entry> had = record.Find({change.renewed(i), change.renewed(i + 1)});
    if (!had) continue;
    renewed.push_back({.name = had->name, .tag = change.renewed(i + 2), .digest = change.renewed(i + 3)});
    if (notes_loads_) renewed.back().note = ObjectRecord::kRenewed;
  }
  Supersede(record, std::move(renewed));
}

// The old entries go as forgotten ones do, so this takes no room. No load can be misled, so it is no conflict.
void ObjectRecorder::Supersede(ObjectRecord& record, std::vector<Entry> entries) const {
  std::vector<Entry> old;
  old.reserve(entries.size());
  for (const Entry& entry : entries) old.push_back({entry.name, ObjectRecord::kForgotten});
  record.Add(std::move(old), version_);
  record.Add(std::move(entries), version_);
}

void ObjectRecorder::Forget(ObjectRecord& record, std::vector<Entry> entries) {
  if (keeps_past_) std::erase_if(entries, [&](const Entry& entry) { return !record.Find(entry.name); });
  if (entries.empty()) return;
  entries_ -= std::min(entries_, entries.size());
  if (!keeps_past_) {
    return record.Erase(entries | std::views::transform(&Entry::name) | std::ranges::to<std::vector>(), version_);
  }
  for (Entry& entry : entries) entry.tag = ObjectRecord::kForgotten;
  record.Add(std::move(entries), version_);
  record.last_forgot_ = version_;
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
