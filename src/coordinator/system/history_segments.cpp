#include "coordinator/system/history_segments.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/cancel_scope.h"
#include "base/crypto.h"
#include "base/in_parallel.h"
#include "meta/format.h"
#include "store/replacing_store.h"
#include "store/retry.h"

namespace varve::coordinator {
namespace {

constexpr Duration kLongestChange = 30s;
constexpr size_t kSegmentsAtOnce = 8;

store::ReplacingStore& Replacing(store::ObjectStore& store) { return dynamic_cast<store::ReplacingStore&>(store); }

template <typename Message>
std::string Encoded(Message message) {
  message.set_edition(RandomId());
  return meta::EncodePart(std::array{catalog::MakeBlob(message.SerializeAsString())});
}

// It is empty if the bytes are damaged. No checksum covers their format, so an unknown one counts as damage too.
template <typename Message>
std::optional<Message> Decoded(std::string_view bytes) try {
  const meta::pb::Part part = meta::DecodePart(bytes);
  if (Message message; part.blobs_size() == 1 && message.ParseFromString(part.blobs(0))) return message;
  return std::nullopt;
} catch (const Error& error) {
  if (error.code() != sqlstate::kCorrupt && error.code() != sqlstate::kNotSupported) throw;
  return std::nullopt;
}

// `changed` gives the object's next bytes, or nothing if it is as it should be.
void Change(store::ObjectStore& store, const std::string& key,
            const std::function<std::optional<std::string>(const std::optional<std::string>&)>& changed) {
  for (store::Retries retries(kLongestChange, kLongestChange);; retries.PauseOrGiveUp("it does not take " + key)) {
    CancelScope::ThrowIfCanceled();
    const store::TaggedObject stored = Replacing(store).GetTagged(key);
    const std::optional<std::string> bytes = changed(stored.bytes);
    if (!bytes || (stored.bytes ? Replacing(store).Replace(key, *bytes, stored.etag)
                                : store.Create(key, *bytes) == store::CreateOutcome::kCreated)) {
      return;
    }
  }
}

Error Missing(const std::string& key) {
  return {sqlstate::kCorrupt,
          "the object {} of the query history is missing; put it back, or delete {} from the store to go on without it",
          key, kHistoryIndexKey};
}

}  // namespace

HistoryIndex HistorySegments::IndexIn(const std::optional<std::string>& bytes) const {
  if (auto stored = bytes.and_then(Decoded<pb::HistoryIndex>)) return HistoryIndex(*std::move(stored));
  if (bytes)
    spdlog::warn("the object {} is damaged, and is made anew from the segments that are there", kHistoryIndexKey);
  // A segment keeps its key until it expires, so no save can hide it from a listing.
  const std::vector<store::ObjectInfo> listed = store_->List(kSegmentPrefix, "", SIZE_MAX);
  return HistoryIndex::OfKeys({std::from_range, listed | std::views::transform(&store::ObjectInfo::key)});
}

pb::HistorySegment HistorySegments::SegmentIn(const std::string& key, const std::optional<std::string>& bytes) const {
  if (!bytes) {
    if (!ReadIndex().MayBeAbsent(key)) throw Missing(key);
    return {};
  }
  if (auto content = Decoded<pb::HistorySegment>(*bytes)) return *std::move(content);
  try {
    ReviseIndex([&](HistoryIndex& index) { return index.NoteDamaged(key); });
  } catch (const Error& error) {
    spdlog::warn("the damage of {} was not noted: {}", key, error.what());
  }
  throw Error(sqlstate::kCorrupt, "the object {} of the query history is damaged; delete it from the store", key);
}

HistoryIndex HistorySegments::ReadIndex() const { return IndexIn(store_->Get(kHistoryIndexKey)); }

pb::HistorySegment HistorySegments::Read(const std::string& key) const { return SegmentIn(key, store_->Get(key)); }

void HistorySegments::Create(const std::string& key, const std::string& coordinator) const {
  pb::HistorySegment content;
  content.set_coordinator(coordinator);
  const std::string empty = Encoded(std::move(content));
  if (store_->Create(key, empty) != store::CreateOutcome::kCreated)
    Change(*store_, key, [&](const auto& bytes) { return bytes ? std::nullopt : std::optional(empty); });
  if (!honours_conditions_ && Replacing(*store_).Replace(key, empty, "\"0\"")) {
    store_->Delete({key});
    throw Error(sqlstate::kNotSupported, "the object store ignores If-Match, so it cannot keep a query history");
  }
  honours_conditions_ = true;
}

HistoryIndex HistorySegments::ReviseIndex(const std::function<bool(HistoryIndex&)>& edit) const {
  HistoryIndex index({});
  Change(*store_, kHistoryIndexKey, [&](const std::optional<std::string>& bytes) {
    index = IndexIn(bytes);
    return edit(index) ? std::optional(Encoded(index.stored())) : std::nullopt;
  });
  return index;
}

void HistorySegments::Revise(const std::string& key, const std::function<bool(pb::HistorySegment&)>& edit) const {
  Change(*store_, key, [&](const std::optional<std::string>& bytes) -> std::optional<std::string> {
    pb::HistorySegment content = SegmentIn(key, bytes);
    if (!edit(content)) return std::nullopt;
    if (!bytes) throw Missing(key);
    return Encoded(std::move(content));
  });
}

// A writer reads its segment, then the index, and then replaces the segment. So it either sees that it is excluded, or
// names a content that is replaced here.
void HistorySegments::ExcludeAbsent(const RollCall& call) const {
  const std::set<std::string> unsettled =
      ReviseIndex([&](HistoryIndex& index) { return index.ExcludeAbsent(call); }).Unsettled();
  if (unsettled.empty()) return;
  const std::vector<std::string> keys(std::from_range, unsettled);
  InParallel(keys.size(), kSegmentsAtOnce, [&](size_t at, size_t) {
    // No write matches a segment that is damaged or missing.
    Change(*store_, keys[at], [](const std::optional<std::string>& bytes) {
      return bytes.and_then(Decoded<pb::HistorySegment>).transform(Encoded<pb::HistorySegment>);
    });
  });
  ReviseIndex([&](HistoryIndex& index) { return index.NoteSettled(unsettled); });
}

void HistorySegments::Sweep(SegmentLife now) const {
  const std::set<std::string> expired = ReviseIndex([&](HistoryIndex& index) { return index.Expire(now); }).Expired();
  if (expired.empty()) return;
  store_->Delete({std::from_range, expired});
  ReviseIndex([&](HistoryIndex& index) { return index.NoteDeleted(expired); });
}

}  // namespace varve::coordinator
