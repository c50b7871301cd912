#include "meta/stored_log.h"

#include <algorithm>
#include <set>

#include "base/error.h"
#include "base/hash.h"

namespace varve::meta {
namespace {

constexpr uint64_t kMaxParallelReads = 256;
constexpr int kAttemptsWithoutPause = 3;

auto PutMarker(StoreCalls& calls, uint64_t segment) {
  return calls.Put(NumberedKey(kMarkerPrefix, segment), EncodeMarker());
}

}  // namespace

StoreCalls::Pending<bool> StoredLog::IsTruncated(Slot slot) {
  return calls_.Start([key = NumberedKey(kMarkerPrefix, SegmentOf(slot))](store::ObjectStore& store) {
    return store.Get(key).has_value();
  });
}

Task StoredLog::ReadToEnd() {
  for (uint64_t window = 1;; window = std::min(4 * window, kMaxParallelReads)) {
    const Slot first = tail_.head() + 1;
    std::vector<StoreCalls::Pending<std::optional<std::string>>> reads;
    for (Slot slot = first; slot < first + window && SegmentOf(slot) == SegmentOf(first); ++slot) {
      reads.push_back(calls_.Get(NumberedKey(kSlotPrefix, slot)));
    }
    std::vector<std::optional<std::string>> found;
    found.reserve(reads.size());
    for (auto& read : reads) found.push_back(co_await read);

    const bool truncated = co_await IsTruncated(first);
    if (truncated) {
      co_await SkipTruncatedSlots(first);
      continue;
    }
    const size_t count = std::ranges::find(found, false, &std::optional<std::string>::has_value) - found.begin();
    for (size_t i = 0; i < count; ++i) tail_.Append(first + i, std::move(*found[i]));
    if (count == found.size()) continue;
    bool is_end = false;
    co_await CheckEnd(first + count, is_end);
    if (is_end) co_return;
  }
}

// Whatever shows that the log went on is looked for first, since others may be writing and truncating it meanwhile.
Task StoredLog::CheckEnd(Slot absent, bool& is_end) {
  const std::string key = NumberedKey(kSlotPrefix, absent);
  std::vector<StoreCalls::Pending<std::vector<std::string>>> listings;
  listings.push_back(calls_.List(kSlotPrefix, key, 1));
  listings.push_back(calls_.List(kMarkerPrefix, NumberedKey(kMarkerPrefix, SegmentOf(absent)), 1));
  listings.push_back(calls_.List(kSealPrefix, NumberedKey(kSealPrefix, absent - 1), 1));
  if (absent == 1) {
    listings.push_back(calls_.List(kCopySourceKey, "", 1));
    listings.push_back(calls_.List(catalog::kDataPrefix, "", 1));
  }
  std::vector<std::string> later;
  for (auto& listing : listings) later.append_range(co_await listing);
  Slot checkpoint = 0;
  // A checkpoint that this listing misses has a successor and a marker, which the caller or the next read finds.
  co_await checkpoints_.FindNewest(/*expected=*/0, checkpoint);
  is_end = later.empty() && checkpoint < absent;
  if (is_end) co_return;

  // If it has come since, it was the end when it was read. A busy log would otherwise never end.
  is_end = (co_await calls_.Get(key)).has_value();
  const bool truncated = co_await IsTruncated(absent);
  is_end = is_end && !truncated;
  if (is_end || truncated) co_return;
  // Once the log has gone on, the restore had finished.
  if (!later.empty() && later.front() == kCopySourceKey) {
    throw Error(sqlstate::kCorrupt,
                "the store has \"{}\" but no {}: it is a backup, or a restore that has not finished; let `varve "
                "restore` finish first",
                kCopySourceKey, NumberedKey(kMarkerPrefix, 0));
  }
  // Only a marker is lost, and the checkpoint has all that it stood for.
  if (checkpoint >= absent) co_return co_await SkipTruncatedSlots(absent);
  throw Error(sqlstate::kCorrupt, "{} is missing from the store, though {} is there; put it back, or restore a backup",
              key, later.front());
}

Task StoredLog::Propose(Slot number, std::function<std::string()> make_bytes) {
  calls_.ForgetLackOfRoom();
  for (int attempt = 0; tail_.head() < number; ++attempt) {
    if (attempt >= kAttemptsWithoutPause) co_await calls_.Pause();
    co_await calls_.RequireSameStore();
    std::optional<std::string> found;
    const auto offer = [&] { return found.emplace(make_bytes()); };
    const bool created = co_await calls_.CreateSlot(NumberedKey(kSlotPrefix, number), offer);
    if (!created) found = co_await calls_.Get(NumberedKey(kSlotPrefix, number));

    std::optional<StoreCalls::Pending<bool>> seal;
    if (found) seal = calls_.PutSeal(NumberedKey(kSealPrefix, number), EncodeSeal(HashBytes(*found)));
    StoreCalls::Pending<bool> marker = IsTruncated(number);
    co_await calls_.RequireSameStore();  // Again, since this process may have been paused.
    const bool truncated = co_await marker;
    if (seal) co_await *seal;
    if (truncated) {
      co_await SkipTruncatedSlots(number);
    } else if (found) {
      tail_.Append(number, std::move(*found));
    }
  }
}

Task StoredLog::SkipTruncatedSlots(Slot truncated) {
  Slot newest = 0;
  co_await checkpoints_.FindNewest(truncated, newest);
  if (newest < truncated) {
    throw Error(sqlstate::kCorrupt,
                "the store has {}, but no checkpoint in {} that covers it; put that back, or restore a backup",
                NumberedKey(kMarkerPrefix, SegmentOf(truncated)), kCheckpointPrefix);
  }
  const Slot head = tail_.head();
  std::optional<Checkpoint> newer;
  co_await checkpoints_.LoadNewest(head, newer);
  if (newer) tail_.JumpTo(*std::move(newer));
  if (tail_.head() == head) co_await calls_.Pause();
}

Task StoredLog::Truncate(Checkpoint checkpoint, uint64_t writer) {
  const Slot slot = checkpoint.catalog.slot();
  co_await checkpoints_.Save(std::move(checkpoint), writer);
  if (checkpoints_.slot() < slot) co_return;
  co_await DeleteSegmentsBefore(SegmentOf(slot + 1));
  co_await checkpoints_.DeleteBefore(slot);
}

// Listing, rather than counting from the last checkpoint, also finds slots that were created again.
Task StoredLog::DeleteSegmentsBefore(uint64_t segment) {
  for (std::string cursor;;) {
    std::vector<std::string> keys = co_await calls_.List(kSlotPrefix, cursor, sizes_.page_keys);
    std::erase_if(keys, [&](const std::string& key) {
      const Slot slot = KeyNumber(kSlotPrefix, key);
      return slot == 0 || SegmentOf(slot) >= segment;
    });
    if (keys.empty()) co_return;
    cursor = keys.back();

    std::set<uint64_t> segments;
    for (const std::string& key : keys) segments.insert(SegmentOf(KeyNumber(kSlotPrefix, key)));
    co_await calls_.RequireSameStore();
    for (const uint64_t doomed : segments) co_await PutMarker(calls_, doomed);
    co_await calls_.Delete(std::move(keys));
  }
}

}  // namespace varve::meta
