#include "catalog/state/requests.h"

#include "base/error.h"
#include "base/hash.h"
#include "catalog/limits.h"

namespace varve::catalog {

Requests::Requests(const pb::SavedQueue& saved, const Blobs& blobs) : requests_(saved, blobs) {
  for (const pb::SavedRequest& request : requests_.items()) {
    by_hash_.emplace(HashBytes(request.id()), request.version());
    saved_bytes_ += request.ByteSizeLong();
    trace_bytes_ += request.trace().ByteSizeLong();
  }
}

std::optional<pb::SavedRequest> Requests::Find(const std::string& id) const {
  const uint64_t hash = HashBytes(id);
  for (auto entry = by_hash_.lower_bound({hash, 0}); entry != by_hash_.end() && entry->first == hash; ++entry) {
    const size_t index = requests_.CountLeading([&](const auto& old) { return old.version() < entry->second; });
    if (pb::SavedRequest request = requests_[index]; request.id() == id) return request;
  }
  return std::nullopt;
}

std::optional<Version> Requests::Check(const pb::Write& write) const {
  const std::string& id = write.request_id();
  if (id.empty()) return std::nullopt;
  if (id.size() > kMaxRequestIdBytes) {
    throw Error(sqlstate::kLimitExceeded, "a request_id may have at most {} bytes", kMaxRequestIdBytes);
  }
  if (const auto first = Find(id)) {
    if (first->digest() == write.request_digest()) return first->version();
    throw Error(sqlstate::kInvalidParameter, "request_id \"{}\" already made version {}, with different content", id,
                first->version());
  }
  if (requests_.size() >= kMaxRequestIds) {
    throw Error(sqlstate::kLimitExceeded, "at most {} commits a week may have a request_id", kMaxRequestIds);
  }
  return std::nullopt;
}

void Requests::Remember(pb::SavedRequest request) {
  if (trace_bytes_ > kMaxRequestTraceBytes / 2 && request.trace().has_changed_temporary()) {
    request.mutable_trace()->clear_milestones();
    request.mutable_trace()->clear_types();
  }
  if (trace_bytes_ > kMaxRequestTraceBytes || request.trace().ByteSizeLong() == 0) request.clear_trace();
  trace_bytes_ += request.trace().ByteSizeLong();
  by_hash_.emplace(HashBytes(request.id()), request.version());
  saved_bytes_ += request.ByteSizeLong();
  requests_.Push(request);
}

void Requests::ForgetThrough(Version version) {
  const size_t count = requests_.CountLeading([&](const auto& old) { return old.version() <= version; });
  for (const pb::SavedRequest& old : requests_.items() | std::views::take(count)) {
    by_hash_.erase({HashBytes(old.id()), old.version()});
    saved_bytes_ -= old.ByteSizeLong();
    trace_bytes_ -= old.trace().ByteSizeLong();
  }
  requests_.Pop(count);
}

}  // namespace varve::catalog
