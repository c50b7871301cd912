#pragma once

#include <expected>
#include <filesystem>
#include <map>
#include <memory>
#include <span>
#include <string>

#include "base/cancel.h"
#include "load/iceberg/snapshot.pb.h"
#include "store/object_store.h"

namespace varve::load::iceberg {

// The columns of a file of position deletes.
inline constexpr int32_t kDeletedPathId = 2147483546;
inline constexpr int32_t kDeletedPositionId = 2147483545;

// Some of a snapshot's data files, with all the deletes that apply to them.
struct Share {
  pb::Snapshot snapshot;
  std::map<std::string, std::filesystem::path> delete_files;  // By key.
};

// Whether a file of deletes may remove rows of a data file.
bool Applies(const pb::Entry& deletes, const pb::Entry& data);

// With only these data files, and their deletes.
pb::Snapshot Narrow(const pb::Snapshot& whole, std::span<const store::ObjectInfo> data_files);

// Downloads the delete files into `dir`. Fails with the path of one that has changed since it was listed.
std::expected<std::shared_ptr<const Share>, std::string> FetchDeletes(pb::Snapshot snapshot, store::ObjectStore& bucket,
                                                                      const std::filesystem::path& dir,
                                                                      const Cancellation& cancel);

}  // namespace varve::load::iceberg
