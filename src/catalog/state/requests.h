#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <optional>
#include <string>
#include <utility>

#include "catalog/checkpoint.pb.h"
#include "catalog/containers/packed_queue.h"
#include "catalog/ids.h"

namespace varve::catalog {

// The request_ids of recent commits.
class Requests {
 public:
  Requests() = default;
  Requests(const pb::SavedQueue& saved, const Blobs& blobs);
  void Save(pb::SavedQueue& saved, BlobNumbers& blobs) const { requests_.Save(saved, blobs); }

  std::optional<pb::SavedRequest> Find(const std::string& id) const;
  // The version that this request has already made. Throws 22023 if its ID was used for something else, and 54000 if
  // it could not be remembered.
  std::optional<Version> Check(const pb::Write& write) const;
  void Remember(pb::SavedRequest request);
  void ForgetThrough(Version version);
  uint64_t bytes() const { return saved_bytes_ + by_hash_.size() * sizeof(decltype(by_hash_)::value_type); }

 private:
  PackedQueue<pb::SavedRequest> requests_;
  // Hashes of IDs with their versions: plain numbers, so that copying the catalog copies no strings.
  absl::btree_set<std::pair<uint64_t, Version>> by_hash_;
  uint64_t saved_bytes_ = 0;
  uint64_t trace_bytes_ = 0;
};

}  // namespace varve::catalog
