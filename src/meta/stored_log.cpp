#include "meta/stored_log.h"

#include <algorithm>
#include <set>

namespace varve::meta {
namespace {

constexpr uint64_t kMaxParallelReads = 256;
constexpr int kAttemptsWithoutPause = 3;

auto CreateSlot(StoreCalls& calls, Slot number, std::string bytes) {
  return calls.Start([key = NumberedKey(kSlotPrefix, number), bytes = std::move(bytes)](store::ObjectStore& store) {
    return store.Create(key, bytes) == store::CreateOutcome::kCreated;
  });
}

auto PutMarker(StoreCalls& calls, uint64_t segment) {
  return calls.Start([segment](store::ObjectStore& store) {
    store.Put(NumberedKey(kMarkerPrefix, segment), EncodeMarker());
    return true;
  });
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
      co_await SkipTruncatedSlots();
      continue;
    }
    for (size_t i = 0; i < found.size(); ++i) {
      if (!found[i]) co_return;
      tail_.Append(first + i, std::move(*found[i]));
    }
  }
}

Task StoredLog::Propose(Slot number, std::string bytes) {
  for (int attempt = 0; tail_.head() < number; ++attempt) {
    if (attempt >= kAttemptsWithoutPause) co_await calls_.Pause();
    const bool created = co_await CreateSlot(calls_, number, bytes);
    std::optional<std::string> found = bytes;
    if (!created) found = co_await calls_.Get(NumberedKey(kSlotPrefix, number));

    const bool truncated = co_await IsTruncated(number);
    if (truncated) {
      co_await SkipTruncatedSlots();
    } else if (found) {
      tail_.Append(number, std::move(*found));
    }
  }
}

Task StoredLog::SkipTruncatedSlots() {
  const Slot head = tail_.head();
  std::optional<Checkpoint> newer;
  co_await checkpoints_.LoadNewest(head, newer);
  if (newer) tail_.JumpTo(*std::move(newer));
  if (tail_.head() == head) co_await calls_.Pause();
}

Task StoredLog::Truncate(Checkpoint checkpoint, uint64_t writer) {
  const Slot slot = checkpoint.catalog.slot();
  co_await checkpoints_.Save(std::move(checkpoint), writer);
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
    for (const uint64_t doomed : segments) co_await PutMarker(calls_, doomed);
    co_await calls_.Delete(std::move(keys));
  }
}

}  // namespace varve::meta
