#include "meta/backup.h"

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <deque>
#include <future>

#include "base/crypto.h"
#include "meta/stored_checkpoints.h"
#include "store/database_id.h"

namespace varve::meta {
namespace {

using store::ObjectInfo;
using store::ObjectStore;

// Each holds a whole file in memory.
constexpr size_t kCopiesAtOnce = 8;
// Names where a copy is coming from.
constexpr const char* kSourceKey = "copied-from";
// Written last: the version and the number of table files.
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

void Claim(ObjectStore& target, const std::string& source) {
  const bool empty = target.List("", "", 1).empty();
  if (empty) return target.Put(kSourceKey, source);
  const bool in_use =
      target.Get(kSummaryKey) || !target.List(std::string(kSlotPrefix), "", 1).empty() || target.Get(FirstMarker());
  if (in_use || target.Get(kSourceKey) != source) {
    throw Error(sqlstate::kDuplicateObject, "the target is not empty; choose another prefix");
  }
}

// An object appears whole or not at all, so those that an earlier attempt left need no second copy.
uint64_t CopyMissing(ObjectStore& source, const std::vector<ObjectInfo>& objects, ObjectStore& target) {
  absl::flat_hash_set<std::string> present;
  for (ObjectInfo& object : ListAll(target, "")) present.insert(std::move(object.key));
  std::atomic<size_t> next = 0;
  const auto copy = [&] {
    try {
      for (size_t i = next++; i < objects.size(); i = next++) {
        const ObjectInfo& object = objects[i];
        if (!present.contains(object.key)) target.Put(object.key, source.GetRange(object.key, {0, object.bytes}));
      }
    } catch (...) {
      next = objects.size();
      throw;
    }
  };
  std::vector<std::future<void>> threads(kCopiesAtOnce);
  for (auto& thread : threads) thread = std::async(std::launch::async, copy);
  for (auto& thread : threads) thread.get();
  return std::ranges::fold_left(objects | std::views::transform(&ObjectInfo::bytes), uint64_t{0}, std::plus());
}

std::vector<ObjectInfo> PinFiles(catalog::Snapshot& snapshot, catalog::Version version) {
  std::vector<ObjectInfo> files;
  absl::flat_hash_set<catalog::FileId> seen;  // Clones share files.
  for (const catalog::TableDefinition& table : snapshot.ListTables(version)) {
    for (const catalog::LiveFile& live : snapshot.FindTable(table.name, version)->Prune({})) {
      if (seen.insert(live.file.id()).second) files.push_back({catalog::DataKey(live.file.id()), live.file.bytes()});
    }
  }
  return files;
}

// It names no replicas, so any may adopt it, and ends a segment, so that the log goes on in one without a marker.
void SaveCheckpoint(catalog::Catalog catalog, ObjectStore& target) {
  const LogSizes sizes;
  while ((catalog.slot() + 1) % sizes.segment_slots != 0) catalog.Apply(catalog.slot() + 1, {});
  DirectCalls direct(target);
  StoredCheckpoints checkpoints(sizes, direct.calls(), {});
  direct.Run(checkpoints.Save({.catalog = std::move(catalog)}, RandomId()));
}

}  // namespace

Copied BackUp(Client& client, ObjectStore& database, ObjectStore& target) {
  const Cancellation never;
  // The first pin catches up with the log. The second can see the copy's version, which may be past the first one's.
  client.Pin("backup", PinScope::kTablesRead, never);
  catalog::Catalog catalog = client.CopyCatalog();
  const auto snapshot = client.Pin("backup", PinScope::kTablesRead, never);
  const std::vector<ObjectInfo> files = PinFiles(*snapshot, catalog.version());

  Claim(target, store::DatabaseId(database));
  const Copied copied{catalog.version(), files.size(), CopyMissing(database, files, target)};
  std::vector<std::string> left_over;  // From an interrupted copy of an earlier version.
  absl::flat_hash_set<std::string_view> wanted = {kSourceKey};
  for (const ObjectInfo& file : files) wanted.insert(file.key);
  for (ObjectInfo& object : ListAll(target, "")) {
    if (!wanted.contains(object.key)) left_over.push_back(std::move(object.key));
  }
  target.Delete(left_over);

  catalog.ForgetAllButPresent();
  SaveCheckpoint(std::move(catalog), target);
  target.Put(kSummaryKey, fmt::format("{} {} {}", copied.version, copied.files, Hex(RandomBytes(16))));
  return copied;
}

Copied Restore(ObjectStore& backup, ObjectStore& target) {
  const std::optional<std::string> summary = backup.Get(kSummaryKey);
  if (!summary) throw Error(sqlstate::kUndefinedObject, "there is no complete backup at that location");
  Copied copied;
  std::istringstream(*summary) >> copied.version >> copied.files;
  const std::vector<ObjectInfo> files = ListAll(backup, catalog::kDataPrefix);
  if (files.size() != copied.files) {
    throw Error(sqlstate::kCorrupt, "the backup has {} table files instead of {}", files.size(), copied.files);
  }
  DirectCalls direct(backup);
  StoredCheckpoints checkpoints({}, direct.calls(), [] { return catalog::Catalog(); });
  std::optional<Checkpoint> checkpoint;
  direct.Run(checkpoints.LoadNewest(0, checkpoint));
  if (!checkpoint) throw Error(sqlstate::kCorrupt, "the backup's catalog is missing");

  Claim(target, *summary);
  copied.bytes = CopyMissing(backup, files, target);
  SaveCheckpoint(std::move(checkpoint->catalog), target);
  target.Put(FirstMarker(), EncodeMarker());
  return copied;
}

}  // namespace varve::meta
