#include "meta/backup.h"

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <deque>
#include <ranges>
#include <set>

#include "base/crypto.h"
#include "base/in_parallel.h"
#include "catalog/files/file_checksums.h"
#include "catalog/files/late_checksums.h"
#include "catalog/state/state.h"
#include "meta/stored_checkpoints.h"
#include "store/database_id.h"
#include "store/retry.h"

namespace varve::meta {
namespace {

using catalog::pb::DataFile;
using store::ObjectInfo;
using store::ObjectStore;

// Each holds a whole file in memory.
constexpr size_t kCopiesAtOnce = 8;
constexpr Duration kCreateLimit = 30s;
// Written last, and once: a line with the version, the number of table files and the slot, and then the manifest.
// Release 0.1.0 wrote no slot, and kept the manifest under its own key.
constexpr const char* kSummaryKey = "complete";

// Makes the calls of a task one after another, on this thread.
class DirectCalls final : Effects {
 public:
  explicit DirectCalls(ObjectStore& store) : store_(store) {}

  StoreCalls& calls() { return calls_; }

  void Run(Task work) {
    Task task;
    for (task.Start(std::move(work)); !waiting_.empty(); waiting_.pop_front()) {
      waiting_.front().second(store_);
      calls_.Ended(waiting_.front().first, true);
    }
  }

 private:
  void Send(NodeId, const pb::Message&) override {}
  void CallStore(uint64_t id, StoreCall call) override { waiting_.emplace_back(id, std::move(call)); }

