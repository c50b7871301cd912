#include "cluster/sizing.h"

#include <sys/stat.h>

#include <algorithm>

#include "base/memory/host.h"
#include "base/thread_pool.h"

namespace varve::cluster {
namespace {

namespace fs = std::filesystem;

// With one thread, a single long scan would hold up every other query on the worker.
constexpr size_t kMinThreads = 2;
constexpr uint64_t kMinBytes = uint64_t{256} << 20;
constexpr uint64_t kMaxCachePerThread = uint64_t{10} << 30;

uint64_t BytesIn(const fs::path& dir) {
  uint64_t total = 0;
  std::error_code unreadable;
  for (fs::recursive_directory_iterator entry(dir, unreadable), end; entry != end; entry.increment(unreadable)) {
    if (struct stat status{}; lstat(entry->path().c_str(), &status) == 0)
      total += uint64_t{S_BLKSIZE} * status.st_blocks;
  }
  return total;
}

}  // namespace

HostResources MeasureHost(const fs::path& dir) {
  return {.cpus = UsableCpus(),
          .memory_bytes = memory::HostBytes(),
          .free_disk_bytes = fs::space(dir).available,
          .own_disk_bytes = BytesIn(dir)};
}

// Workers share half of the memory and coordinators a quarter. The rest is the page cache's, which holds hot chunks.
WorkerSize DefaultWorkerSize(const HostResources& host, size_t workers_on_host) {
  const size_t threads = std::max(kMinThreads, (host.cpus + workers_on_host - 1) / workers_on_host);
  // What it has cached was part of its share of the free room, so a restart gives the same size again.
  const uint64_t disk_bytes = host.free_disk_bytes / workers_on_host + host.own_disk_bytes;
  return {.threads = threads,
          .memory_bytes = std::max(kMinBytes, host.memory_bytes / 2 / workers_on_host),
          .cache_bytes = std::clamp(disk_bytes / 2, kMinBytes, threads * kMaxCachePerThread)};
}

uint64_t DefaultCoordinatorMemory(const HostResources& host, size_t coordinators_on_host) {
  return std::max(kMinBytes, host.memory_bytes / 4 / coordinators_on_host);
}

}  // namespace varve::cluster
