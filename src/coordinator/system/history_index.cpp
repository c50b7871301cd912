#include "coordinator/system/history_index.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <ranges>

namespace varve::coordinator {
namespace {

using Run = pb::HistoryIndex::Run;

constexpr int64_t kLastHour = 99'999'999;
// A listing does not tell under which flag a segment was saved, and the first node to sweep may have a mistyped one.
constexpr Duration kLeastRetentionOfListed = 30 * 24h;

auto KeysOf(const Run& run) {
  return std::views::iota(run.first(), run.last() + 1) | std::views::transform([&run](uint64_t number) {
           return SegmentName{run.hour(), run.process(), number, run.revision()}.Key();
         });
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
  const std::string key = fmt::format("{}{:08}/{:016x}-{:06}", kSegmentPrefix, hour, process, number);
  return revision == 0 ? key : fmt::format("{}/{:020}", key, revision);
}

std::optional<SegmentName> SegmentName::OfKey(const std::string& key) {
  const std::vector<std::string_view> parts = absl::StrSplit(key, absl::ByAnyChar("/-"));
  SegmentName name;
  const bool is_read = parts.size() >= 5 && absl::SimpleAtoi(parts[2], &name.hour) &&
                       absl::SimpleHexAtoi(parts[3], &name.process) && absl::SimpleAtoi(parts[4], &name.number) &&
                       (parts.size() == 5 || absl::SimpleAtoi(parts[5], &name.revision));
  return is_read && name.Key() == key ? std::optional(name) : std::nullopt;
}

HistoryIndex HistoryIndex::OfKeys(const std::vector<std::string>& sorted_keys) {
  HistoryIndex index({});
  Run* previous = nullptr;
  for (const std::string& key : sorted_keys) {
    const std::optional<SegmentName> name = SegmentName::OfKey(key);
    if (!name) continue;
    // Only a segment's highest revision counts, and the others may have statements that were deleted.
    if (previous != nullptr && previous->revision() != 0 && previous->hour() == name->hour &&
        previous->process() == name->process && previous->last() == name->number) {
      previous->set_is_expired(true);
    }
    previous = &index.Add(*name, {});
  }
  return index;
}

Run& HistoryIndex::Add(const SegmentName& name, SegmentLife life) {
  auto runs = *stored_.mutable_runs() | std::views::reverse;
  const auto latest = name.revision != 0 ? runs.end() : std::ranges::find(runs, name.process, &Run::process);
  const bool goes_on = latest != runs.end() && latest->hour() == name.hour && latest->last() + 1 == name.number &&
                       LifeOf(*latest) == life && !latest->is_expired();
  Run& run = goes_on ? *latest : *stored_.add_runs();
  run.set_last(name.number);
  if (goes_on) return run;
  run.set_hour(name.hour);
  run.set_process(name.process);
  run.set_first(name.number);
  run.set_revision(name.revision);
  SetLife(run, life);
  return run;
}

const Run* HistoryIndex::Find(const std::string& key) const {
  const SegmentName name = SegmentName::OfKey(key).value();
  const auto found = std::ranges::find_if(stored_.runs(), [&](const Run& run) {
    return run.hour() == name.hour && run.process() == name.process && run.first() <= name.number &&
           name.number <= run.last() && run.revision() == name.revision;
  });
  return found == stored_.runs().end() ? nullptr : &*found;
}

std::vector<HistoryIndex::Segment> HistoryIndex::Between(Timestamp earliest, Timestamp latest) const {
  std::vector<const Run*> runs;
  std::set<std::pair<int64_t, uint64_t>> repeating;
  for (const Run& run : stored_.runs()) {
    if (run.is_expired() || run.hour() < SegmentName::HourOf(earliest) || run.hour() > SegmentName::HourOf(latest))
      continue;
    runs.push_back(&run);
    if (run.may_repeat()) repeating.emplace(run.hour(), run.process());
  }
  std::ranges::sort(runs, {}, [](const Run* run) { return std::tuple(run->hour(), run->process(), run->first()); });
  std::vector<Segment> segments;
  for (const Run* run : runs) {
    for (std::string key : KeysOf(*run))
      segments.push_back({std::move(key), repeating.contains({run->hour(), run->process()})});
  }
  return segments;
}

bool HistoryIndex::MayBeAbsent(const std::string& key) const {
  const Run* run = Find(key);
  return run == nullptr || run->is_expired() || std::ranges::contains(stored_.damaged(), key);
}

bool HistoryIndex::NoteDamaged(const std::string& key) {
  if (MayBeAbsent(key)) return false;
  stored_.add_damaged(key);
  return true;
}

bool HistoryIndex::Open(HistoryWriter writer, const SegmentName& name, SegmentLife life, bool after_failure) {
  const std::string key = name.Key();
  if (std::ranges::contains(stored_.open(), key, &pb::HistoryIndex::Open::key)) return false;
  // An index that was made from a listing may have the segment already.
  if (Find(key) == nullptr) Add(name, life);
  for (Run& run : *stored_.mutable_runs()) {
    if (run.process() != name.process) continue;
    if (LifeOf(run) == SegmentLife()) SetLife(run, life);
    if (after_failure && run.hour() == name.hour) run.set_may_repeat(true);
  }
  for (pb::HistoryIndex::Open& earlier : *stored_.mutable_open()) {
    if (after_failure && earlier.writer() == writer) earlier.set_is_abandoned(true);
  }
  EraseIf(*stored_.mutable_open(), [&](const auto& open) { return open.writer() == writer && !open.is_abandoned(); });
  pb::HistoryIndex::Open& open = *stored_.add_open();
  open.set_writer(writer);
  open.set_key(key);
  return true;
}

bool HistoryIndex::MayAppend(HistoryWriter writer, const std::string& key) const {
  return !Excludes(writer) && !MayBeAbsent(key) && std::ranges::any_of(stored_.open(), [&](const auto& open) {
    return open.key() == key && !open.is_abandoned();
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
  for (pb::HistoryIndex::Open& open : *stored_.mutable_open()) {
    if (Excludes(open.writer())) open.set_is_abandoned(true);
  }
  return last != last_before || admitted != before;
}

bool HistoryIndex::Admit(HistoryWriter writer) {
  if (!Excludes(writer)) return false;
  stored_.add_admitted(writer);
  return true;
}

std::set<std::string> HistoryIndex::Unsettled() const {
  std::set<std::string> keys;
  for (const pb::HistoryIndex::Open& open : stored_.open()) {
    if (open.is_abandoned() || Excludes(open.writer())) keys.insert(open.key());
  }
  return keys;
}

bool HistoryIndex::NoteSettled(const std::set<std::string>& keys) {
  return EraseIf(*stored_.mutable_open(), [&](const auto& open) { return keys.contains(open.key()); });
}

bool HistoryIndex::Expire(SegmentLife now) {
  bool has_changed = false;
  for (Run& run : *stored_.mutable_runs()) {
    const SegmentLife life = LifeOf(run);
    if (life == SegmentLife()) {
      SetLife(run, {now.saved_by, std::max(now.retention, kLeastRetentionOfListed)});
      has_changed = true;
    } else if (!run.is_expired() && now.saved_by - life.saved_by > std::max(life.retention, now.retention)) {
      run.set_is_expired(true);
      has_changed = true;
    }
  }
  return has_changed;
}

std::set<std::string> HistoryIndex::Expired() const {
  std::set<std::string> keys;
  for (const Run& run : stored_.runs() | std::views::filter(&Run::is_expired)) keys.insert_range(KeysOf(run));
  return keys;
}

bool HistoryIndex::NoteDeleted(const std::set<std::string>& keys) {
  NoteSettled(keys);
  EraseIf(*stored_.mutable_damaged(), [&](const std::string& key) { return keys.contains(key); });
  return EraseIf(*stored_.mutable_runs(),
                 [&](const Run& run) { return run.is_expired() && keys.contains(KeysOf(run).front()); });
}

}  // namespace varve::coordinator
