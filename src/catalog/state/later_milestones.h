#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <string_view>

#include "catalog/blobs.h"
#include "catalog/checkpoint.pb.h"
#include "catalog/ids.h"

namespace varve::catalog {

// The milestones of long requests that their traces have no room for. These have a bound of their own, so they crowd
// out no trace. The oldest go first, since most repeats come soon.
class LaterMilestones {
 public:
  LaterMilestones() = default;
  LaterMilestones(const pb::CheckpointHead& head, const Blobs& blobs);
  void Save(pb::CheckpointHead& head, BlobNumbers& blobs) const;

  // Null if there are none.
  Blob Of(Version request) const;
  void Remember(Version request, Blob milestones);
  void ForgetThrough(Version version);

 private:
  void ForgetOldest();

  absl::btree_map<Version, Blob> by_request_;
  uint64_t bytes_ = 0;
};

}  // namespace varve::catalog
