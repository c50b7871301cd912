// Replays dashboards beside full scans through the shipped eviction order and through LRU, and prints the dashboards'
// hit rate. The table is ten times the cache; the dashboards read a Zipf-skewed hot set, which moves as days pass.

#include <fmt/format.h>

#include <cmath>
#include <list>
#include <random>
#include <string>
#include <unordered_map>
#include <vector>

#include "cache/eviction_map.h"

namespace varve {
namespace {

constexpr uint64_t kCacheChunks = 10'000;
constexpr uint64_t kTableChunks = 10 * kCacheChunks;
constexpr uint64_t kHotChunks = 7000;
constexpr uint64_t kDashboardReads = 1'000'000;
constexpr uint64_t kReadsPerNewChunk = 200;

class Lru {
 public:
  bool Use(uint64_t chunk) {
    const bool hit = positions_.contains(chunk);
    if (hit) order_.erase(positions_[chunk]);
    positions_[chunk] = order_.insert(order_.end(), chunk);
    if (order_.size() > kCacheChunks) {
      positions_.erase(order_.front());
      order_.pop_front();
    }
    return hit;
  }

 private:
  std::list<uint64_t> order_;
  std::unordered_map<uint64_t, std::list<uint64_t>::iterator> positions_;
};

class Shipped {
 public:
  bool Use(uint64_t chunk) {
    const std::string name = std::to_string(chunk);
    if (map_.Find(name) == nullptr) {
      map_.EvictAbove(kCacheChunks - 1);
      map_.Insert(name, 1, {});
    }
    return map_.Touch(name);
  }

 private:
  cache::EvictionMap<char> map_{kCacheChunks};
};

template <typename Cache>
double HitPercent(int scan_reads_per_dashboard_read) {
  std::vector<double> weights(kHotChunks);
  for (size_t age = 0; age < kHotChunks; ++age) weights[age] = std::pow(static_cast<double>(age + 1), -0.7);
  std::discrete_distribution<uint64_t> age(weights.begin(), weights.end());
  std::mt19937_64 random(scan_reads_per_dashboard_read);
  Cache cache;
  uint64_t scanned = 0;
  uint64_t hits = 0;
  for (uint64_t read = 0; read < 2 * kDashboardReads; ++read) {
    const bool hit = cache.Use(kTableChunks + read / kReadsPerNewChunk - age(random));
    hits += hit && read >= kDashboardReads;  // The first half warms up.
    for (int step = 0; step < scan_reads_per_dashboard_read; ++step) cache.Use(scanned++ % kTableChunks);
  }
  return 100.0 * static_cast<double>(hits) / kDashboardReads;
}

}  // namespace
}  // namespace varve

int main() {
  for (const int scans : {0, 1, 4}) {
    fmt::print("{} scan reads per dashboard read: LRU {:.1f}%, S3-FIFO {:.1f}%\n", scans,
               varve::HitPercent<varve::Lru>(scans), varve::HitPercent<varve::Shipped>(scans));
  }
}
