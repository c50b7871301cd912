#include "cluster/sizing.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <limits>
#include <string>

#include "base/thread_pool.h"

namespace varve::cluster {
namespace {

namespace fs = std::filesystem;

// With one thread, a single long scan would hold up every other query on the worker.
constexpr size_t kMinThreads = 2;
constexpr uint64_t kMinBytes = uint64_t{256} << 20;
constexpr uint64_t kMaxCachePerThread = uint64_t{10} << 30;

// The tightest memory limit of this process's control group and its parents, in either version of cgroups.
uint64_t ControlGroupMemory() {
  uint64_t tightest = std::numeric_limits<uint64_t>::max();
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    const bool unified = line.starts_with("0::");
    if (!unified && !line.contains(":memory:")) continue;
    const fs::path mount = unified ? "/sys/fs/cgroup" : "/sys/fs/cgroup/memory";
    for (fs::path group = line.substr(line.find('/') + 1);; group = group.parent_path()) {
      std::ifstream file(mount / group / (unified ? "memory.max" : "memory.limit_in_bytes"));
      if (uint64_t limit = 0; file >> limit) tightest = std::min(tightest, limit);
      if (group.empty()) break;
    }
  }
  return tightest;
}

}  // namespace

HostResources MeasureHost(const fs::path& dir) {
  const uint64_t installed = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  return {.cpus = UsableCpus(),
          .memory_bytes = std::min(installed, ControlGroupMemory()),
          .free_disk_bytes = fs::space(dir).available};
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