  ObjectStore& store_;
  StoreCalls calls_{*this};
  std::deque<std::pair<uint64_t, StoreCall>> waiting_;
};

std::vector<ObjectInfo> ListAll(ObjectStore& store, std::string_view prefix) {
  return store.List(std::string(prefix), "", SIZE_MAX);
}

// A starting replica loads a checkpoint once it finds the log's first segment truncated.
std::string FirstMarker() { return NumberedKey(kMarkerPrefix, 0); }

Error NotEmpty() { return {sqlstate::kDuplicateObject, "the target is not empty; choose another prefix"}; }

// False if the key has another's bytes.
bool CreateOnce(ObjectStore& store, const std::string& key, const std::string& bytes) {
  for (store::Retries retries(kCreateLimit, kCreateLimit); store.Create(key, bytes) != store::CreateOutcome::kCreated;
       retries.PauseOrGiveUp("it does not take " + key)) {
    if (const std::optional<std::string> stored = store.Get(key)) return stored == bytes;
  }
  return true;
}

void RequireUnused(ObjectStore& target) {
  if (const std::optional<std::string> summary = target.Get(kSummaryKey)) {
    throw Error(sqlstate::kDuplicateObject,
                "the target is not empty: it has a finished backup of version {}; choose another prefix",
                summary->substr(0, summary->find(' ')));
  }
  if (!target.List(std::string(kSlotPrefix), "", 1).empty() || target.Get(FirstMarker())) throw NotEmpty();
}

// Replicas refuse a store that has the claim and no log yet. Gives the claim that stands, which may be another run's.
std::string Claim(ObjectStore& target, const std::string& claim) {
  if (target.List("", "", 1).empty() && CreateOnce(target, kCopySourceKey, claim)) return claim;
  return target.Get(kCopySourceKey).value_or("");
}

Slot EndOfSegment(Slot slot) { return (slot / LogSizes().segment_slots + 1) * LogSizes().segment_slots - 1; }

// Requests of the database that a restore replaces may still reach the store. So the new log begins above all of that
// one's slots, where its late slots, seals, markers, checkpoints and deletions count as the truncated past. The present
// time in microseconds is such a number: no log begins above its own time, or takes a slot in each microsecond.
Slot SlotAboveEarlierLogs(Slot backed_up) {
  constexpr Slot kLeadIfClockIsBehind = Slot{1} << 32;
  const auto now = static_cast<Slot>(std::max<int64_t>(WallNow().time_since_epoch().count(), 0));
  return EndOfSegment(now > backed_up ? now : backed_up + kLeadIfClockIsBehind);
}

// A restore's claim names the backup, and the slot of its checkpoint. All runs must agree on that slot, or a late
// one's checkpoint would hide what the new database has logged.
std::string ClaimOfRestore(const std::string& summary, Slot slot) { return NumberedKey(summary + "\n", slot); }

// Gives 0 unless the claim is that of a restore of this backup.
Slot ClaimedSlot(const std::string& summary, const std::string& claim) { return KeyNumber(summary + "\n", claim); }

bool IsListed(const DataFile& file, const std::vector<ObjectInfo>& listing) {
  const std::string key = catalog::DataKey(file.id());
  const auto found = std::ranges::lower_bound(listing, key, {}, &ObjectInfo::key);
  return found != listing.end() && found->key == key && found->bytes == file.bytes();
}

void RequireAll(ObjectStore& store, const std::vector<DataFile>& files) {
  const std::vector<ObjectInfo> present = ListAll(store, catalog::kDataPrefix);
  for (const DataFile& file : files) {
    if (IsListed(file, present)) continue;
    throw Error(sqlstate::kCorrupt, "the backup's table file {} is missing, or does not have its {} bytes",
                catalog::DataKey(file.id()), file.bytes());
  }
}

std::optional<catalog::LateChecksums> LateChecksumsOf(ObjectStore& store, const DataFile& file) {
  if (file.footer_checksum() != catalog::kUnchecked) return std::nullopt;
  return catalog::LateChecksums::Load(store, file.id(), file.bytes());
}

bool IsIntact(const DataFile& file, const std::optional<catalog::LateChecksums>& late, std::string_view content) {
  return catalog::IsIntact(file, content) && (!late || late->Match(0, content));
}

bool HasChecksums(const DataFile& file, const std::optional<catalog::LateChecksums>& late) {
  return late || file.footer_checksum() != catalog::kUnchecked;
}

// Without checksums, only another read of the original can tell.
bool IsGoodCopy(ObjectStore& source, const DataFile& file, const std::optional<catalog::LateChecksums>& late,
                std::string_view copy) {
  if (HasChecksums(file, late)) return IsIntact(file, late, copy);
  return copy == source.GetRange(catalog::DataKey(file.id()), {0, file.bytes()});
}

// What an earlier attempt has left needs no second copy, unless it has been damaged since.
void CopyFile(ObjectStore& source, const DataFile& file, bool is_present, ObjectStore& target) {
  const std::string key = catalog::DataKey(file.id());
  const std::optional<catalog::LateChecksums> late = LateChecksumsOf(source, file);
  if (!is_present || !IsGoodCopy(source, file, late, target.GetRange(key, {0, file.bytes()}))) {
    if (is_present && !HasChecksums(file, late))
      throw catalog::Damaged(file, "it differs from an earlier attempt's copy, and no checksum tells which is right");
    const std::string content = source.GetRange(key, {0, file.bytes()});
    if (!IsGoodCopy(source, file, late, content))
      throw catalog::Damaged(file, HasChecksums(file, late) ? "it does not match its checksum" : "two reads differ");
    target.Put(key, content);
  }
  if (late) target.Put(catalog::LateChecksumsKey(file.id()), late->Encode());
}

void CopyMissing(ObjectStore& source, const std::vector<DataFile>& files, ObjectStore& target) {
  const std::vector<ObjectInfo> present = ListAll(target, catalog::kDataPrefix);
  InParallel(files.size(), kCopiesAtOnce,
             [&](size_t i, size_t) { CopyFile(source, files[i], IsListed(files[i], present), target); });
}

uint64_t BytesOf(const std::vector<DataFile>& files) {
  return std::ranges::fold_left(files | std::views::transform(&DataFile::bytes), uint64_t{0}, std::plus());
}

// Gives false if it has left retention. Its files may be there all the same, and the copy fails if one is not.
bool Pin(catalog::Snapshot& snapshot, catalog::TableId table, catalog::Version version) try {
  return snapshot.FindTableById(table, version) != nullptr;
} catch (const Error& error) {
  if (error.code() != sqlstate::kVersionExpired) throw;
  return false;
}

// Tags need pins too, since one may be dropped while its files are being copied. Every pin goes into the log at each
// round, so a table gets only one for all the versions in which it is the same.
void PinTables(catalog::Snapshot& snapshot, const catalog::Catalog& catalog) {
  const std::set<catalog::Version> tagged = catalog.state().tags->SparedVersions(catalog.slot());
  for (const auto& [id, history] : catalog.state().tables.all()) {
    std::optional<catalog::Version> pinned_change;
    const auto pin = [&](catalog::Version version) {
      const auto table = history.At(version);
      if (table && table->last_change() != pinned_change && Pin(snapshot, id, version))
        pinned_change = table->last_change();
    };
    pin(catalog.version());
    if (history.IsLasting()) std::ranges::for_each(tagged | std::views::reverse, pin);
  }
}

// It names no replicas, so any may adopt it, and ends a segment, so that the log goes on in one without a marker.
Checkpoint CheckpointOf(catalog::Catalog catalog) {
  while (catalog.slot() != EndOfSegment(catalog.slot())) catalog.Apply(catalog.slot() + 1, {});
  return {.catalog = std::move(catalog)};
}

Error NotKept() { return {sqlstate::kIoError, "the target does not give back the catalog that was written to it"}; }

// Another backup or a database may lie in a folder below.
bool IsOfRun(std::string_view key) {
  const std::string_view folder = key.substr(0, key.rfind('/') + 1);
  return catalog::FileOfKey(key) || folder == kPartPrefix || folder == kCheckpointPrefix;
}

absl::flat_hash_set<std::string> KeysOf(const std::vector<DataFile>& files) {
  absl::flat_hash_set<std::string> keys;
  for (const DataFile& file : files) {
    keys.insert(catalog::DataKey(file.id()));
    if (file.footer_checksum() == catalog::kUnchecked) keys.insert(catalog::LateChecksumsKey(file.id()));
  }
  return keys;
}

// What interrupted or overtaken runs have copied. No run deletes anything before it has won.
void DeleteLeftovers(ObjectStore& target, const std::vector<DataFile>& files, Slot slot, const pb::Manifest& manifest) {
  absl::flat_hash_set<std::string> wanted = KeysOf(files);
  for (int part = 0; part < manifest.part_hashes_size(); ++part) wanted.insert(PartKey(slot, manifest.writer(), part));
  std::vector<std::string> left_over;
  for (ObjectInfo& object : ListAll(target, "")) {
    if (IsOfRun(object.key) && !wanted.contains(object.key)) left_over.push_back(std::move(object.key));
  }
  target.Delete(left_over);
}

catalog::Catalog LoadCatalog(ObjectStore& backup, const std::string& summary) {
  DirectCalls direct(backup);
  StoredCheckpoints checkpoints({}, direct.calls(), [] { return catalog::Catalog(); });
  std::optional<Checkpoint> checkpoint;
  if (const size_t end = summary.find('\n'); end == std::string::npos) {
    direct.Run(checkpoints.LoadNewest(0, checkpoint));
  } else {
    const pb::Manifest manifest = Decoding(kSummaryKey, [&] { return DecodeManifest(summary.substr(end + 1)); });
    const std::string line = summary.substr(0, end);
    direct.Run(checkpoints.Load(KeyNumber("", line.substr(line.rfind(' ') + 1)), manifest, checkpoint));
  }
  if (!checkpoint) throw Error(sqlstate::kCorrupt, "the backup's catalog is missing");
  return std::move(checkpoint->catalog);
}

// Whether the target has nothing but what a restore of this backup writes, and all of that whole. It is only read.
bool IsUnusedRestore(ObjectStore& target, ObjectStore& backup, const std::string& summary,
                     const std::vector<DataFile>& files) try {
  const Slot slot = ClaimedSlot(summary, target.Get(kCopySourceKey).value_or(""));
  if (slot == 0 || target.Get(FirstMarker()) != EncodeMarker()) return false;
  absl::flat_hash_set<std::string> expected = KeysOf(files);
  expected.insert({kCopySourceKey, FirstMarker(), NumberedKey(kCheckpointPrefix, slot)});
  // An interrupted run may have left parts of its own.
  for (const ObjectInfo& object : ListAll(target, "")) {
    if (!expected.contains(object.key) && !object.key.starts_with(NumberedKey(kPartPrefix, slot))) return false;
  }
  DirectCalls direct(target);
  StoredCheckpoints checkpoints({}, direct.calls(), [] { return catalog::Catalog(); });
  std::optional<Checkpoint> checkpoint;
  direct.Run(checkpoints.LoadNewest(0, checkpoint));
  if (!checkpoint) return false;
  RequireAll(target, files);
  std::atomic<bool> is_whole = true;
  InParallel(files.size(), kCopiesAtOnce, [&](size_t i, size_t) {
    if (!is_whole) return;
    const std::string content = target.GetRange(catalog::DataKey(files[i].id()), {0, files[i].bytes()});
    const std::optional<catalog::LateChecksums> late = LateChecksumsOf(backup, files[i]);
    if (!IsGoodCopy(backup, files[i], late, content)) is_whole = false;
    if (late && target.Get(catalog::LateChecksumsKey(files[i].id())) != late->Encode()) is_whole = false;
  });
  return is_whole;
} catch (const Error& error) {
  if (error.code() != sqlstate::kCorrupt && error.code() != sqlstate::kNotSupported) throw;
  return false;
}

// A large catalog or a slow store takes longer than a pin waits. So it tries again while there is work on a store that
// answers. That work may have ended just before a try did, so one more follows.
void CatchUp(Client& client, ObjectStore& database) {
  constexpr Duration kLongestCatchUp = 1h;
  const Instant limit = Now() + kLongestCatchUp;
  for (bool was_busy = true;;) {
    try {
      client.PinEvenUnleased("backup", PinScope::kTablesRead, Cancellation());
      return;
    } catch (const Error& error) {
      const bool is_busy = client.IsBusyWithStore();
      if (error.code() != sqlstate::kUnavailable || Now() > limit || !(is_busy || was_busy)) throw;
      was_busy = is_busy;
      if (is_busy) store::HasDatabaseId(database);  // Throws if the store is away.
    }
  }
}

}  // namespace

Copied BackUp(Client& client, ObjectStore& database, ObjectStore& target) {
  const Cancellation never;
  CatchUp(client, database);
  // The first pin opens a lease. The second can see the copy's version, which may be past the first one's.
  try {
    client.Pin("backup", PinScope::kTablesRead, never);
  } catch (const Error& error) {
    if (error.code() != sqlstate::kUnavailable) throw;
    // A store that takes no writes gives no lease. If a file is collected for lack of one, the copy fails.
    client.PinEvenUnleased("backup", PinScope::kTablesRead, never);
  }
  catalog::Catalog catalog = client.CopyCatalog();
  const auto snapshot = client.PinEvenUnleased("backup", PinScope::kTablesRead, never);
  PinTables(*snapshot, catalog);
  const std::vector<DataFile> files = catalog.LiveAndTaggedFiles();

  if (const std::string id = store::DatabaseId(database); Claim(target, id) != id) throw NotEmpty();
  RequireUnused(target);
  CopyMissing(database, files, target);
  const Copied copied{catalog.version(), files.size(), BytesOf(files)};
  catalog.ForgetAllButPresent();
  Checkpoint checkpoint = CheckpointOf(std::move(catalog));
  const Slot slot = checkpoint.catalog.slot();
  DirectCalls direct(target);
  StoredCheckpoints checkpoints({}, direct.calls(), {});
  std::optional<pb::Manifest> manifest;
  direct.Run(checkpoints.SaveParts(std::move(checkpoint), RandomId(), manifest));
  RequireUnused(target);
  if (!manifest) throw NotKept();
  RequireAll(target, files);

  const std::string summary =
      fmt::format("{} {} {}\n{}", copied.version, copied.files, NumberedKey("", slot), EncodeManifest(*manifest));
  if (!CreateOnce(target, kSummaryKey, summary)) throw NotEmpty();
  DeleteLeftovers(target, files, slot, *manifest);
  return copied;
}

Copied Restore(ObjectStore& backup, ObjectStore& target) {
  const std::optional<std::string> summary = backup.Get(kSummaryKey);
  if (!summary) throw Error(sqlstate::kUndefinedObject, "there is no complete backup at that location");
  catalog::Catalog catalog = LoadCatalog(backup, *summary);
  const std::vector<DataFile> files = catalog.LiveAndTaggedFiles();
  RequireAll(backup, files);

  const Copied copied{catalog.version(), files.size(), BytesOf(files)};
  // A run that was killed after its last write could not say that it had finished.
  if (IsUnusedRestore(target, backup, *summary, files)) return copied;
  const std::string claim = Claim(target, ClaimOfRestore(*summary, SlotAboveEarlierLogs(catalog.slot())));
  const Slot slot = ClaimedSlot(*summary, claim);
  if (slot <= catalog.slot() || slot != EndOfSegment(slot)) throw NotEmpty();
  RequireUnused(target);
  catalog.BeginAtPresent(slot);
  CopyMissing(backup, files, target);
  RequireUnused(target);
  DirectCalls direct(target);
  StoredCheckpoints checkpoints({}, direct.calls(), {});
  direct.Run(checkpoints.Save(CheckpointOf(std::move(catalog)), RandomId()));
  if (checkpoints.slot() != slot) throw NotKept();
  target.Put(FirstMarker(), EncodeMarker());
  return copied;
}

}  // namespace varve::meta
