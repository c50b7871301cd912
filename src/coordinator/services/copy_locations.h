#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/cancel.h"
#include "store/object_store.h"

namespace varve::catalog {
class Rights;
}

namespace varve::load::iceberg::pb {
class Snapshot;
}

namespace varve::coordinator {

// s3://BUCKET/KEY.
struct Location {
  static constexpr size_t kLongestKey = 1024;  // With its bucket.

  // Throws 22023, also for a key with an empty, "." or ".." part, which a store might take for another key.
  static Location Parse(std::string_view text);

  // Whether `other` lies in this folder. s3://b/in holds s3://b/in/x, but not s3://b/inner.
  bool Holds(const Location& other) const;
  std::string ToString() const { return "s3://" + bucket + "/" + key; }

  std::string bucket;
  std::string key;
};

// The objects of one load.
struct Listing {
  std::string NameOf(const store::ObjectInfo& object) const { return Location(pattern.bucket, object.key).ToString(); }
  uint64_t bytes() const;
  // Throws 55000 if the log of Spark's stream lacks one of them.
  void RefuseUncommittedParts(const Cancellation& cancel) const;
  Location pattern;
  std::shared_ptr<store::ObjectStore> bucket;
  std::vector<store::ObjectInfo> objects;  // In the order of their keys. Those with content have an ETag.
  std::optional<std::string> notice;       // Of hidden objects that match too, and may hold rows.
  // If the objects are an Iceberg table's data files: how to read them, and the digest of its metadata file.
  std::shared_ptr<const load::iceberg::pb::Snapshot> snapshot;
  std::string snapshot_digest;
  std::set<std::string> stream_logs;  // Where Spark may have one for the objects.
};

// Throws 58030 for an object that was replaced or removed between a load's listing and its reading.
[[noreturn]] void FailChanged(std::string_view name);

// The objects that users may load with COPY ... FROM 's3://...', or make with COPY ... TO. Both use the cluster's own
// credentials.
struct CopyLocations {
  // These are the folders that were granted to a user who is no administrator.
  struct Grants {
    std::string user;
    std::vector<Location> to_read;
    std::vector<Location> to_write;
  };

  // Gives a copy that also refuses whatever lies outside that user's grants. A statement must go through such a copy.
  CopyLocations For(const catalog::Rights& rights) const;
  // The objects that `pattern` matches. Throws 42501 for a pattern outside the allowed folders, 58P01 if nothing
  // matches, 0A000 for the files of a table format, and 55000 for a wildcard over an unfinished export.
  Listing List(std::string_view pattern, const Cancellation& cancel, bool all_are_parquet = false) const;
  // The same, but it may be empty.
  Listing ListAny(std::string_view pattern, const Cancellation& cancel, bool all_are_parquet = false) const;
  // Throws 42501 unless `start` lies in an allowed folder and outside this database. Others may lie there too.
  void RequireReadable(const Location& start, std::string_view as_written) const;
  // Throws 42501 unless `target` lies in a folder for exports.
  std::shared_ptr<store::ObjectStore> OpenForExport(const Location& target) const;

  std::vector<Location> allowed;
  std::vector<Location> for_exports;
  Location database;  // Never readable, even inside an allowed folder: its files hold dropped and expired rows.
  std::function<std::shared_ptr<store::ObjectStore>(const std::string& bucket)> open_bucket;
  std::optional<Grants> grants;
  std::shared_ptr<store::ObjectStore> database_store;  // It is that of OwnDatabase.
};

}  // namespace varve::coordinator
