#include "coordinator/copy/new_objects.h"

#include <algorithm>
#include <cstring>
#include <map>
#include <ranges>
#include <set>

#include "base/crypto.h"
#include "base/hash.h"
#include "load/sources/fetch.h"

namespace varve::coordinator {
namespace {

using catalog::ObjectName;
using catalog::ObjectRecord;
using catalog::Version;
using catalog::pb::ObjectChange;

// Names and tags are stored, so neither may change. A tag's low bits are of the object's size and ETag. The others are
// of the pattern that found it.
constexpr uint64_t kContentBits = ObjectRecord::kContentBits;
constexpr uint64_t kBytesInFlight = 32 << 20;

ObjectName HashName(const std::string& url) {
  ObjectName name;
  std::memcpy(name.data(), Sha256(url).data(), sizeof name);
  return name;
}

ObjectName HashName(const Listing& listing, const store::ObjectInfo& object) {
  return HashName(listing.NameOf(object));
}

uint32_t DigestOf(uint64_t fingerprint) { return 1 + fingerprint % (ObjectRecord::kUnread - 1); }

uint64_t PatternTag(const Listing& listing) { return HashBytes(listing.pattern.ToString()) & ~kContentBits; }

uint64_t ContentTag(const store::ObjectInfo& object) {
  return 1 + HashBytes(fmt::format("{} {}", object.bytes, object.etag)) % kContentBits;
}

void Take(ObjectChange& change, const ObjectName& name, uint64_t tag) {
  for (const uint64_t word : {name[0], name[1], tag}) change.add_taken(word);
}

// Those that this same pattern found once, and finds no more.
void ForgetDeleted(const Listing& listing, const LoadHistory& history, ObjectChange& change) {
  std::vector<ObjectName> listed;
  listed.reserve(listing.objects.size());
  for (const store::ObjectInfo& object : listing.objects) listed.push_back(HashName(listing, object));
  std::ranges::sort(listed);
  const uint64_t pattern = PatternTag(listing);
  std::set<ObjectName> deleted;
  const auto look_through = [&](const std::vector<ObjectRecord::Entry>& entries) {
    for (const ObjectRecord::Entry& entry : entries) {
      if (entry.pattern() == pattern && !std::ranges::binary_search(listed, entry.name)) deleted.insert(entry.name);
    }
  };
  look_through(history.record().Entries());
  const auto family = history.family();
  for (const catalog::ObjectSet& lapsed : family->lapsed) look_through(lapsed.Entries());
  for (const ObjectName& name : deleted) change.mutable_forgotten()->Add(name.begin(), name.end());
}

std::string FirstOf(const Listing& listing, std::span<const store::ObjectInfo> objects) {
  return listing.NameOf(objects.front()) +
         (objects.size() > 1 ? fmt::format(" (like {} more)", objects.size() - 1) : "");
}

// A producer's repeat can change the ETag and not the content, so that decides.
void RenewOrRefuse(const Listing& listing, std::span<const store::ObjectInfo> replaced, const LoadHistory& history,
                   const Cancellation& cancel, ObjectChange& change) {
  const auto name_of = std::bind_front(&Listing::NameOf, &listing);
  const auto contents = load::Fingerprints(*listing.bucket, replaced, name_of, kBytesInFlight, cancel);
  if (!contents) FailChanged(name_of(replaced[contents.error()]));
  std::vector<store::ObjectInfo> changed;
  for (const auto& [object, content] : std::views::zip(replaced, *contents)) {
    const ObjectRecord::Entry had = *history.record().Find(HashName(listing, object));
    const uint64_t fingerprint = HashBytes(content);
    // An entry of 0.3.0 has no digest, but the commit that made it may still be known to have read this content.
    if (had.digest != 0 ? had.digest != DigestOf(fingerprint)
                        : history.FindContent(fingerprint) != Version{had.version})
      changed.push_back(object);
    const uint64_t tag = had.pattern() | ContentTag(object);
    for (const uint64_t word : {had.name[0], had.name[1], tag, uint64_t{DigestOf(fingerprint)}})
      change.add_renewed(word);
  }
  if (changed.empty()) return;
  throw Error("55000",
              "{} was overwritten after the table had it; nothing was loaded. COPY it without ONLY_NEW to add all its "
              "rows, or with MARK_LOADED to leave them out",
              FirstOf(listing, changed));
}

// `listing` has only objects that the table's record lacks.
void RefuseLapsed(const Listing& listing, const LoadHistory& history) {
  if (listing.objects.empty()) return;
  const auto family = history.family();
  std::vector<store::ObjectInfo> lapsed;
  for (const store::ObjectInfo& object : listing.objects) {
    if (family->Bars(history.record(), HashName(listing, object))) lapsed.push_back(object);
  }
  if (lapsed.empty()) return;
  throw Error("55000",
              "{} {}, so this table may already have its rows; nothing was loaded. COPY the objects whose rows it has "
              "with MARK_LOADED, and the others with ONLY_NEW, RELOAD or without ONLY_NEW",
              FirstOf(listing, lapsed),
              family->HasGap() ? "may be among the objects of an earlier table of this name that there was no room to "
                                 "remember, as any is until the next MARK_LOADED"
                               : "was loaded into an earlier table of this name, or recorded in a version that a "
                                 "restore undid");
}

void LeaveOutLoaded(Listing& listing, const LoadHistory& history, const Cancellation& cancel,
                    const load::Notify& notify, ObjectChange& change) {
  if (history.record().Find(ObjectRecord::kGap)) {
    throw Error("55000",
                "ONLY_NEW cannot tell what is new, since this table was loaded or restored while there was no room to "
                "remember more objects; make room, and then COPY those that it has with MARK_LOADED");
  }
  size_t loaded = 0;
  std::vector<store::ObjectInfo> replaced;
  std::erase_if(listing.objects, [&](const store::ObjectInfo& object) {
    if (object.bytes == 0) return true;
    const auto had = history.record().Find(HashName(listing, object));
    if (had && had->content() != ContentTag(object)) replaced.push_back(object);
    loaded += had ? 1 : 0;
    return had.has_value();
  });
  if (!replaced.empty()) RenewOrRefuse(listing, replaced, history, cancel, change);
  if (loaded == 0 || !listing.objects.empty() || !history.is_table_empty()) return;
  notify(fmt::format(
      "the table is empty, but has had every object that matches ({}), and TRUNCATE and DELETE keep that record; to "
      "load them again, COPY them without ONLY_NEW",
      loaded));
}

}  // namespace

ObjectChange RecordOf(const Listing& listing) {
  ObjectChange change;
  const uint64_t pattern = PatternTag(listing);
  for (const store::ObjectInfo& object : listing.objects) {
    // Some writers first make an empty object, and then replace it.
    if (object.bytes > 0) Take(change, HashName(listing, object), pattern | ContentTag(object));
  }
  return change;
}

ObjectChange WithDigests(ObjectChange change, std::span<const std::string> names,
                         std::span<const uint64_t> fingerprints) {
  std::map<ObjectName, uint32_t> digests;
  for (const auto& [name, fingerprint] : std::views::zip(names, fingerprints))
    digests[HashName(name)] = DigestOf(fingerprint);
  for (int i = 0; i < change.taken_size() && !digests.empty(); i += 3)
    change.add_digests(digests[{change.taken(i), change.taken(i + 1)}]);
  return change;
}

ObjectChange ChooseObjects(Listing& listing, const LoadHistory& history, const pgtypes::CopyFormat::Objects& wanted,
                           const Cancellation& cancel, const load::Notify& notify) {
  if (listing.objects.empty()) {
    const bool crosses_folders = listing.pattern.key.contains("**");
    const bool has_star = listing.pattern.key.contains('*');
    notify(fmt::format("no object matches {}{}", listing.pattern.ToString(),
                       has_star && !crosses_folders ? "; * stays within one folder, and ** does not" : ""));
  }
  ObjectChange change;
  if (wanted.forget_others) ForgetDeleted(listing, history, change);
  if (wanted.only_new) LeaveOutLoaded(listing, history, cancel, notify, change);
  if (wanted.only_new && !wanted.reload) RefuseLapsed(listing, history);
  // FORGET_DELETED alone only makes room.
  const bool takes = wanted.only_new || wanted.mark_loaded;
  std::erase_if(listing.objects, [&](const store::ObjectInfo& object) { return !takes || object.bytes == 0; });
  change.MergeFrom(RecordOf(listing));
  change.set_must_be_new(!wanted.mark_loaded && change.ByteSizeLong() > 0);
  change.set_reloads(wanted.reload && change.must_be_new());
  if (wanted.mark_loaded) {
    change.mutable_digests()->resize(change.taken_size() / 3, ObjectRecord::kUnread);
    Take(change, ObjectRecord::kGap, 0);
    notify(fmt::format("objects marked as loaded: {}", listing.objects.size()));
    listing.objects.clear();
  }
  return change;
}

}  // namespace varve::coordinator
