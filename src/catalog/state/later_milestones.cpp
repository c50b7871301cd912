#include "catalog/state/later_milestones.h"

#include <algorithm>

#include "catalog/limits.h"

namespace varve::catalog {
namespace {

// This also bounds the entries, which each copy of the catalog has.
uint64_t CountedBytes(const Blob& milestones) { return std::max<uint64_t>(milestones->size(), 1024); }

}  // namespace

LaterMilestones::LaterMilestones(const pb::CheckpointHead& head, const Blobs& blobs) {
  for (const pb::SavedMilestones& saved : head.later_milestones()) Remember(saved.version(), blobs.at(saved.blob()));
}

void LaterMilestones::Save(pb::CheckpointHead& head, BlobNumbers& blobs) const {
  for (const auto& [version, milestones] : by_request_) {
    pb::SavedMilestones& saved = *head.add_later_milestones();
    saved.set_version(version);
    saved.set_blob(blobs.Of(milestones));
  }
}

Blob LaterMilestones::Of(Version request) const {
  const auto found = by_request_.find(request);
  return found == by_request_.end() ? nullptr : found->second;
}

void LaterMilestones::Remember(Version request, Blob milestones) {
  bytes_ += CountedBytes(milestones);
  by_request_.emplace(request, std::move(milestones));
  while (bytes_ > kMaxLaterMilestoneBytes) ForgetOldest();
}

void LaterMilestones::ForgetThrough(Version version) {
  while (!by_request_.empty() && by_request_.begin()->first <= version) ForgetOldest();
}

void LaterMilestones::ForgetOldest() {
  bytes_ -= CountedBytes(by_request_.begin()->second);
  by_request_.erase(by_request_.begin());
}

}  // namespace varve::catalog
