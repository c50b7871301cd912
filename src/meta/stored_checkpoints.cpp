#include "meta/stored_checkpoints.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <deque>

#include "base/error.h"
#include "base/hash.h"

namespace varve::meta {
namespace {

using catalog::Blob;
using catalog::Blobs;

// Saving shares its host with queries, and nothing waits for it.
constexpr size_t kPartsSavedAtOnce = 6;
constexpr size_t kPartsLoadedAtOnce = 16;

using BlobsByContent = absl::flat_hash_map<std::string_view, Blob>;

size_t BytesOf(const Blobs& blobs) {
  return std::ranges::fold_left(blobs, size_t{0}, [](size_t sum, const Blob& blob) { return sum + blob->size(); });
}

// The log is cut on the word of these blobs, so they must give the catalog again.
auto TakeApart(StoreCalls& calls, catalog::Catalog catalog) {
  return calls.Start([shared = std::make_shared<const catalog::Catalog>(std::move(catalog))](store::ObjectStore&) {
    Blobs blobs = shared->Save();
    VARVE_CHECK(catalog::Catalog::Load(blobs).slot() == shared->slot());
    return blobs;
  });
}

auto PutTogether(StoreCalls& calls, Blobs blobs) {
  return calls.Start([shared = std::make_shared<const Blobs>(std::move(blobs))](store::ObjectStore&) {
    return catalog::Catalog::Load(*shared);
  });
}

auto IndexBlobs(StoreCalls& calls, catalog::Catalog catalog) {
  return calls.Start([shared = std::make_shared<const catalog::Catalog>(std::move(catalog))](store::ObjectStore&) {
    BlobsByContent known;
    for (const Blob& blob : shared->Save()) known.try_emplace(*blob, blob);
    return known;
  });
}

// Gives its hash.
auto PutPart(StoreCalls& calls, std::string key, Blobs blobs) {
  return calls.Start([key = std::move(key), blobs = std::move(blobs)](store::ObjectStore& store) {
    const std::string bytes = EncodePart(blobs);
    store.Put(key, bytes);
    return HashBytes(bytes);
  });
}

auto GetPart(StoreCalls& calls, std::string key, uint64_t hash, std::shared_ptr<const BlobsByContent> known) {
  return calls.Start(
      [key = std::move(key), hash, known = std::move(known)](store::ObjectStore& store) -> std::optional<Blobs> {
        const std::optional<std::string> bytes = store.Get(key);
        if (!bytes) return std::nullopt;
        const pb::Part part = Decoding(key, [&] { return DecodePart(*bytes); });
        if (HashBytes(*bytes) != hash) throw Error(sqlstate::kCorrupt, "{} belongs to another checkpoint", key);
        Blobs blobs;
        for (const std::string& blob : part.blobs()) {
          const auto same = known->find(blob);
          blobs.push_back(same != known->end() ? same->second : catalog::MakeBlob(blob));
        }
        return blobs;
      });
}

auto HasPart(StoreCalls& calls, std::string key, uint64_t hash) {
  return calls.Start([key = std::move(key), hash](store::ObjectStore& store) {
    return store.Get(key).transform([](const std::string& bytes) { return HashBytes(bytes); }) == hash;
  });
}

auto PutManifest(StoreCalls& calls, Slot slot, const pb::Manifest& manifest) {
  return calls.Start([slot, bytes = EncodeManifest(manifest)](store::ObjectStore& store) {
    store.Put(NumberedKey(kCheckpointPrefix, slot), bytes);
    return true;
  });
}

Term TermOf(const pb::Manifest& manifest) {
  return {.replicas = {std::from_range, manifest.replicas()},
          .number = manifest.term() != 0 ? manifest.term() : Term::kOfEarlierRelease,
          .read_lease = Duration(manifest.read_lease_us()),
          .longest_read_lease = Duration(manifest.longest_read_lease_us())};
}

Slot HighestListed(store::ObjectStore& store, std::string_view prefix) {
  Slot highest = 0;
  for (const store::ObjectInfo& object : store.List(std::string(prefix), "", SIZE_MAX))
    highest = std::max(highest, KeyNumber(prefix, object.key));
  return highest;
}

}  // namespace

// A listing is no snapshot. It may have read the names before a new checkpoint came, and look at the old one after that
// has gone. But a marker is written between those two changes, and stays. So a listing is complete if no marker has
// come while it ran.
Slot NewestCheckpoint(store::ObjectStore& store, Slot expected) {
  for (std::optional<uint64_t> last_marker;;) {
    const Slot newest = HighestListed(store, kCheckpointPrefix);
    if (newest >= expected) return newest;
    const uint64_t marker = HighestListed(store, kMarkerPrefix);
    if (std::exchange(last_marker, marker) == marker) return newest;
  }
}

Task StoredCheckpoints::SaveParts(Checkpoint checkpoint, uint64_t writer, std::optional<pb::Manifest>& saved) {
  const Slot slot = checkpoint.catalog.slot();
  pb::Manifest manifest;
  manifest.set_slot_hash(checkpoint.slot_hash);
  manifest.mutable_replicas()->Assign(checkpoint.term.replicas.begin(), checkpoint.term.replicas.end());
  manifest.set_term(checkpoint.term.number);
  manifest.set_read_lease_us(checkpoint.term.read_lease.count());
  manifest.set_longest_read_lease_us(checkpoint.term.longest_read_lease.count());
  manifest.set_writer(writer);
  checkpoint.ancestry.Save(manifest);
  *manifest.mutable_clock_origins() = checkpoint.clock_origins;

  const Blobs blobs = co_await TakeApart(calls_, std::move(checkpoint.catalog));
  std::deque<StoreCalls::Pending<uint64_t>> puts;
  for (auto next = blobs.begin(); next != blobs.end() || !puts.empty(); puts.pop_front()) {
    while (next != blobs.end() && puts.size() < kPartsSavedAtOnce) {
      Blobs part;
      for (size_t bytes = 0; next != blobs.end() && bytes < sizes_.part_bytes; bytes += (*next++)->size()) {
        part.push_back(*next);
      }
      puts.push_back(
          PutPart(calls_, PartKey(slot, writer, manifest.part_hashes_size() + puts.size()), std::move(part)));
    }
    manifest.add_part_hashes(co_await puts.front());
  }
  bytes_ = BytesOf(blobs);

  bool is_whole = true;
  std::deque<StoreCalls::Pending<bool>> checks;
  for (int next = 0; next < manifest.part_hashes_size() || !checks.empty(); checks.pop_front()) {
    for (; next < manifest.part_hashes_size() && checks.size() < kPartsSavedAtOnce; ++next) {
      checks.push_back(HasPart(calls_, PartKey(slot, writer, next), manifest.part_hashes(next)));
    }
    is_whole &= co_await checks.front();
  }
  if (is_whole) saved = std::move(manifest);
}

Task StoredCheckpoints::Save(Checkpoint checkpoint, uint64_t writer) {
  const Slot slot = checkpoint.catalog.slot();
  std::optional<pb::Manifest> manifest;
  co_await SaveParts(std::move(checkpoint), writer, manifest);
  if (!manifest) co_return;
  co_await calls_.RequireSameStore();
  co_await PutManifest(calls_, slot, *manifest);
  // Another replica may have saved the same slot, or a later one.
  const std::optional<std::string> stored = co_await calls_.Get(NumberedKey(kCheckpointPrefix, slot));
  if (stored && DecodeManifest(*stored).slot_hash() == manifest->slot_hash()) slot_ = slot;
}

Task StoredCheckpoints::FindNewest(Slot expected, Slot& newest) {
  newest = co_await calls_.Start([expected](store::ObjectStore& store) { return NewestCheckpoint(store, expected); });
}

Task StoredCheckpoints::LoadNewest(Slot after, std::optional<Checkpoint>& loaded) {
  Slot slot = 0;
  co_await FindNewest(after + 1, slot);
  if (slot <= after) co_return;
  const std::optional<std::string> bytes = co_await calls_.Get(NumberedKey(kCheckpointPrefix, slot));
  if (!bytes) co_return;
  const pb::Manifest manifest = Decoding(NumberedKey(kCheckpointPrefix, slot), [&] { return DecodeManifest(*bytes); });
  co_await Load(slot, manifest, loaded);
}

Task StoredCheckpoints::Load(Slot slot, const pb::Manifest& manifest, std::optional<Checkpoint>& loaded) {
  std::optional<Blobs> blobs;
  co_await LoadParts(slot, manifest, blobs);
  if (!blobs) {
    // Parts are deleted only once a newer checkpoint is whole.
    Slot newest = 0;
    co_await FindNewest(slot + 1, newest);
    if (newest > slot) co_return;
    throw Error(sqlstate::kCorrupt, "a part of {} is missing from the store", NumberedKey(kCheckpointPrefix, slot));
  }
  slot_ = slot;
  bytes_ = BytesOf(*blobs);
  catalog::Catalog catalog = co_await PutTogether(calls_, *std::move(blobs));
  if (catalog.slot() != slot) throw Error(sqlstate::kCorrupt, "{} is damaged", NumberedKey(kCheckpointPrefix, slot));
  loaded = {manifest.slot_hash(), TermOf(manifest), std::move(catalog), Ancestry(manifest), manifest.clock_origins()};
}

Task StoredCheckpoints::LoadParts(Slot slot, const pb::Manifest& manifest, std::optional<Blobs>& blobs) {
  const auto known = std::make_shared<const BlobsByContent>(co_await IndexBlobs(calls_, copy_catalog_()));
  blobs.emplace();
  std::deque<StoreCalls::Pending<std::optional<Blobs>>> gets;
  for (int next = 0;; gets.pop_front()) {
    for (; blobs && next < manifest.part_hashes_size() && gets.size() < kPartsLoadedAtOnce; ++next) {
      gets.push_back(GetPart(calls_, PartKey(slot, manifest.writer(), next), manifest.part_hashes(next), known));
    }
    if (gets.empty()) co_return;
    std::optional<Blobs> part = co_await gets.front();
    if (!part) blobs.reset();
    if (part && blobs) std::ranges::move(*part, std::back_inserter(*blobs));
  }
}

// Listing also finds the parts of checkpoints that were never finished.
Task StoredCheckpoints::DeleteBefore(Slot slot) {
  for (const std::string_view prefix : {kCheckpointPrefix, kPartPrefix, kSealPrefix}) {
    const std::string first_kept = NumberedKey(prefix, slot);
    for (std::string cursor; cursor < first_kept;) {
      std::vector<std::string> keys = co_await calls_.List(prefix, cursor, sizes_.page_keys);
      cursor = keys.size() < sizes_.page_keys ? first_kept : keys.back();
      std::erase_if(keys, [&](const std::string& key) {
        return key >= first_kept || KeyNumber(prefix, key.substr(0, first_kept.size())) == 0;
      });
      if (!keys.empty()) co_await calls_.Delete(std::move(keys));
    }
  }
}

}  // namespace varve::meta
