#include <gtest/gtest.h>

#include <deque>
#include <set>

#include "cluster/ports.h"
#include "cluster/sizing.h"
#include "net/server.h"

namespace varve::cluster {
namespace {

constexpr uint64_t kGB = uint64_t{1} << 30;

TEST(Sizing, SharesTheHostBetweenItsWorkers) {
  const HostResources host = {.cpus = 32, .memory_bytes = 120 * kGB, .free_disk_bytes = 240 * kGB};
  const WorkerSize size = DefaultWorkerSize(host, 12);
  EXPECT_EQ(size.threads, 3);
  EXPECT_EQ(size.memory_bytes, 5 * kGB);
  EXPECT_EQ(size.cache_bytes, 10 * kGB);
  EXPECT_EQ(DefaultCoordinatorMemory(host, 2), 15 * kGB);
}

TEST(Sizing, GivesAFullCacheItsSizeAgain) {
  constexpr size_t kWorkers = 4;
  const uint64_t first = DefaultWorkerSize({.cpus = 8, .free_disk_bytes = 16 * kGB}, kWorkers).cache_bytes;
  const HostResources full{.cpus = 8, .free_disk_bytes = 16 * kGB - kWorkers * first, .own_disk_bytes = first};
  EXPECT_EQ(DefaultWorkerSize(full, kWorkers).cache_bytes, first);
}

TEST(Sizing, LeavesEveryWorkerEnoughToRun) {
  const WorkerSize size = DefaultWorkerSize({.cpus = 2, .memory_bytes = kGB, .free_disk_bytes = 0}, 512);
  EXPECT_EQ(size.threads, 2);
  EXPECT_EQ(size.memory_bytes, kGB / 4);
  EXPECT_EQ(size.cache_bytes, kGB / 4);
}

TEST(PortReservation, KeepsOutOtherReservationsButNotNodes) {
  constexpr int kPorts = 8;
  std::deque<PortReservation> reservations;
  std::set<int> ports;
  for (int i = 0; i < 100; ++i) {
    const int first = reservations.emplace_back(kPorts).first();
    for (int port = first; port < first + kPorts; ++port) ASSERT_TRUE(ports.insert(port).second);
  }
  const uint16_t port = reservations.back().first();
  EXPECT_TRUE(CanListen(port));
  net::EventLoop loop;
  const net::Server server(loop, {.port = port}, "secret");
  EXPECT_FALSE(CanListen(port));
  loop.Stop();
}

}  // namespace
}  // namespace varve::cluster
