#include "store/database_id.h"

#include "base/crypto.h"
#include "base/error.h"

namespace varve::store {
namespace {

// Not "database-id", which earlier releases drew. Copies of a store that went on under those share that name, and have
// different files with the same IDs and no checksums.
constexpr const char* kKey = "meta/database-id";
constexpr std::string_view kFormat = "1 ";
constexpr int kMaxAttempts = 20;

}  // namespace

std::string DatabaseId(ObjectStore& store) {
  for (int attempt = 0; attempt < kMaxAttempts; ++attempt) {
    if (const std::optional<std::string> stored = store.Get(kKey)) {
      if (!stored->starts_with(kFormat)) throw Error(sqlstate::kCorrupt, "\"{}\" has an unknown format", kKey);
      return stored->substr(kFormat.size());
    }
    store.Create(kKey, std::string(kFormat) + Hex(RandomBytes(16)));
  }
  throw Error(sqlstate::kUnavailable, "the object store keeps failing to create \"{}\"", kKey);
}

bool HasDatabaseId(ObjectStore& store) { return store.Get(kKey).has_value(); }

bool Answers(ObjectStore& store) try {
  store.Get(kKey);
  return true;
} catch (const std::exception&) {
  return false;
}

std::string CachedDatabase::Adopt(ObjectStore& store) {
  std::string id = DatabaseId(store);
  const std::lock_guard lock(mutex_);
  if (id_.empty()) id_ = std::move(id);
  return id_;
}

void CachedDatabase::RequireIn(ObjectStore& store) {
  std::unique_lock lock(mutex_);
  if (id_.empty()) return;
  const std::string expected = std::string(kFormat) + id_;
  lock.unlock();
  if (store.Get(kKey) == expected) return;
  throw Error(sqlstate::kCorrupt, "the store no longer has the database of this node's cache");
}

}  // namespace varve::store
