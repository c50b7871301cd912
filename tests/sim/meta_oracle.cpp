#include "sim/meta_oracle.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "base/hash.h"
#include "catalog/state/state.h"
#include "meta/format.h"

namespace varve::sim {
namespace {

using catalog::Version;

constexpr Timestamp kStartOfTime{std::chrono::days(20'000)};
// A minority of the clocks may be far ahead, and the others a little.
constexpr Duration kMaxTimestampLead = 500ms;
// A read by time may count a commit that plain reads missed for up to this long.
constexpr Duration kLongestPromptShowing = 1500ms;

}  // namespace

Oracle::Oracle(World& world, Store& store, Duration retention, Duration gc_interval)
    : world_(world), store_(store), retention_(retention), gc_interval_(gc_interval) {
  store.on_created = std::bind_front(&Oracle::SlotCreated, this);
  store.on_deleted = std::bind_front(&Oracle::Deleted, this);
}

Timestamp Oracle::TrueTime() const { return kStartOfTime + world_.now().time_since_epoch(); }

void Oracle::SlotCreated(const std::string& key, const std::string& bytes) {
  const meta::Slot number = meta::KeyNumber(meta::kSlotPrefix, key);
  if (number <= catalog_.slot()) return;  // Created again after truncation.
  const meta::pb::Slot slot = *meta::DecodeSlot(bytes);
  if (number != catalog_.slot() + 1 || slot.previous_hash() != last_slot_hash_) {
    throw Breach("one log: slot {} was built on a slot that is not in the log", number);
  }
  last_slot_hash_ = HashBytes(bytes);
  if (!slot.replicas().empty()) {
    recorded_replicas_.assign(slot.replicas().begin(), slot.replicas().end());
    term_ = number;
  }

  const auto leases_before = open_leases_;
  const Version version_before = catalog_.version();
  const std::vector<catalog::pb::Outcome> outcomes = catalog_.Apply(number, slot.batch());
  bool has_round = false;
  for (const auto& [command, outcome] : std::views::zip(slot.batch().commands(), outcomes)) {
    if (outcome.version() == versions_.size()) Committed(command.commit().write(), outcome.version());
    if (outcome.lease() != 0) open_leases_[outcome.lease()] = command.open_lease().holder();
    has_round |= command.has_round();
  }
  std::erase_if(open_leases_, [this](const auto& lease) { return !catalog_.IsOpen(lease.first); });
  if (has_round) NoteCondemned(leases_before);
  NoteGap(slot, version_before);
  if (catalog_.time() > TrueTime() + kMaxTimestampLead) throw Breach("time: the log's clock ran into the future");
}

void Oracle::NoteGap(const meta::pb::Slot& slot, Version version_before) {
  if (slot.has_batch() && !gaps_after_commits_.empty()) {
    gaps_after_commits_.back().second = std::min(gaps_after_commits_.back().second, TrueTime());
  }
  world_.Trace("slot {} of meta-{} is stamped {} ago", slot.number(), slot.proposer(),
               TrueTime() - Timestamp(Duration(slot.batch().timestamp_us())));
  if (catalog_.version() != version_before) gaps_after_commits_.emplace_back(catalog_.time(), Timestamp::max());
}

bool Oracle::MayBeInDoubt(Timestamp time, Timestamp clocks_behind_until) const {
  return std::ranges::any_of(gaps_after_commits_, [&](const auto& gap) {
    const auto [committed, followed] = gap;
    if (committed < clocks_behind_until && clocks_behind_until < time && time < followed) return true;
    return committed < time && std::max(time, committed + kLongestPromptShowing) - kMaxTimestampLead < followed;
  });
}

void Oracle::Committed(const catalog::pb::Write& write, Version version) {
  const std::string& call = write.user_name();
  world_.Trace("{} makes version {}", call, version);
  if (refused_calls_.contains(call)) throw Breach("outcome: {} committed after its client was told it failed", call);
  if (!version_of_call_.emplace(call, version).second) throw Breach("exactly once: {} committed twice", call);
  if (!write.request_id().empty() && !version_of_request_.emplace(write.request_id(), version).second) {
    throw Breach("exactly once: {} committed twice", write.request_id());
  }

  State next{.tables = versions_.back().tables, .tags = versions_.back().tags, .decided = world_.now()};
  for (const catalog::pb::Operation& operation : write.operations()) {
    if (operation.has_create_tag())
      next.tags[operation.create_tag().tag().name()] = operation.create_tag().tag().version();
    if (operation.has_drop_tag()) next.tags.erase(operation.drop_tag());
    if (!operation.has_table()) continue;
    Files& files = next.tables[operation.table().name()];
    for (const catalog::pb::NewFile& added : catalog::NewFilesOf(operation)) files.push_back(added.file().id());
    for (const auto& removed : operation.rewrite().removed()) {
      if (std::erase(files, removed.id()) != 1) throw Breach("conflict: file {} was removed twice", removed.id());
    }
    if (operation.has_restore()) files = FilesAt(operation.label(), operation.restore().version()).value();
    if (operation.has_clone()) files = FilesAt(operation.label(), operation.clone().version()).value();
    if (operation.has_truncate()) files.clear();
    if (operation.has_mark_published()) Published(operation.table(), files, write.base_version());
    std::ranges::sort(files);
    if (operation.has_drop_table()) next.tables.erase(operation.table().name());
  }
  for (const catalog::FileId file : next.tables | std::views::values | std::views::join) {
    if (witnesses_.contains(file) && last_version_with_.contains(file)) {
      throw Breach("promise 2: version {} brings back file {}, which was condemned", version, file);
    }
    if (!last_version_with_.contains(file) && !store_.Contains(catalog::DataKey(file))) {
      throw Breach("promise 2: version {} names file {}, which is gone", version, file);
    }
    last_version_with_[file] = version;
  }
  versions_.push_back(std::move(next));
  for (const catalog::FileId file : TaggedFiles()) {
    if (witnesses_.contains(file)) throw Breach("tag: version {} tags file {}, which was condemned", version, file);
  }
}

void Oracle::Published(const catalog::pb::TableRef& clone, const Files& files, Version read_at) {
  if (!published_.insert(clone.id()).second) throw Breach("publish: clone {} was published twice", clone.id());
  if (files != FilesAt(clone.name(), read_at))
    throw Breach("publish: a change of clone {} since version {} was left out", clone.id(), read_at);
}

Files Oracle::TaggedFiles() const {
  Files files;
  for (const Version version : versions_.back().tags | std::views::values)
    files.append_range(versions_[version].tables | std::views::values | std::views::join);
  return files;
}

void Oracle::RefusedTag(const std::string& name, Version seen_at) const {
  const auto has_it = [&](const State& state) { return state.tags.contains(name); };
  if (std::ranges::all_of(versions_ | std::views::drop(seen_at), has_it)) throw Breach("tag: {} was refused", name);
}

void Oracle::NoteCondemned(const std::map<catalog::LeaseId, std::string>& leases_before) {
  for (const catalog::FileId file : catalog_.Condemned(SIZE_MAX)) {
    const auto [witnesses, is_new] = witnesses_.try_emplace(file);
    for (const auto& [lease, holder] : leases_before) {
      if (is_new && open_leases_.contains(lease)) witnesses->second.insert(holder);
    }
  }
}

bool Oracle::HasLeftRetention(Version version) const {
  return version + 1 < versions_.size() && world_.now() >= versions_[version + 1].decided + retention_;
}

void Oracle::Deleted(const std::string& key) const {
  if (std::ranges::contains(TaggedFiles(), catalog::ParseDataKey(key).value_or(0)))
    throw Breach("tag: {} was deleted while a tag kept it", key);
  const auto last = last_version_with_.find(catalog::ParseDataKey(key).value_or(0));
  if (last != last_version_with_.end() && !HasLeftRetention(last->second)) {
    throw Breach("promise 4: {} was deleted while version {} was in retention", key, last->second);
  }
}

void Oracle::Acknowledged(const catalog::pb::Write& write, meta::Committed committed) {
  const auto& made = committed.repeated ? version_of_request_ : version_of_call_;
  const auto truth = made.find(committed.repeated ? write.request_id() : write.user_name());
  if (truth == made.end() || truth->second != committed.version) {
    throw Breach("promise 2: {} was acknowledged as version {}, which the log does not say", write.user_name(),
                 committed.version);
  }
  floor_.acknowledged = std::max(floor_.acknowledged, committed.version);
}

void Oracle::Refused(const catalog::pb::Write& write, const Error& error) {
  if (error.code() == sqlstate::kOutcomeUnknown) return;
  if (version_of_call_.contains(write.user_name())) {
    throw Breach("outcome: {} committed, but its client got {}", write.user_name(), error.code());
  }
  refused_calls_.insert(write.user_name());
}

void Oracle::Pinned(Floor at_start, Version version) {
  if (version >= versions_.size()) throw Breach("promise 1: read version {}, which is not in the log", version);
  if (version < at_start.acknowledged) {
    throw Breach("promise 2: read version {} after {} was acknowledged", version, at_start.acknowledged);
  }
  if (version < at_start.seen) throw Breach("promise 3: read version {} after {} was seen", version, at_start.seen);
  floor_.seen = std::max(floor_.seen, version);
  last_read_began_[version] = std::max(last_read_began_[version], at_start.taken_at);
}

std::optional<Files> Oracle::FilesAt(const std::string& table, Version at) const {
  const auto& tables = versions_.at(at).tables;
  return tables.contains(table) ? std::optional(tables.at(table)) : std::nullopt;
}

void Oracle::Found(const std::string& table, Version at, std::optional<Files> files, Instant pinned) {
  if (files) std::ranges::sort(*files);
  if (files != FilesAt(table, at)) throw Breach("promise 1: table {} has the wrong files at version {}", table, at);
  // The window of a table's content ends when that table changes.
  Version replaced = at + 1;
  while (replaced < versions_.size() && FilesAt(table, replaced) == files) ++replaced;
  if (!files || replaced == versions_.size()) return;
  const Instant since = std::max(versions_[replaced].decided, prompt_since_);
  if (pinned > since && pinned - since > retention_ + 2 * gc_interval_) {
    throw Breach("promise 4: version {} of {} was still read {} after its window", at, table,
                 pinned - since - retention_);
  }
}

void Oracle::Expired(Version at) const {
  if (!HasLeftRetention(at)) throw Breach("promise 4: version {} was refused inside its window", at);
}

void Oracle::Scanned(const std::string& holder, Version at, const Files& files) const {
  for (const catalog::FileId file : files) {
    if (store_.Contains(catalog::DataKey(file))) continue;
    // The query fails, which it may only if its coordinator had lost its lease.
    if (!witnesses_.contains(file) || witnesses_.at(file).contains(holder)) {
      throw Breach("promise 1: file {} of version {} was deleted under a query of {}", file, at, holder);
    }
  }
}

bool Oracle::StoreHoldsOnlyCurrentFiles() const {
  auto needed = versions_.back().tables | std::views::values | std::views::join |
                std::views::transform(catalog::DataKey) | std::ranges::to<std::vector>();
  needed.append_range(TaggedFiles() | std::views::transform(catalog::DataKey));
  std::ranges::sort(needed);
  needed.erase(std::ranges::unique(needed).begin(), needed.end());
  return store_.Keys(catalog::kDataPrefix) == needed;
}

void Oracle::Finish(Timestamp clocks_behind_until) const {
  std::map<Version, Timestamp> timestamps;
  for (const catalog::pb::HistoryRecord& row : catalog_.state().history.items()) {
    timestamps[row.version()] = Timestamp(Duration(row.committed_at_us()));
  }
  const auto in_order = timestamps | std::views::values | std::ranges::to<std::vector>();
  if (std::ranges::adjacent_find(in_order, std::greater_equal()) != in_order.end()) {
    throw Breach("time: commit timestamps do not strictly increase");
  }
  for (const auto& [time, version] : resolved_times_) {
    const Version truth = std::ranges::upper_bound(in_order, time) - in_order.begin();
    if (version != truth) throw Breach("time: a time was read as version {}, but version {} has it", version, truth);
    // Reads are timed by the true clock, which does not compare with a timestamp from clocks that were behind.
    if (version == 0 || time == in_order[version - 1] || in_order[version - 1] <= clocks_behind_until) continue;
    const Timestamp shown_by = std::max(time, in_order[version - 1] + kLongestPromptShowing) + kMaxTimestampLead;
    for (const auto& [read, began] : last_read_began_) {
      if (read < version && began > shown_by) {
        throw Breach("time: a time was read as version {}, but a read that began later got version {}", version, read);
      }
    }
  }
}

}  // namespace varve::sim
