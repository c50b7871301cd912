#include "cluster/sizing.h"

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

}  // namespace

HostResources MeasureHost(const fs::path& dir) {
  return {.cpus = UsableCpus(), .memory_bytes = memory::HostBytes(), .free_disk_bytes = fs::space(dir).available};
}

// Workers share half of the memory and coordinators a quarter. The rest is the page cache's, which holds hot chunks.
WorkerSize DefaultWorkerSize(const HostResources& host, size_t workers_on_host) {
  const size_t threads = std::max(kMinThreads, (host.cpus + workers_on_host - 1) / workers_on_host);
  return {
      .threads = threads,
      .memory_bytes = std::max(kMinBytes, host.memory_bytes / 2 / workers_on_host),
      .cache_bytes = std::clamp(host.free_disk_bytes / 2 / workers_on_host, kMinBytes, threads * kMaxCachePerThread)};
}

uint64_t DefaultCoordinatorMemory(const HostResources& host, size_t coordinators_on_host) {
  return std::max(kMinBytes, host.memory_bytes / 4 / coordinators_on_host);
}

}  // namespace varve::cluster
