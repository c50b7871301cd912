#include "base/memory/host.h"

#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <limits>
#include <string>

namespace varve::memory {
namespace {

namespace fs = std::filesystem;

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

uint64_t AvailableBytes() {
  std::ifstream figures("/proc/meminfo");
  uint64_t kilobytes = 0;
  for (std::string word; figures >> word && word != "MemAvailable:";) continue;
  figures >> kilobytes;
  return kilobytes << 10;
}

}  // namespace

uint64_t HostBytes() {
  return std::min<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE), ControlGroupMemory());
}

uint64_t PageCacheRoom(uint64_t own_bytes) {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): nothing changes the environment.
  if (const char* given = std::getenv("VARVE_PAGE_CACHE_MB")) return std::strtoull(given, nullptr, 10) << 20;
  const uint64_t host = HostBytes();
  // Other files need some too.
  return std::min(AvailableBytes(), host - std::min(host, own_bytes)) / 4 * 3;
}

}  // namespace varve::memory
