#include "meta/room/reserve.h"

#include <algorithm>
#include <utility>

#include "base/crypto.h"
#include "meta/format.h"
#include "store/outage.h"

namespace varve::meta {
namespace {

constexpr Duration kCheckPeriod = 10min;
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

auto DeleteTrial(StoreCalls& calls) { return calls.Delete({kTrialKey, kTrialEndKey}); }

}  // namespace

void Reserve::Release(Instant now) {
  if (MayRelease(now)) task_.Start(Delete());
}

void Reserve::ReleaseIfFull(Instant now) {
  if (MayRelease(now)) task_.Start(DeleteIfFull());
}

bool Reserve::MayRelease(Instant now) {
  if (task_.running() || now < next_release_) return false;
  // Once writers stand back, nobody races the log for what is released.
  next_release_ = now + (logged_ == Room::kEnough ? kReleasePeriod : kReleasePeriod / 4);
  return true;
}

void Reserve::Restore(Instant now) {
  if (!task_.running() && now >= next_check_) task_.Start(Create(now));
}

void Reserve::Doubt() {
  next_check_ = {};
  found_.reset();
}

void Reserve::NoteLogged(Room room) {
  is_suspect_ |= room != Room::kEnough;
  logged_ = room;
}

StoreCalls::Pending<Reserve::Answer> Reserve::Fill(std::string key, size_t bytes) {
  return calls_.Start([key = std::move(key), bytes](store::ObjectStore& store) {
    try {
      const bool is_there = store.Create(key, RandomBytes(bytes)) == store::CreateOutcome::kCreated ||
                            std::ranges::contains(store.List(key, "", 1), key, &store::ObjectInfo::key);
      return is_there ? Answer::kTaken : Answer::kNone;
    } catch (const Error& error) {
      if (!store::IsRefusal(error)) throw;
      return store::IsFull(error) ? Answer::kFull : Answer::kNone;
    }
  });
}

// The next slot then says that the store is full, so that writers leave the released room to the log. Until a look has
// tried to put them back, all missing objects count as used.
void Reserve::NoteFull(size_t missing_small_objects) {
  is_suspect_ = true;
  next_check_ = {};
  found_ = found_.value_or(logged_);
  if (found_ == Room::kEnough) found_ = RoomWithout(missing_small_objects);
}

Task Reserve::Delete() {
  const std::vector<std::string> keys = co_await calls_.List(kReserveKey, "", kMostObjects);
  NoteFull(SmallKeysMissingIn(keys).size());
  if (!keys.empty()) co_await calls_.Delete(std::vector(1, keys.front()));
  calls_.ForgetLackOfRoom();
}

Task Reserve::DeleteIfFull() {
  const Answer answer = co_await Fill(kTrialEndKey, 1);
  if (answer == Answer::kTaken) co_await DeleteTrial(calls_);
  if (answer == Answer::kFull) co_await Delete();
}

// A look that gets no answer decides nothing. The next slot brings another, and so does each period in a full store.
Task Reserve::Create(Instant now) {
  const std::vector<std::string> keys = co_await calls_.List(kReserveKey, "", kMostObjects);
  if (std::ranges::any_of(keys, IsOfTrial)) co_await DeleteTrial(calls_);
  std::vector<std::string> missing = SmallKeysMissingIn(keys);
  Answer large = Answer::kTaken;
  if (!std::ranges::contains(keys, kReserveKey)) {
    // If only small objects are there, another replica has released the large one.
    if (is_suspect_ || missing.size() < kSmallObjects) co_await TryRoom(missing.size(), large);
    if (large == Answer::kTaken) large = co_await Fill(kReserveKey, bytes_);
  }
  gets_answers_ = large != Answer::kNone;
  if (!gets_answers_) co_return;
  if (large == Answer::kFull) {
    NoteFull(missing.size());
  } else {
    is_suspect_ = false;
    found_ = Room::kEnough;
  }

  missing = SmallKeysMissingIn(co_await calls_.List(kReserveKey, "", kMostObjects));
  size_t filled = 0;
  for (; filled < missing.size(); ++filled) {
    const Answer small = co_await Fill(missing[filled], SmallBytes(bytes_));
    if (small == Answer::kNone) co_return;
    if (small == Answer::kFull) break;
  }
  if (large == Answer::kTaken) next_check_ = now + kCheckPeriod;
  if (large == Answer::kFull) found_ = RoomWithout(missing.size() - filled);
}

// The bytes go in one write, since a store that counts late judges each by itself. Another follows, since a store may
// refuse only once it is past its quota.
Task Reserve::TryRoom(size_t missing_small_objects, Answer& answer) {
  answer = co_await Fill(kTrialKey, bytes_ + (missing_small_objects + 1) * SmallBytes(bytes_));
  if (answer != Answer::kTaken) co_return;
  answer = co_await Fill(kTrialEndKey, 1);
  const std::vector<std::string> keys = co_await calls_.List(kReserveKey, "", kMostObjects);
  co_await DeleteTrial(calls_);
  // It shows nothing if another replica has made room meanwhile.
  const bool is_void =
      !std::ranges::contains(keys, kTrialKey) || SmallKeysMissingIn(keys).size() > missing_small_objects;
  if (answer == Answer::kTaken && is_void) answer = Answer::kNone;
}

}  // namespace varve::meta
