#include "coordinator/system/history_index.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "base/crypto.h"

namespace varve::coordinator {
namespace {

using Run = pb::HistoryIndex::Run;

constexpr int64_t kLastHour = 99'999'999;
// A listing does not tell under which flag a segment was saved, and the first node to sweep may have a mistyped one.
constexpr Duration kLeastRetentionOfListed = 30 * 24h;

auto PlaceOf(const Run& run) { return std::tuple(run.hour(), run.process(), run.first()); }

// The runs must be sorted. Gives their end if none has the segment.
auto Find(auto& runs, const SegmentName& name) {
  const auto after = std::ranges::upper_bound(runs, std::tuple(name.hour, name.process, name.number), {}, PlaceOf);
  if (after == runs.begin()) return runs.end();
  const auto run = std::prev(after);
  return run->hour() == name.hour && run->process() == name.process && name.number <= run->last() ? run : runs.end();
}

SegmentLife LifeOf(const Run& run) { return {Duration(run.saved_by_us()), Duration(run.retention_us())}; }

void SetLife(Run& run, SegmentLife life) {
  run.set_saved_by_us(life.saved_by.count());
  run.set_retention_us(life.retention.count());
}

template <typename Repeated>
bool EraseIf(Repeated& items, const auto& is_erased) {
  const auto erased = std::ranges::remove_if(items, is_erased);
  const bool has_found = !erased.empty();
  items.erase(erased.begin(), erased.end());
  return has_found;
}

}  // namespace

int64_t SegmentName::HourOf(Timestamp time) { return std::clamp<int64_t>(time.time_since_epoch() / 1h, 0, kLastHour); }

std::string SegmentName::Key() const {
  return fmt::format("{}{:08}/{:016x}-{:06}/{:020}", kSegmentPrefix, hour, process, number, revision);
}

SegmentName SegmentName::Successor() const {
  return {hour, process, number, (((revision >> 32) + 1) << 32) | (RandomId() >> 32)};
}

std::optional<SegmentName> SegmentName::OfKey(const std::string& key) {
  const std::vector<std::string_view> parts = absl::StrSplit(key, absl::ByAnyChar("/-"));
  SegmentName name;
  const bool is_read = parts.size() == 6 && absl::SimpleAtoi(parts[2], &name.hour) &&
                       absl::SimpleHexAtoi(parts[3], &name.process) && absl::SimpleAtoi(parts[4], &name.number) &&
                       absl::SimpleAtoi(parts[5], &name.revision);
  return is_read && name.Key() == key ? std::optional(name) : std::nullopt;
}

HistoryIndex HistoryIndex::OfKeys(const std::vector<std::string>& sorted_keys) {
  HistoryIndex index({});
  // Only a segment's highest revision counts, and the others may have statements that were deleted.
  for (const std::string& key : sorted_keys) {
    if (const auto name = SegmentName::OfKey(key)) index.Isolate(*name).set_revision(name->revision);
  }
  index.Tidy();
  index.BeginSweep();
  return index;
}

Run& HistoryIndex::Isolate(const SegmentName& name) {
  auto& runs = *stored_.mutable_runs();
  const auto found = Find(runs, name);
  Run& run = found == runs.end() ? *runs.Add() : *found;
  const Run whole = run;
  run.set_hour(name.hour);
  run.set_process(name.process);
  run.set_first(name.number);
  run.set_last(name.number);
  if (whole.revision() == 0) return run;
  if (whole.first() < name.number) (*runs.Add() = whole).set_last(name.number - 1);
  if (whole.last() > name.number) (*runs.Add() = whole).set_first(name.number + 1);
  return run;
}

void HistoryIndex::Tidy() {
  google::protobuf::RepeatedPtrField<Run> runs;
  runs.Swap(stored_.mutable_runs());
  std::ranges::sort(runs, {}, PlaceOf);
  Run* previous = nullptr;
  for (const Run& run : runs) {
    if (previous != nullptr &&
        PlaceOf(run) == std::tuple(previous->hour(), previous->process(), previous->last() + 1) &&
        previous->revision() == run.revision() && LifeOf(*previous) == LifeOf(run)) {
      previous->set_last(run.last());
      previous->set_last_batch(std::max(previous->last_batch(), run.last_batch()));
    } else {
      previous = &(*stored_.add_runs() = run);
    }
  }
}

std::optional<SegmentName> HistoryIndex::Current(SegmentName name) const {
  const auto run = Find(stored_.runs(), name);
  if (run == stored_.runs().end()) return std::nullopt;
  name.revision = run->revision();
  return name;
}

std::vector<SegmentName> HistoryIndex::Between(Timestamp earliest, Timestamp latest) const {
  std::vector<SegmentName> names;
  for (const Run& run : stored_.runs()) {
    if (run.hour() < SegmentName::HourOf(earliest) || run.hour() > SegmentName::HourOf(latest)) continue;
    for (uint64_t number = run.first(); number <= run.last(); ++number)
      names.push_back({run.hour(), run.process(), number, run.revision()});
  }
  return names;
}

bool HistoryIndex::IsDamaged(const SegmentName& name) const {
  return std::ranges::contains(stored_.damaged(), name.Key());
}

bool HistoryIndex::NoteDamaged(const SegmentName& name) {
  if (!Names(name) || IsDamaged(name)) return false;
  stored_.add_damaged(name.Key());
  return true;
}

bool HistoryIndex::Allows(const Replacement& replacement) const {
  const uint64_t revision = Current(replacement.earlier).transform([](auto name) { return name.revision; }).value_or(0);
  return replacement.sweep == sweep() && revision == replacement.earlier.revision;
}

bool HistoryIndex::Replace(const Replacement& replacement) {
  if (!Allows(replacement)) return false;
  Isolate(replacement.later).set_revision(replacement.later.revision);
  Tidy();
  return true;
}

bool HistoryIndex::Enter(const Batch& batch) {
  if (Excludes(batch.writer) || !Allows(batch.replacement)) return false;
  Run& run = Isolate(batch.replacement.later);
  run.set_revision(batch.replacement.later.revision);
  run.set_last_batch(batch.number);
  SetLife(run, batch.life);
  Tidy();
  return true;
}

// An index that was made from a listing knows no batches, and a deletion may have replaced the batch's object.
bool HistoryIndex::HasEntered(const Batch& batch) const {
  return Names(batch.replacement.later) || std::ranges::any_of(stored_.runs(), [&](const Run& run) {
           return run.process() == batch.replacement.later.process && run.last_batch() >= batch.number;
         });
}

bool HistoryIndex::Excludes(HistoryWriter writer) const {
  return writer <= stored_.last_called_lease() && !std::ranges::contains(stored_.admitted(), writer);
}

bool HistoryIndex::ExcludeAbsent(const RollCall& call) {
  const std::set<HistoryWriter> before(std::from_range, stored_.admitted());
  const catalog::LeaseId last_before = stored_.last_called_lease();
  const catalog::LeaseId last = std::max(last_before, call.last_lease);
  std::set<HistoryWriter> admitted;
  for (const HistoryWriter writer : call.present) {
    if (writer <= last && !Excludes(writer)) admitted.insert(writer);
  }
  // A later roll call may have been noted first.
  admitted.insert(before.upper_bound(call.last_lease), before.end());
  stored_.set_last_called_lease(last);
  stored_.mutable_admitted()->Assign(admitted.begin(), admitted.end());
  return last != last_before || admitted != before;
}

bool HistoryIndex::Admit(HistoryWriter writer) {
  if (!Excludes(writer)) return false;
  stored_.add_admitted(writer);
  return true;
}

bool HistoryIndex::Expire(SegmentLife now) {
  bool has_begun_lives = false;
  for (Run& run : *stored_.mutable_runs()) {
    if (LifeOf(run) != SegmentLife()) continue;
    SetLife(run, {now.saved_by, std::max(now.retention, kLeastRetentionOfListed)});
    has_begun_lives = true;
  }
  const bool has_expired = EraseIf(*stored_.mutable_runs(), [&](const Run& run) {
    const SegmentLife life = LifeOf(run);
    return now.saved_by - life.saved_by > std::max(life.retention, now.retention);
  });
  if (!has_expired) return has_begun_lives;
  EraseIf(*stored_.mutable_damaged(), [&](const std::string& key) { return !Names(SegmentName::OfKey(key).value()); });
  // Otherwise a repeated batch could make its expired segment anew.
  BeginSweep();
  return true;
}

void HistoryIndex::BeginSweep() { stored_.set_sweep(RandomId()); }

}  // namespace varve::coordinator
