#include "load/iceberg/share.h"

#include <algorithm>

#include "load/sources/fetch.h"

namespace varve::load::iceberg {

constexpr uint64_t kBytesInFlight = 32 << 20;

bool Applies(const pb::Entry& deletes, const pb::Entry& data) {
  const bool same_partition = deletes.partition() == data.partition();
  if (deletes.content() == pb::Entry::EQUALITY_DELETES) {
    return deletes.sequence() > data.sequence() && (same_partition || deletes.partition() == 0);
  }
  if (deletes.sequence() < data.sequence()) return false;
  if (!deletes.has_highest_path()) return same_partition;
  if (deletes.lowest_path() == deletes.highest_path()) return data.path() == deletes.lowest_path();
  return same_partition && deletes.lowest_path() <= data.path() && data.path() <= deletes.highest_path();
}

pb::Snapshot Narrow(const pb::Snapshot& whole, std::span<const store::ObjectInfo> data_files) {
  pb::Snapshot part;
  *part.mutable_schema() = whole.schema();
  *part.mutable_keys() = whole.keys();
  if (whole.has_name_mapping()) *part.mutable_name_mapping() = whole.name_mapping();
  for (const store::ObjectInfo& object : data_files) {
    const auto entry = std::ranges::lower_bound(whole.data(), object.key, {}, &pb::Entry::key);
    VARVE_CHECK(entry != whole.data().end() && entry->key() == object.key);
    *part.add_data() = *entry;
  }
  for (const pb::Entry& deletes : whole.deletes()) {
    const auto is_affected = [&](const pb::Entry& data) { return Applies(deletes, data); };
    if (std::ranges::any_of(part.data(), is_affected)) *part.add_deletes() = deletes;
  }
  return part;
}

std::expected<std::shared_ptr<const Share>, std::string> FetchDeletes(pb::Snapshot snapshot, store::ObjectStore& bucket,
                                                                      const std::filesystem::path& dir,
                                                                      const Cancellation& cancel) {
  auto share = std::make_shared<Share>(std::move(snapshot));
  std::vector<store::ObjectInfo> objects;
  std::vector<std::string> paths;
  for (const pb::Entry& entry : share->snapshot.deletes()) {
    // One file may hold many deletion vectors.
    if (!share->delete_files.emplace(entry.key(), dir / fmt::format("deletes-{}", objects.size())).second) continue;
    objects.push_back({entry.key(), entry.bytes(), entry.etag()});
    paths.push_back(entry.path());
  }
  const auto add_file = [&](const store::ObjectInfo& object) {
    return File::Scratch(share->delete_files.at(object.key));
  };
  if (const auto changed = Download(bucket, objects, add_file, kBytesInFlight, cancel)) {
    return std::unexpected(paths[*changed]);
  }
  return share;
}

}  // namespace varve::load::iceberg
