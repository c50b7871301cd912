#include <gtest/gtest.h>

#include "coordinator/dispatch/result_spool.h"
#include "schedule/partitions.h"

namespace varve::coordinator {
namespace {

constexpr uint64_t kMegabyte = 1 << 20;
constexpr schedule::PartitionSupply kLargeWarehouse{.threads = 1024, .holders = 512, .most_bytes = 32 * kMegabyte};

std::vector<exec::pb::Partition> Plan(const std::vector<uint64_t>& bucket_bytes,
                                      const schedule::PartitionSupply& supply, size_t most_pieces = 1) {
  const schedule::PartitionedInput input{.bucket_bytes = bucket_bytes, .most_pieces = most_pieces};
  std::vector<exec::pb::Partition> partitions = schedule::PlanPartitions({&input, 1}, supply);
  uint32_t end = 0;
  for (const exec::pb::Partition& partition : partitions) {
    if (partition.piece() == 0) {
      EXPECT_EQ(std::exchange(end, partition.end_bucket()), partition.first_bucket());
    }
  }
  EXPECT_EQ(end, bucket_bytes.size());
  return partitions;
}

TEST(Partitions, FollowTheDataAndNotTheWarehouse) {
  const size_t buckets = schedule::BucketCount(kLargeWarehouse.threads);
  EXPECT_EQ(Plan(std::vector<uint64_t>(buckets, 0), kLargeWarehouse).size(), 1);
  EXPECT_EQ(Plan(std::vector<uint64_t>(buckets, 4096), kLargeWarehouse).size(), 1);
  EXPECT_EQ(Plan(std::vector<uint64_t>(buckets, kMegabyte / 8), kLargeWarehouse).size(), 16);
  EXPECT_EQ(Plan(std::vector<uint64_t>(buckets, 32 * kMegabyte), kLargeWarehouse).size(), buckets);
}

TEST(Partitions, AreFewerOnABusyWarehouse) {
  const std::vector<uint64_t> bytes(1024, 24 << 10);
  schedule::PartitionSupply supply{.threads = 64, .holders = 32, .most_bytes = 32 * kMegabyte};
  const size_t when_idle = Plan(bytes, supply).size();
  supply.utilization = 1.2;
  EXPECT_LT(2 * Plan(bytes, supply).size(), when_idle);
}

TEST(Partitions, CutOnlyASkewedBucketOfADivisibleInput) {
  std::vector<uint64_t> bytes(1024, 100 * kMegabyte);
  EXPECT_EQ(Plan(bytes, kLargeWarehouse, 50).size(), 1024);
  bytes[5] *= 100;
  EXPECT_EQ(Plan(bytes, kLargeWarehouse).size(), 1024);
  EXPECT_EQ(Plan(bytes, kLargeWarehouse, 50).size(), 1023 + 50);
}

TEST(ResultSpool, GivesBatchesInTheirOrderFromMemoryAndDisk) {
  const ScratchDir dir;
  ScratchPool folders(dir.path());
  std::atomic<uint64_t> disk_bytes = 0;
  ResultSpool spool(folders, 4, disk_bytes);
  spool.Add(std::nullopt, "taken back");
  spool.Clear();
  spool.Add(2, "two");
  spool.Add(1, "the first");
  EXPECT_EQ(disk_bytes, 9);
  EXPECT_EQ(spool.Pop(), std::nullopt);
  spool.Add(0, "");
  for (const char* batch : {"", "the first", "two"}) EXPECT_EQ(spool.Pop(), batch);
  EXPECT_TRUE(spool.empty());
  EXPECT_EQ(disk_bytes, 0);
}

}  // namespace
}  // namespace varve::coordinator
