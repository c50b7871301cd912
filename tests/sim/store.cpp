#include "sim/store.h"

#include "base/files.h"
#include "store/outage.h"

namespace varve::sim {
namespace {

constexpr size_t kBlockBytes = size_t{32} << 10;

size_t BlocksOf(std::string_view bytes) { return (bytes.size() + kBlockBytes - 1) / kBlockBytes; }

}  // namespace

void Store::Request(Process& caller, Call call, std::move_only_function<void(bool)> done) {
  auto answer = [this, asked = world_.now(), done = std::move(done)](bool succeeded) mutable {
    if (succeeded && world_.now() - asked > 900ms) last_slow_answer_ = world_.now();
    done(succeeded);
  };
  auto arrive = [this, &caller, life = caller.life(), call = std::move(call), done = std::move(answer)]() mutable {
    const bool succeeded = Serve(caller, call);
    if (caller.life() == life)
      caller.After(Delay(), [succeeded, done = std::move(done)]() mutable { done(succeeded); });
  };
  // A request that is on the wire outlives its sender. One that is not waits out a pause, and dies with it.
  if (world_.random.Chance(0.5)) {
    world_.After(Delay(), std::move(arrive));
  } else {
    caller.After(Delay(), std::move(arrive));
  }
}

bool Store::Serve(const Process& caller, const Call& call) {
  if (cuts_.contains(nullptr) || cuts_.contains(&caller)) return false;
  fate_ = world_.random.Chance(conditions.faults)
              ? world_.random.OneOf({Fate::kRefused, Fate::kReplyLost, Fate::kLandsLate})
              : Fate::kServed;
  reports_failure_ = fate_ != Fate::kServed;
  may_write_ = &caller != refused_writer;
  try {
    call(*this);
  } catch (const Error& error) {
    if (!store::IsFull(error)) throw;
    return false;
  }
  return !reports_failure_;
}

Duration Store::Delay() {
  const Duration stall = world_.random.Chance(conditions.stalls) ? world_.random.Between(0s, conditions.max_stall) : 0s;
  return stall + world_.random.Between(conditions.min_delay, conditions.max_delay);
}

size_t Store::Used() const {
  size_t blocks = 0;
  for (const auto& [key, bytes] : objects_) blocks += BlocksOf(bytes);
  return blocks;
}

// A request that meets another fault does not hear that the store is full.
void Store::RequireRoomFor(std::string_view bytes) {
  const bool has_room = !quota_ || Used() + BlocksOf(bytes) <= *quota_;
  if (may_write_ && !has_room && fate_ == Fate::kServed) throw store::Full("");
  if (!may_write_ || !has_room) fate_ = Fate::kRefused;
}

void Store::Change(Event change) {
  if (fate_ == Fate::kRefused) return;
  if (fate_ != Fate::kLandsLate) return change();
  ++late_writes_;
  world_.After(world_.random.Between(0s, conditions.max_stall), [this, change = std::move(change)]() mutable {
    --late_writes_;
    change();
  });
}

void Store::Cut(const Process* caller) {
  world_.Trace("the store is down for {}", caller != nullptr ? caller->name() : "everyone");
  cuts_.insert(caller);
}

void Store::Mend(const Process* caller) {
  if (!cuts_.contains(caller)) return;
  world_.Trace("the store is back for {}", caller != nullptr ? caller->name() : "everyone");
  cuts_.erase(cuts_.find(caller));
}

void Store::Heal() {
  cuts_.clear();
  conditions = {};
}

std::vector<std::string> Store::Keys(std::string_view prefix) const {
  std::vector<std::string> keys;
  for (auto object = objects_.lower_bound(std::string(prefix));
       object != objects_.end() && object->first.starts_with(prefix); ++object) {
    keys.push_back(object->first);
  }
  return keys;
}

std::optional<std::string> Store::Get(const std::string& key) {
  const auto found = objects_.find(key);
  return found == objects_.end() || reports_failure_ ? std::nullopt : std::optional(found->second);
}

// Its clock is decades off, since only its pace may matter.
store::DatedObject Store::GetDated(const std::string& key) {
  const std::chrono::sys_seconds date(std::chrono::floor<std::chrono::seconds>(world_.now().time_since_epoch()));
  return {Get(key), tells_time ? std::optional(date) : std::nullopt};
}

std::string Store::GetRange(const std::string& key, store::ByteRange range) {
  return objects_.at(key).substr(range.offset, range.length);
}

void Store::Put(const std::string& key, std::string_view bytes) {
  RequireRoomFor(bytes);
  reports_failure_ = fate_ != Fate::kServed;
  Change([this, key, bytes = std::string(bytes)] {
    world_.Trace("put {}", key);
    objects_[key] = bytes;
  });
}

void Store::PutFile(const std::string& key, const std::filesystem::path& file) { Put(key, ReadFile(file)); }

store::CreateOutcome Store::Create(const std::string& key, std::string_view bytes) {
  if (fate_of_create) fate_ = fate_of_create();
  RequireRoomFor(bytes);
  reports_failure_ = false;
  const bool is_sure = fate_ == Fate::kServed && !Contains(key);
  Change([this, key, bytes = std::string(bytes)] {
    if (!objects_.emplace(key, bytes).second) return;
    world_.Trace("create {}", key);
    if (on_created) on_created(key, bytes);
  });
  return is_sure ? store::CreateOutcome::kCreated : store::CreateOutcome::kUnsure;
}

std::vector<store::ObjectInfo> Store::List(const std::string& prefix, const std::string& start_after, size_t limit) {
  std::vector<store::ObjectInfo> listed;
  for (std::string& key : Keys(prefix)) {
    if (key > start_after && listed.size() < limit) listed.push_back({std::move(key)});
  }
  return listed;
}

std::vector<std::string> Store::KeysSince(std::string_view prefix, Instant since) const {
  std::vector<std::string> keys = Keys(prefix);
  for (const auto& [key, deleted] : deleted_at_) {
    if (key.starts_with(prefix) && deleted >= since) keys.push_back(key);
  }
  return keys;
}

void Store::Delete(const std::vector<std::string>& keys) {
  Change([this, keys] {
    for (const std::string& key : keys) {
      if (objects_.erase(key) == 0) continue;
      deleted_at_[key] = world_.now();
      world_.Trace("delete {}", key);
      if (on_deleted) on_deleted(key);
    }
  });
}

}  // namespace varve::sim
