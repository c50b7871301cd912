#include "meta/room/reserve.h"

#include <algorithm>
#include <utility>

#include "base/crypto.h"
#include "meta/format.h"

namespace varve::meta {
namespace {

constexpr Duration kCheckPeriod = 10min;
// Passing errors must not stop writes. Each slot is followed by half as many attempts, so that no outage counts.
constexpr int kRefusalsOfFullStore = 8;
constexpr int kAttempts = kRefusalsOfFullStore / 2;
// Their keys sort after that of the large one.
constexpr size_t kSmallObjects = 16;
// These sort before those, so that what a crash leaves of a trial is released early.
constexpr const char* kTrialKey = "meta/reserve--trial";
constexpr const char* kTrialEndKey = "meta/reserve--trial-end";
constexpr size_t kMostObjects = kSmallObjects + 3;

size_t SmallBytes(size_t reserve_bytes) { return reserve_bytes / 4; }

// A few slots pass before coordinators hear of a new share. So the last holds ten, even where each object takes 64 KB.
Room RoomWithout(size_t small_objects) {
  if (small_objects <= 5) return Room::kForTheLog;
  if (small_objects <= 7) return Room::kForExpiry;
  if (small_objects <= 9) return Room::kForDrops;
  return small_objects <= 11 ? Room::kForEndingAccess : Room::kForFreeing;
}

bool IsOfTrial(const std::string& key) { return key.starts_with(kTrialKey); }

std::vector<std::string> SmallKeysMissingIn(const std::vector<std::string>& keys) {
  std::vector<std::string> missing;
  for (size_t i = 0; i < kSmallObjects; ++i) {
    std::string key = fmt::format("{}-{}", kReserveKey, i);
    if (!std::ranges::contains(keys, key)) missing.push_back(std::move(key));
  }
  return missing;
}

// Its bytes are random, since a store may compress.
auto Fill(StoreCalls& calls, std::string key, size_t bytes) {
  return calls.Start([key = std::move(key), bytes](store::ObjectStore& store) {
    try {
      return store.Create(key, RandomBytes(bytes)) == store::CreateOutcome::kCreated ||
             std::ranges::contains(store.List(key, "", 1), key, &store::ObjectInfo::key);
    } catch (const Error& error) {
      if (error.code() != sqlstate::kIoError) throw;
      return false;
    }
  });
}

auto DeleteTrial(StoreCalls& calls) { return calls.Delete({kTrialKey, kTrialEndKey}); }

}  // namespace

void Reserve::Release(Instant now) {
  if (task_.running() || now < next_release_) return;
  next_release_ = now + StuckAfter();
  is_suspect_ = true;
  task_.Start(Delete());
}

void Reserve::Restore(Instant now) {
  if (!task_.running() && now >= next_check_) task_.Start(Create(now));
}

void Reserve::Doubt() {
  next_check_ = {};
  if (found_ == Room::kEnough) found_.reset();
}

void Reserve::NoteLogged(Room room) {
  is_suspect_ |= room != Room::kEnough;
  if (std::exchange(logged_, room) == room || found_ == room) return;
  // Another replica has looked since this one did.
  found_.reset();
  refusals_ = room == Room::kEnough ? 0 : kRefusalsOfFullStore;
}

bool Reserve::IsInDoubt() const { return task_.running() && refusals_ > 0 && logged_ == Room::kEnough; }

Task Reserve::Delete() {
  Doubt();
  std::vector<std::string> first = co_await calls_.List(kReserveKey, "", 1);
  if (!first.empty()) co_await calls_.Delete(std::move(first));
}

Task Reserve::Create(Instant now) {
  bool is_there = false;
  for (int attempt = 0; attempt < kAttempts && !is_there; ++attempt) {
    const std::vector<std::string> keys = co_await calls_.List(kReserveKey, "", kMostObjects);
    if (std::ranges::any_of(keys, IsOfTrial)) co_await DeleteTrial(calls_);
    is_there = std::ranges::contains(keys, kReserveKey);
    is_suspect_ |= !is_there && !keys.empty() && attempt == 0;  // Another replica has released it.
    if (!is_there && is_suspect_) co_await TryRoom(SmallKeysMissingIn(keys).size());
    if (!is_there && !is_suspect_) is_there = co_await Fill(calls_, kReserveKey, bytes_);
    refusals_ = is_there ? 0 : std::min(refusals_ + 1, kRefusalsOfFullStore);
    if (refusals_ == kRefusalsOfFullStore) break;
  }
  if (!is_there && refusals_ < kRefusalsOfFullStore) co_return;
  if (is_there) {
    next_check_ = now + kCheckPeriod;
    found_ = Room::kEnough;
  }
  size_t missing = 0;
  co_await CreateSmallObjects(missing);
  if (!is_there) found_ = RoomWithout(missing);
}

Task Reserve::CreateSmallObjects(size_t& missing) {
  const std::vector<std::string> keys = co_await calls_.List(kReserveKey, "", kMostObjects);
  const std::vector<std::string> wanted = SmallKeysMissingIn(keys);
  missing = wanted.size();
  for (const std::string& key : wanted) {
    bool is_there = false;
    for (int attempt = 0; attempt < kAttempts && !is_there; ++attempt) {
      is_there = co_await Fill(calls_, key, SmallBytes(bytes_));
    }
    if (!is_there) break;
    --missing;
  }
}

// The bytes go in one write, since a store that counts late judges each by itself. Another follows, since a store may
// refuse only once it is past its quota.
Task Reserve::TryRoom(size_t missing_small_objects) {
  if (!co_await Fill(calls_, kTrialKey, bytes_ + (missing_small_objects + 1) * SmallBytes(bytes_))) co_return;
  bool has_room = false;
  for (int attempt = 0; attempt < kAttempts && !has_room; ++attempt) has_room = co_await Fill(calls_, kTrialEndKey, 1);
  // It shows nothing if another replica has made room meanwhile.
  const std::vector<std::string> keys = co_await calls_.List(kReserveKey, "", kMostObjects);
  co_await DeleteTrial(calls_);
  is_suspect_ =
      !has_room || !std::ranges::contains(keys, kTrialKey) || SmallKeysMissingIn(keys).size() > missing_small_objects;
}

}  // namespace varve::meta
