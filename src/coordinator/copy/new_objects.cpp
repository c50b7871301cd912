#include "coordinator/copy/new_objects.h"

#include <algorithm>
#include <cstring>

#include "base/crypto.h"
#include "base/hash.h"
#include "catalog/files/object_record.h"

namespace varve::coordinator {
namespace {

using catalog::ObjectName;
using catalog::ObjectRecord;
using catalog::pb::ObjectChange;

// Names and tags are stored, so neither may change. A tag's low bits are of the object's content, and decide only on a
// notice. The others are of the pattern that found it.
constexpr uint64_t kContentBits = (1 << 24) - 1;

ObjectName HashName(const Listing& listing, const store::ObjectInfo& object) {
  ObjectName name;
  std::memcpy(name.data(), Sha256(listing.NameOf(object)).data(), sizeof name);
  return name;
}

uint64_t PatternTag(const Listing& listing) { return HashBytes(listing.pattern.ToString()) & ~kContentBits; }

uint64_t ContentTag(const store::ObjectInfo& object) {
  return 1 + HashBytes(fmt::format("{} {}", object.bytes, object.etag)) % kContentBits;
}

void Take(ObjectChange& change, const ObjectName& name, uint64_t tag) {
  for (const uint64_t word : {name[0], name[1], tag}) change.add_taken(word);
}

// Those that this same pattern found once, and finds no more.
void ForgetDeleted(const Listing& listing, const ObjectRecord& record, ObjectChange& change) {
  std::vector<ObjectName> listed;
  listed.reserve(listing.objects.size());
  for (const store::ObjectInfo& object : listing.objects) listed.push_back(HashName(listing, object));
  std::ranges::sort(listed);
  const uint64_t pattern = PatternTag(listing);
  for (const ObjectRecord::Entry& entry : record.Entries()) {
    if ((entry.tag & ~kContentBits) != pattern || std::ranges::binary_search(listed, entry.name)) continue;
    change.mutable_forgotten()->Add(entry.name.begin(), entry.name.end());
  }
}

void LeaveOutLoaded(Listing& listing, const ObjectRecord& record, const load::Notify& notify) {
  if (record.Find(ObjectRecord::kGap)) {
    throw Error("55000",
                "ONLY_NEW cannot tell what is new, since this table was loaded or restored while there was no room to "
                "remember more objects; make room, and then COPY those that it has with MARK_LOADED");
  }
  size_t replaced = 0;
  std::string first;
  std::erase_if(listing.objects, [&](const store::ObjectInfo& object) {
    const auto had = record.Find(HashName(listing, object));
    if (had && (had->tag & kContentBits) != ContentTag(object) && ++replaced == 1) first = listing.NameOf(object);
    return had.has_value();
  });
  if (replaced == 0) return;
  notify(
      fmt::format("{}{} stored again after the table had it, and is left out; COPY it without ONLY_NEW to add its "
                  "rows, or with MARK_LOADED to end this notice",
                  first, replaced > 1 ? fmt::format(" (like {} more) was", replaced - 1) : " was"));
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

ObjectChange ChooseObjects(Listing& listing, const ObjectRecord* record, const pgtypes::CopyFormat::Objects& wanted,
                           const load::Notify& notify) {
  if (listing.objects.empty()) notify(fmt::format("no object matches {}", listing.pattern.ToString()));
  ObjectChange change;
  if (record && wanted.forget_others) ForgetDeleted(listing, *record, change);
  if (record && wanted.only_new) LeaveOutLoaded(listing, *record, notify);
  // FORGET_DELETED alone only makes room.
  const bool takes = wanted.only_new || wanted.mark_loaded;
  std::erase_if(listing.objects, [&](const store::ObjectInfo& object) { return !takes || object.bytes == 0; });
  change.MergeFrom(RecordOf(listing));
  change.set_must_be_new(!wanted.mark_loaded && change.ByteSizeLong() > 0);
  if (wanted.mark_loaded) {
    Take(change, ObjectRecord::kGap, 0);
    notify(fmt::format("objects marked as loaded: {}", listing.objects.size()));
    listing.objects.clear();
  }
  return change;
}

}  // namespace varve::coordinator
