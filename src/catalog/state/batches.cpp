#include "catalog/state/batches.h"

#include "base/error.h"

namespace varve::catalog {
namespace {

std::pair<Version, uint64_t> KeyOf(const pb::RequestBatch& batch) {
  return {batch.request_version(), batch.next_write()};
}

}  // namespace

Batches::Batches(const pb::SavedQueue& saved, const Blobs& blobs) : batches_(saved, blobs) {
  for (const pb::SavedBatch& one : batches_.items()) tries_[KeyOf(one.batch())] = one.batch().try_id();
}

void Batches::Save(pb::CheckpointHead& head, BlobNumbers& blobs) const {
  if (batches_.size() > 0) batches_.Save(*head.mutable_batches(), blobs);
}

void Batches::Check(const pb::Write& write) const {
  const auto first = tries_.find(KeyOf(write.batch()));
  if (first == tries_.end() || first->second == write.batch().try_id()) return;
  throw Error(sqlstate::kNoTransaction,
              "another try of the request in version {} went on with writes that its request_id did not cover, and "
              "this may be one of them; send such batches inside BEGIN, or RESET request_id if this write is new",
              write.batch().request_version());
}

void Batches::Remember(const pb::RequestBatch& batch, Version version) {
  if (!tries_.emplace(KeyOf(batch), batch.try_id()).second) return;
  pb::SavedBatch saved;
  *saved.mutable_batch() = batch;
  saved.set_version(version);
  batches_.Push(saved);
}

void Batches::ForgetThrough(Version version) {
  const size_t count = batches_.CountLeading([&](const auto& old) { return old.version() <= version; });
  for (const pb::SavedBatch& old : batches_.items() | std::views::take(count)) tries_.erase(KeyOf(old.batch()));
  batches_.Pop(count);
  // An empty queue is not saved, so it must be like one that was loaded.
  if (batches_.size() == 0) batches_ = {};
}

}  // namespace varve::catalog
