#include "placement/rendezvous.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

namespace varve::placement {
namespace {

constexpr size_t kFiles = 10'000;

// File IDs as writers make them: a few leases, and consecutive numbers under each.
std::vector<size_t> Owners(size_t workers) {
  std::vector<WorkerSeed> seeds(workers);
  for (size_t i = 0; i < workers; ++i) seeds[i] = SeedOf(fmt::format("worker-main-{}", i));
  std::vector<size_t> owners(kFiles);
  for (uint64_t i = 0; i < kFiles; ++i) owners[i] = Owner((i % 3) << 32 | i / 3, seeds);
  return owners;
}

double MovedShare(size_t from, size_t to) {
  const auto before = Owners(from);
  const auto after = Owners(to);
  size_t moved = 0;
  for (size_t file = 0; file < kFiles; ++file) {
    if (before[file] == after[file]) continue;
    ++moved;
    EXPECT_GE(after[file], from) << "a file moved between old workers";
  }
  return static_cast<double>(moved) / kFiles;
}

TEST(Rendezvous, GrowingMovesOnlyTheNewWorkersShare) {
  EXPECT_NEAR(MovedShare(64, 96), 1.0 / 3, 0.03);
  EXPECT_LT(MovedShare(64, 65), 0.03);
}

TEST(Rendezvous, SpreadsFilesEvenly) {
  std::vector<size_t> counts(16);
  for (const size_t owner : Owners(counts.size())) ++counts[owner];
  EXPECT_LT(std::ranges::max(counts), 1.15 * kFiles / counts.size());
}

TEST(Rendezvous, TheOwnerScoresHighestInAWarehouseOfAnySize) {
  std::vector<WorkerSeed> seeds;
  for (size_t workers = 1; workers <= 200; ++workers) {
    seeds.push_back(SeedOf(std::to_string(workers)));
    for (catalog::FileId file = 0; file < 200; ++file)
      ASSERT_TRUE(RanksWithin(1, file, seeds[Owner(file, seeds)], seeds));
  }
}

}  // namespace
}  // namespace varve::placement
