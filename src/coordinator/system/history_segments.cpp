#include "coordinator/system/history_segments.h"

#include <absl/strings/ascii.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "base/cancel_scope.h"
#include "meta/format.h"
#include "store/retry.h"

namespace varve::coordinator {
namespace {

constexpr Duration kLongestChange = 30s;
// An operator gives up a missing segment by storing this text in its place.
constexpr std::string_view kGivenUp = "lost";

std::string Encoded(const google::protobuf::MessageLite& message) {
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

// A *plug* is an empty object that keeps a late write from its key. Release 0.5.0 made none, and counted its revisions
// from 1.
bool IsPlug(const store::ObjectInfo& object, const SegmentName& name) {
  return object.bytes == 0 && name.revision > UINT32_MAX;
}

// A process gives each number to one segment, whatever the hour. So no writer has made such an object: somebody has
// moved it, and it may be the only copy of what the index names.
bool IsMisplaced(const SegmentName& name, const HistoryIndex& index) {
  return std::ranges::any_of(index.stored().runs(), [&](const pb::HistoryIndex::Run& run) {
    return run.process() == name.process && index.Names({run.hour(), name.process, name.number, name.revision});
  });
}

// A key that the store refuses must hold up no save. It is left to the sweeps, and a deletion fails if its own does.
void UnlessRefused(const std::function<void()>& request) try { request(); } catch (const Error& error) {
  if (error.code() != sqlstate::kIoError) throw;
  spdlog::warn("an object that the query history no longer needs is left to a sweep: {}", error.what());
}

}  // namespace

// A listing can miss a segment whose earlier object is being deleted. Without a sound index, no such change begins.
std::vector<std::string> HistorySegments::ListSegments() const {
  for (std::optional<std::vector<std::string>> earlier;;) {
    CancelScope::ThrowIfCanceled();
    std::vector<std::string> keys;
    for (store::ObjectInfo& object : store_->List(kSegmentPrefix, "", SIZE_MAX)) {
      if (const auto name = SegmentName::OfKey(object.key); name && !IsPlug(object, *name))
        keys.push_back(std::move(object.key));
    }
    if (keys == earlier) return keys;
    earlier = std::move(keys);
  }
}

HistorySegments::Index HistorySegments::ReadIndex() const {
  for (NumberedObject::Content content = index_.Read();;) {
    if (auto stored = Decoded<pb::HistoryIndex>(content.bytes))
      return {HistoryIndex(*std::move(stored)), content.number, /*is_stored=*/true};
    Index listed{HistoryIndex::OfKeys(ListSegments()), content.number};
    // Another process may have stored an index meanwhile, and begun to replace segments.
    content = index_.Read();
    if (content.number == listed.number) return listed;
  }
}

HistorySegments::Index HistorySegments::ReviseIndex(const Edit& edit, std::optional<Index> known) const {
  for (store::Retries retries(kLongestChange, kLongestChange);; known.reset()) {
    CancelScope::ThrowIfCanceled();
    Index index = known ? *std::move(known) : ReadIndex();
    if (!edit(index) && index.is_stored) return index;
    if (index_.WriteAfter(index.number, Encoded(index.stored()))) {
      if (!index.is_stored && index.number > 0)
        spdlog::warn("the index of the query history was damaged, and has been made anew from its segments");
      ++index.number;
      index.is_stored = true;
      return index;
    }
    retries.PauseOrGiveUp("it does not take the index of the query history");
  }
}

pb::HistorySegment HistorySegments::Read(SegmentName& name) const {
  for (;;) {
    CancelScope::ThrowIfCanceled();
    const std::optional<std::string> bytes = store_->Get(name.Key());
    if (auto content = bytes.and_then(Decoded<pb::HistorySegment>)) return *std::move(content);
    if (bytes && absl::StripAsciiWhitespace(*bytes) == kGivenUp) return {};
    const Index index = ReadIndex();
    const std::optional<SegmentName> current = index.Current(name);
    if (!current || (!bytes && current == name && index.IsDamaged(name))) return {};
    if (current != name) {
      name = *current;
      continue;
    }
    if (!bytes) {
      throw Error(sqlstate::kCorrupt,
                  "the object {} of the query history is missing; put it back, or store the text '{}' in its place to "
                  "go on without it",
                  name.Key(), kGivenUp);
    }
    try {
      ReviseIndex([&](HistoryIndex& revised) { return revised.NoteDamaged(name); });
    } catch (const Error& error) {
      spdlog::warn("the damage of {} was not noted: {}", name.Key(), error.what());
    }
    throw Error(sqlstate::kCorrupt, "the object {} of the query history is damaged; delete it from the store",
                name.Key());
  }
}

bool HistorySegments::Create(const SegmentName& name, const pb::HistorySegment& content) {
  const auto note_doubt = [&] {
    const std::lock_guard lock(leftovers_mutex_);
    in_doubt_.insert(name.Key());
  };
  try {
    if (store_->Create(name.Key(), Encoded(content)) == store::CreateOutcome::kCreated) return true;
  } catch (...) {
    note_doubt();
    throw;
  }
  note_doubt();
  return false;
}

void HistorySegments::Settle(const Replacement& replacement, const HistoryIndex& index) {
  const std::lock_guard lock(leftovers_mutex_);
  for (const SegmentName& name : {replacement.earlier, replacement.later}) {
    if (name.revision != 0 && !index.Names(name)) unnamed_.insert(name.Key());
  }
}

void HistorySegments::RemoveLeftovers() {
  const std::lock_guard lock(leftovers_mutex_);
  for (; !in_doubt_.empty(); in_doubt_.erase(in_doubt_.begin()))
    UnlessRefused([&] { store_->Put(*in_doubt_.begin(), ""); });
  if (!unnamed_.empty()) UnlessRefused([&] { store_->Delete({std::from_range, unnamed_}); });
  unnamed_.clear();
}

// A listed object was sent under an earlier mark than the one that is set here, so the index cannot name it later.
void HistorySegments::Sweep(SegmentLife now) const {
  const std::vector<store::ObjectInfo> listed = store_->List(kSegmentPrefix, "", SIZE_MAX);
  const auto unnamed_by = [&](const HistoryIndex& index) {
    // A plug stays for as long as the statements that it was to have, which are filed under the same hour.
    const int64_t oldest_hour = index.stored().runs().empty() ? 0 : index.stored().runs(0).hour();
    std::vector<std::string> keys;
    for (const store::ObjectInfo& object : listed) {
      const std::optional<SegmentName> name = SegmentName::OfKey(object.key);
      if (!name || index.Names(*name) || IsMisplaced(*name, index)) continue;
      if (!IsPlug(object, *name) || name->hour < oldest_hour) keys.push_back(object.key);
    }
    return keys;
  };
  std::vector<std::string> unnamed;
  const Index index = ReviseIndex([&](HistoryIndex& revised) {
    const bool has_expired = revised.Expire(now);
    unnamed = unnamed_by(revised);
    if (!unnamed.empty()) revised.BeginSweep();
    return has_expired || !unnamed.empty();
  });
  if (!unnamed.empty()) store_->Delete(unnamed);
  index_.DropBefore(index.number);
}

}  // namespace varve::coordinator
