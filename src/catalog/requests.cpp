#include "catalog/requests.h"

#include "base/error.h"
#include "base/hash.h"
#include "catalog/limits.h"

namespace varve::catalog {

const pb::SavedRequest* Requests::Find(const std::string& id) const {
  const uint64_t hash = HashBytes(id);
  for (auto entry = by_hash_.lower_bound({hash, 0}); entry != by_hash_.end() && entry->first == hash; ++entry) {
    const size_t index = requests_.CountLeading([&](const auto& old) { return old.version() < entry->second; });
    if (requests_[index].id() == id) return &requests_[index];
  }
  return nullptr;
}

std::optional<Version> Requests::Check(const pb::Write& write) const {
  const std::string& id = write.request_id();
  if (id.empty()) return std::nullopt;
  if (id.size() > kMaxRequestIdBytes) {
    throw Error(sqlstate::kLimitExceeded, "a request_id may have at most {} bytes", kMaxRequestIdBytes);
  }
  if (const pb::SavedRequest* first = Find(id)) {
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
  by_hash_.emplace(HashBytes(request.id()), request.version());
  requests_.Push(std::move(request));
}

void Requests::ForgetThrough(Version version) {
  const size_t count = requests_.CountLeading([&](const auto& old) { return old.version() <= version; });
  for (size_t i = 0; i < count; ++i) by_hash_.erase({HashBytes(requests_[i].id()), requests_[i].version()});
  requests_.Pop(count);
}

}  // namespace varve::catalog
