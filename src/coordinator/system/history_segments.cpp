#include "coordinator/system/history_segments.h"

#include <ranges>

#include "base/cancel_scope.h"
#include "meta/format.h"
#include "store/outage.h"

namespace varve::coordinator {
namespace {

constexpr std::string_view kPrefix = "meta/history/";
constexpr int64_t kLastHour = 99'999'999;
constexpr size_t kKeysPerPage = 1000;
// A try fails only if the store does, or if another writer has got on.
constexpr int kMostTries = 50;

std::string FolderOf(int64_t hour) { return fmt::format("{}{:08}/", kPrefix, std::clamp<int64_t>(hour, 0, kLastHour)); }
int64_t HourNumber(Timestamp time) { return time.time_since_epoch() / 1h; }

pb::HistorySegment Decoded(const std::string& key, std::string_view bytes) {
  try {
    const meta::pb::Part part = meta::DecodePart(bytes);
    if (pb::HistorySegment content; part.blobs_size() == 1 && content.ParseFromString(part.blobs(0))) return content;
  } catch (const Error& error) {
    if (error.code() != sqlstate::kCorrupt) throw;
  }
  throw Error(sqlstate::kCorrupt, "the object {} of the query history is damaged; delete it from the store", key);
}

}  // namespace

Timestamp HistorySegments::HourOf(Timestamp time) { return std::chrono::floor<std::chrono::hours>(time); }

HistorySegments::Segment HistorySegments::NameOf(Timestamp hour, uint64_t process, uint64_t number) {
  return fmt::format("{}{:016x}-{:06}/", FolderOf(HourNumber(hour)), process, number);
}

HistorySegments::Segment HistorySegments::SegmentOf(const std::string& key) {
  return key.substr(0, key.rfind('/') + 1);
}

// A revision is deleted only once its successor exists, which a listing comes to later. So no segment is missed.
std::vector<std::string> HistorySegments::List(Timestamp earliest, Timestamp latest) const {
  const std::string end = FolderOf(HourNumber(latest) + 1);
  std::vector<std::string> keys;
  for (std::string after = FolderOf(HourNumber(earliest));; after = keys.back()) {
    std::vector<store::ObjectInfo> page = store_->List(std::string(kPrefix), after, kKeysPerPage);
    for (store::ObjectInfo& object : page) {
      if (object.key >= end) return keys;
      if (!keys.empty() && SegmentOf(keys.back()) == SegmentOf(object.key)) keys.pop_back();
      keys.push_back(std::move(object.key));
    }
    if (page.size() < kKeysPerPage) return keys;
  }
}

pb::HistorySegment HistorySegments::Read(const std::string& key) const {
  const std::optional<std::string> bytes = store_->Get(key);
  return bytes ? Decoded(key, *bytes) : ReadHighest(SegmentOf(key)).content;
}

HistorySegments::Highest HistorySegments::ReadHighest(const Segment& segment) const {
  for (int tries = 0; tries < kMostTries; ++tries) {
    auto keys = store_->List(segment, "", SIZE_MAX) | std::views::transform(&store::ObjectInfo::key) |
                std::ranges::to<std::vector>();
    if (keys.empty()) return {};
    const std::string key = std::move(keys.back());
    keys.pop_back();
    if (const auto bytes = store_->Get(key))
      return {meta::KeyNumber(segment, key), Decoded(key, *bytes), std::move(keys)};
  }
  throw store::Outage(": the query history cannot be read");
}

void HistorySegments::Revise(const Segment& segment, const std::function<bool(pb::HistorySegment&)>& edit) const {
  for (int tries = 0; tries < kMostTries; ++tries) {
    CancelScope::ThrowIfCanceled();
    Highest highest = ReadHighest(segment);
    if (!edit(highest.content)) {
      if (!highest.lower_keys.empty()) store_->Delete(highest.lower_keys);
      return;
    }
    store_->Create(meta::NumberedKey(segment, highest.revision + 1),
                   meta::EncodePart(std::array{catalog::MakeBlob(highest.content.SerializeAsString())}));
  }
  throw store::Outage(": the query history cannot be written");
}

void HistorySegments::Sweep(Timestamp oldest_kept) const {
  const std::string first_kept = FolderOf(HourNumber(oldest_kept));
  for (std::string previous;;) {
    const std::vector<store::ObjectInfo> page = store_->List(std::string(kPrefix), previous, kKeysPerPage);
    std::vector<std::string> garbage;
    for (const store::ObjectInfo& object : page) {
      if (object.key < first_kept) {
        garbage.push_back(object.key);
      } else if (SegmentOf(previous) == SegmentOf(object.key)) {
        garbage.push_back(previous);
      }
      previous = object.key;
    }
    if (!garbage.empty()) store_->Delete(garbage);
    if (page.size() < kKeysPerPage) return;
  }
}

}  // namespace varve::coordinator
