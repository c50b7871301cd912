#include "catalog/state/batches.h"

#include <algorithm>

#include "base/error.h"

namespace varve::catalog {

Batches::Batches(const pb::SavedQueue& saved, const Blobs& blobs) : batches_(saved, blobs) {
  for (const pb::SavedBatch& one : batches_.items()) Claim(one.batch());
}

void Batches::Save(pb::CheckpointHead& head, BlobNumbers& blobs) const {
  if (batches_.size() > 0) batches_.Save(*head.mutable_batches(), blobs);
}

void Batches::Check(const pb::Write& write) const {
  const auto is_another_trys = [&](uint64_t next) {
    const auto first = tries_.find({write.batch().request_version(), next});
    return first != tries_.end() && first->second != write.batch().try_id();
  };
  if (std::ranges::none_of(write.batch().next_writes(), is_another_trys)) return;
  throw Error(sqlstate::kNoTransaction,
              "another try of the request in version {} went on with writes that its request_id did not cover, and "
              "this may be one of them; send such batches in one transaction, or RESET request_id if this write is new",
              write.batch().request_version());
}

pb::RequestBatch Batches::Claim(const pb::RequestBatch& batch) {
  pb::RequestBatch claimed = batch;
  claimed.clear_next_writes();
  for (const uint64_t next : batch.next_writes()) {
    if (tries_.emplace(std::pair(batch.request_version(), next), batch.try_id()).second) claimed.add_next_writes(next);
  }
  return claimed;
}

void Batches::Remember(const pb::RequestBatch& batch, Version version) {
  pb::SavedBatch saved;
  *saved.mutable_batch() = Claim(batch);
  if (saved.batch().next_writes().empty()) return;
  saved.set_version(version);
  batches_.Push(saved);
}

void Batches::ForgetThrough(Version version) {
  const size_t count = batches_.CountLeading([&](const auto& old) { return old.version() <= version; });
  for (const pb::SavedBatch& old : batches_.items() | std::views::take(count)) {
    for (const uint64_t next : old.batch().next_writes()) tries_.erase({old.batch().request_version(), next});
  }
  batches_.Pop(count);
  // An empty queue is not saved, so it must be like one that was loaded.
  if (batches_.size() == 0) batches_ = {};
}

}  // namespace varve::catalog
