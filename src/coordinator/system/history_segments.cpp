#include "coordinator/system/history_segments.h"

#include "base/cancel_scope.h"
#include "meta/format.h"
#include "store/outage.h"
#include "store/replacing_store.h"

namespace varve::coordinator {
namespace {

constexpr std::string_view kPrefix = "meta/history/";
constexpr const char* kProbeKey = "meta/history/probe";  // It sorts after all hours.
constexpr int64_t kLastHour = 99'999'999;
constexpr size_t kKeysPerPage = 1000;
// A try fails only if the store does, or if another writer has got on.
constexpr int kMostTries = 50;

std::string FolderOf(int64_t hour) { return fmt::format("{}{:08}/", kPrefix, std::clamp<int64_t>(hour, 0, kLastHour)); }
int64_t HourNumber(Timestamp time) { return time.time_since_epoch() / 1h; }

store::ReplacingStore& Replacing(store::ObjectStore& store) { return dynamic_cast<store::ReplacingStore&>(store); }

std::vector<std::string> KeysBetween(store::ObjectStore& store, const std::string& start, const std::string& end) {
  std::vector<std::string> keys;
  for (std::string after = start;; after = keys.back()) {
    std::vector<store::ObjectInfo> page = store.List(std::string(kPrefix), after, kKeysPerPage);
    for (store::ObjectInfo& object : page) {
      if (object.key >= end) return keys;
      keys.push_back(std::move(object.key));
    }
    if (page.size() < kKeysPerPage) return keys;
  }
}

pb::HistorySegment Decoded(const std::string& key, const std::optional<std::string>& bytes) {
  if (!bytes) return {};
  try {
    const meta::pb::Part part = meta::DecodePart(*bytes);
    if (pb::HistorySegment content; part.blobs_size() == 1 && content.ParseFromString(part.blobs(0))) return content;
  } catch (const Error& error) {
    if (error.code() != sqlstate::kCorrupt) throw;
  }
  throw Error(sqlstate::kCorrupt, "the object {} of the query history is damaged; delete it from the store", key);
}

}  // namespace

Timestamp HistorySegments::HourOf(Timestamp time) { return std::chrono::floor<std::chrono::hours>(time); }

HistorySegments::Segment HistorySegments::NameOf(Timestamp hour, uint64_t process, uint64_t number) {
  return fmt::format("{}{:016x}-{:06}", FolderOf(HourNumber(hour)), process, number);
}

std::vector<HistorySegments::Segment> HistorySegments::List(Timestamp earliest, Timestamp latest) const {
  return KeysBetween(*store_, FolderOf(HourNumber(earliest)), FolderOf(HourNumber(latest) + 1));
}

pb::HistorySegment HistorySegments::Read(const Segment& segment) const {
  return Decoded(segment, store_->Get(segment));
}

void HistorySegments::Revise(const Segment& segment, const std::function<bool(pb::HistorySegment&)>& edit) const {
  RequireConditionalWrites();
  for (int tries = 0; tries < kMostTries; ++tries) {
    CancelScope::ThrowIfCanceled();
    const store::TaggedObject stored = Replacing(*store_).GetTagged(segment);
    pb::HistorySegment content = Decoded(segment, stored.bytes);
    if (!edit(content)) return;
    const std::string bytes = meta::EncodePart(std::array{catalog::MakeBlob(content.SerializeAsString())});
    if (stored.bytes ? Replacing(*store_).Replace(segment, bytes, stored.etag)
                     : store_->Create(segment, bytes) == store::CreateOutcome::kCreated) {
      return;
    }
  }
  throw store::Outage(": the query history cannot be written");
}

void HistorySegments::RequireConditionalWrites() const {
  if (honours_conditions_) return;
  store_->Put(kProbeKey, "probe");
  if (Replacing(*store_).Replace(kProbeKey, "probe", "\"0\"")) {
    throw Error(sqlstate::kNotSupported, "the object store ignores If-Match, so it cannot keep a query history");
  }
  honours_conditions_ = true;
}

void HistorySegments::Sweep(Timestamp oldest_kept) const {
  const std::vector<std::string> expired = KeysBetween(*store_, "", FolderOf(HourNumber(oldest_kept)));
  if (!expired.empty()) store_->Delete(expired);
}

}  // namespace varve::coordinator
