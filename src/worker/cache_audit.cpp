#include "worker/cache_audit.h"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include <map>

#include "base/cancel_scope.h"
#include "base/error.h"
#include "cache/entry_name.h"

namespace varve::worker {
namespace {

using Files = absl::flat_hash_set<catalog::FileId>;

constexpr Duration kPeriod = 6h;
constexpr Duration kRetryPause = 1min;
constexpr size_t kPageKeys = 1000;

// Each page begins just before the next file that is wanted, so a small cache lists little of a large store.
Files MissingIn(store::ObjectStore& store, const Files& files) {
  std::map<std::string, catalog::FileId> unseen;
  for (const catalog::FileId file : files) unseen.emplace(catalog::DataKey(file), file);
  Files missing;
  for (std::string after; !unseen.empty();) {
    const std::string& next = unseen.begin()->first;
    after = std::max(after, next.substr(0, next.size() - 1));
    const std::vector<store::ObjectInfo> page = store.List(std::string(catalog::kDataPrefix), after, kPageKeys);
    for (const store::ObjectInfo& object : page) unseen.erase(object.key);
    const bool is_last = page.size() < kPageKeys;
    if (!is_last) after = page.back().key;
    for (; !unseen.empty() && (is_last || unseen.begin()->first < after); unseen.erase(unseen.begin()))
      missing.insert(unseen.begin()->second);
  }
  return missing;
}

// A file is in the store before any of it is cached, and the cache is looked at before the store.
void DropDeleted(cache::DiskCache& cache, store::ObjectStore& store) {
  Files cached;
  cache.ForEach([&](std::string_view name, auto, auto) {
    if (const auto file = cache::FileOfEntry(name)) cached.insert(*file);
  });
  const Files deleted = MissingIn(store, cached);
  if (deleted.empty()) return;
  cache.EraseIf([&](std::string_view name) { return deleted.contains(cache::FileOfEntry(name).value_or(0)); });
  spdlog::info("dropped {} deleted files from the cache", deleted.size());
}

}  // namespace

CacheAudit::CacheAudit(cache::DiskCache& cache, store::ObjectStore& store)
    : thread_([this, &cache, &store](const std::stop_token& stop) {
        const auto stopping = std::make_shared<Cancellation>();
        const std::stop_callback on_stop(stop, [&] { stopping->Cancel(Error(sqlstate::kShutdown, "shutting down")); });
        const CancelScope scope(stopping);
        while (!stop.stop_requested()) {
          Duration pause = kPeriod;
          try {
            DropDeleted(cache, store);
          } catch (const std::exception& error) {
            spdlog::debug("cannot compare the cache with the store just now: {}", error.what());
            pause = kRetryPause;
          }
          std::unique_lock lock(mutex_);
          requested_.wait_for(lock, stop, pause, [this] { return is_requested_; });
          is_requested_ = false;
        }
      }) {}

void CacheAudit::Request() {
  const std::lock_guard lock(mutex_);
  is_requested_ = true;
  requested_.notify_one();
}

}  // namespace varve::worker
