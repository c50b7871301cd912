#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>

namespace varve::cluster {

// What this process may use, within its CPU affinity and its container's limits.
struct HostResources {
  size_t cpus = 1;
  uint64_t memory_bytes = 0;
  uint64_t free_disk_bytes = 0;
  uint64_t own_disk_bytes = 0;  // That the node's folder takes already.
};

HostResources MeasureHost(const std::filesystem::path& dir);

struct WorkerSize {
  size_t threads = 0;
  uint64_t memory_bytes = 0;
  uint64_t cache_bytes = 0;
};

WorkerSize DefaultWorkerSize(const HostResources& host, size_t workers_on_host);
uint64_t DefaultCoordinatorMemory(const HostResources& host, size_t coordinators_on_host);

}  // namespace varve::cluster
