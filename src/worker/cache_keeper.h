#pragma once

#include <absl/container/flat_hash_set.h>

#include <mutex>
#include <string>
#include <thread>

#include "cache/disk_cache.h"
#include "catalog/ids.h"
#include "worker/cache_audit.h"

namespace varve::worker {

// Does the cache's chores on a thread of its own: it drops deleted files and second copies, says how much of the page
// cache to count on, and lets entries cool. Thread-safe.
class CacheKeeper {
 public:
  CacheKeeper(cache::DiskCache& cache, CacheAudit& audit, uint64_t worker_memory_bytes);

  // Serves kDeletedFilesService.
  std::string OnDeletedFiles(const std::string& request);

 private:
  void Run(const std::stop_token& stop);

  cache::DiskCache& cache_;
  CacheAudit& audit_;
  const uint64_t worker_memory_bytes_;
  std::mutex mutex_;
  absl::flat_hash_set<catalog::FileId> deleted_;
  std::jthread thread_;  // Last, since it uses the rest.
};

}  // namespace varve::worker
