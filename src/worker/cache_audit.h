#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "cache/disk_cache.h"
#include "store/object_store.h"

namespace varve::worker {

// Drops the cache's entries of files that the store no longer has, at the start and then every few hours. A worker
// that is away misses the news of a deletion, and erased rows must not stay on its disk.
class CacheAudit {
 public:
  CacheAudit(cache::DiskCache& cache, store::ObjectStore& store);

  // Has another audit begin soon. Thread-safe.
  void Request();

 private:
  std::mutex mutex_;
  std::condition_variable_any requested_;
  bool is_requested_ = false;
  std::jthread thread_;  // Last, since it uses the rest.
};

}  // namespace varve::worker
