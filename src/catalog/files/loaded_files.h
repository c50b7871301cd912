#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <optional>
#include <utility>

#include "catalog/checkpoint.pb.h"
#include "catalog/containers/packed_queue.h"
#include "catalog/ids.h"

namespace varve::catalog {

// The fingerprints of the users' files that were loaded last.
class LoadedFiles {
 public:
  static constexpr size_t kMost = 250'000;

  LoadedFiles() = default;
  LoadedFiles(const pb::SavedQueue& saved, const Blobs& blobs);
  void Save(pb::SavedQueue& saved, BlobNumbers& blobs) const { in_order_.Save(saved, blobs); }

  // The newest version that loaded such a file into the table.
  std::optional<Version> Find(TableId table, uint64_t fingerprint) const;
  void Remember(TableId table, uint64_t fingerprint, Version version);

 private:
  PackedQueue<pb::SavedLoad> in_order_;
  absl::btree_map<std::pair<TableId, uint64_t>, Version> newest_;
};

}  // namespace varve::catalog
