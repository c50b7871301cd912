#include "coordinator/lake/iceberg_listing.h"

#include <algorithm>
#include <map>
#include <mutex>

#include "base/crypto.h"
#include "base/in_parallel.h"
#include "load/iceberg/compression.h"
#include "load/iceberg/metadata.h"
#include "meta/own_objects.h"

namespace varve::coordinator {
namespace {

namespace iceberg = load::iceberg;
using iceberg::pb::Entry;

constexpr size_t kRequestsAtOnce = 32;

// Hadoop has its own names for the scheme.
Location LocationOf(std::string path) {
  if (path.starts_with("s3a://") || path.starts_with("s3n://")) path.erase(2, 1);
  return Location::Parse(path);
}

// The objects that a user may load, one by one. Thread-safe.
class ReadableObjects {
 public:
  ReadableObjects(const CopyLocations& locations, const Cancellation& cancel)
      : locations_(locations), cancel_(cancel) {}

  store::ObjectInfo Find(const Location& wanted) {
    cancel_.ThrowIfCanceled();
    locations_.RequireReadable(wanted, wanted.ToString());
    const std::shared_ptr<store::ObjectStore> bucket = Bucket(wanted.bucket);
    if (const auto folder = meta::FolderOfPossibleOwner(wanted.key); folder && IsDatabase(*bucket, *folder)) {
      throw Error(sqlstate::kNotAllowed, "COPY cannot read a database's own files");
    }
    std::vector<store::ObjectInfo> found = bucket->List(wanted.key, "", 1);
    if (found.empty() || found[0].key != wanted.key) {
      throw Error(sqlstate::kMissingFile, "{} does not exist", wanted.ToString());
    }
    if (found[0].bytes == 0) throw Error(sqlstate::kBadFile, "{} is empty", wanted.ToString());
    if (found[0].etag.empty()) found[0].etag = bucket->TagOf(wanted.key);
    return std::move(found[0]);
  }

  std::string Read(const std::string& path) {
    const Location location = LocationOf(path);
    const store::ObjectInfo object = Find(location);
    if (object.bytes > iceberg::kMostMetadataBytes) {
      throw Error(sqlstate::kLimitExceeded, "{} has more than {} MB", path, iceberg::kMostMetadataBytes >> 20);
    }
    std::optional<std::string> bytes = Bucket(location.bucket)->GetListedRange(object, {0, object.bytes});
    if (!bytes) FailChanged(path);
    return *std::move(bytes);
  }

  std::shared_ptr<store::ObjectStore> Bucket(const std::string& name) {
    const std::lock_guard lock(mutex_);
    std::shared_ptr<store::ObjectStore>& bucket = buckets_[name];
    if (!bucket) bucket = locations_.open_bucket(name);
    return bucket;
  }

 private:
  bool IsDatabase(store::ObjectStore& bucket, const std::string& folder) {
    const std::lock_guard lock(mutex_);
    const std::pair place(&bucket, folder);
    if (!is_database_.contains(place)) is_database_.emplace(place, meta::HoldsDatabase(bucket, folder));
    return is_database_.at(place);
  }

  const CopyLocations& locations_;
  const Cancellation& cancel_;
  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<store::ObjectStore>> buckets_;
  std::map<std::pair<store::ObjectStore*, std::string>, bool> is_database_;
};

void FindFile(ReadableObjects& objects, const std::string& bucket, Entry& entry) {
  const Location location = LocationOf(entry.path());
  const store::ObjectInfo object = objects.Find(location);
  if (location.bucket != bucket) {
    throw Error(sqlstate::kNotSupported, "a table with files in two buckets, {} and {}, is not supported", bucket,
                location.bucket);
  }
  // Moving a table rewrites its position deletes, and some tools leave their old sizes in the manifests.
  if (entry.content() == Entry::ROWS && object.bytes != entry.bytes()) {
    throw Error(sqlstate::kBadFile, "{} has {} bytes, but its manifest says {}", entry.path(), object.bytes,
                entry.bytes());
  }
  entry.set_key(object.key);
  entry.set_bytes(object.bytes);
  entry.set_etag(object.etag);
}

}  // namespace

Listing ListIcebergTable(const CopyLocations& locations, const std::string& metadata_file, const Cancellation& cancel) {
  Listing listing{Location::Parse(metadata_file)};
  if (!metadata_file.ends_with(".json") && !metadata_file.ends_with(".json.gz")) {
    throw Error(sqlstate::kInvalidParameter,
                "name the Iceberg table's metadata file, such as metadata/v1.metadata.json");
  }
  ReadableObjects objects(locations, cancel);
  iceberg::pb::Snapshot snapshot = iceberg::ReadSnapshot(metadata_file, [&](const std::string& path) {
    std::string bytes = objects.Read(path);
    if (listing.snapshot_digest.empty()) listing.snapshot_digest = Sha256(bytes);  // The first is read alone.
    return bytes;
  });
  auto& data = *snapshot.mutable_data();
  if (data.empty()) {
    snapshot.clear_deletes();
  } else {
    listing.pattern.bucket = LocationOf(data[0].path()).bucket;
  }
  for (auto* entries : {&data, snapshot.mutable_deletes()}) {
    InParallel(entries->size(), kRequestsAtOnce,
               [&](size_t i, size_t) { FindFile(objects, listing.pattern.bucket, (*entries)[static_cast<int>(i)]); });
  }
  std::sort(data.pointer_begin(), data.pointer_end(),
            [](const Entry* a, const Entry* b) { return a->key() < b->key(); });
  for (const Entry& entry : data) {
    if (!listing.objects.empty() && listing.objects.back().key == entry.key()) {
      throw Error(sqlstate::kBadFile, "the snapshot lists {} twice", entry.path());
    }
    listing.objects.push_back({entry.key(), entry.bytes(), entry.etag()});
  }
  listing.bucket = objects.Bucket(listing.pattern.bucket);
  listing.snapshot = std::make_shared<const iceberg::pb::Snapshot>(std::move(snapshot));
  return listing;
}

}  // namespace varve::coordinator
