#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <utility>

#include "catalog/checkpoint.pb.h"
#include "catalog/containers/packed_queue.h"
#include "catalog/ids.h"

namespace varve::catalog {

// A driver may send a batch as many transactions, of which a request_id covers the first. Tries that go on with a
// common write are of the same batch, and only one of them may commit that write or any later one, so no repeat doubles
// them. Tries without one are not, as when a pool gives new writes to both connections.
class Batches {
 public:
  Batches() = default;
  Batches(const pb::SavedQueue& saved, const Blobs& blobs);
  void Save(pb::CheckpointHead& head, BlobNumbers& blobs) const;

  // Throws 25P01 if another try has gone on with the write's batch.
  void Check(const pb::Write& write) const;
  void Remember(const pb::RequestBatch& batch, Version version);
  void ForgetThrough(Version version);

 private:
  // Returns it with only the writes that no try had named.
  pb::RequestBatch Claim(const pb::RequestBatch& batch);

  PackedQueue<pb::SavedBatch> batches_;
  absl::btree_map<std::pair<Version, uint64_t>, uint64_t> tries_;  // By the request's version and next write.
};

}  // namespace varve::catalog
