#include "schedule/workers.h"

#include <gtest/gtest.h>

#include "schedule/laggards.h"

namespace varve::schedule {
namespace {

TEST(Health, AWorkerThatKeepsFailingIsTriedEverMoreRarely) {
  Health health;
  Instant now(1h);
  health.NoteFailure(now);
  EXPECT_FALSE(health.set_aside());
  for (const Duration aside : {1s, 2s, 4s, 8s, 16s, 32s, 64s, 64s}) {
    health.NoteFailure(now);
    health.NoteFailure(now);
    health.Review(now + aside - 1ms);
    EXPECT_TRUE(health.set_aside());
    health.Review(now += aside);
    EXPECT_FALSE(health.set_aside());
  }
  health.NoteSuccess();
  health.NoteFailure(now);
  EXPECT_FALSE(health.set_aside());
}

TEST(Health, OnlyOneScanTriesItAgain) {
  Health health;
  health.NoteTry({});
  for (int i = 0; i < 2; ++i) health.NoteFailure({});
  health.Review(Instant(1s));
  EXPECT_FALSE(health.set_aside());
  health.NoteTry(Instant(1s));
  EXPECT_TRUE(health.set_aside());
  health.NoteSuccess();
  EXPECT_FALSE(health.set_aside());
}

class LaggardsTest : public ::testing::Test {
 protected:
  // In each scan every worker has `files` files, which are new if `cold`, and `slow` takes ten times as long.
  void Scans(int count, WorkerId slow, uint32_t files = 4, bool cold = false) {
    for (int scan = 0; scan < count; ++scan) {
      std::vector<catalog::pb::DataFile> all(workers.size() * files);
      for (size_t i = 0; i < all.size(); ++i) {
        all[i].set_id(cold ? ++last_file : i + 1);
        all[i].set_row_groups(1);
      }
      const Ledger ledger(std::make_shared<ScanFiles>(all));
      Laggards laggards;
      for (const auto& [id, worker] : workers) {
        pb::FromWorker::Batch batch;
        for (uint32_t file = 0; file < files; ++file) batch.add_units((id - 1) * files + file);
        batch.set_elapsed_us(id == slow ? 50'000 : 5000);
        batch.set_bytes_from_store(cold ? 1 : 0);
        laggards.Add(id, batch, ledger);
      }
      laggards.Judge(workers, Instant(1h));
    }
  }
  bool IsAside(WorkerId id) const { return workers.at(id).health.set_aside(); }

  Workers workers = {{1, {.name = "a"}}, {2, {.name = "b"}}, {3, {.name = "c"}}};
  catalog::FileId last_file = 100;
};

TEST_F(LaggardsTest, AWorkerThatLagsTimeAfterTimeIsSetAsideUntilItKeepsUp) {
  Scans(kLagsToSetAside - 1, 1);
  Scans(1, kNobody);
  Scans(kLagsUndoneByKeepingUp, 1);
  EXPECT_FALSE(IsAside(1));
  Scans(1, 1);
  EXPECT_TRUE(IsAside(1));
  Scans(1, kNobody);
  EXPECT_FALSE(IsAside(1));
  EXPECT_TRUE(workers.at(1).health.is_slow());
  Scans(3, kNobody);
  EXPECT_FALSE(workers.at(1).health.is_slow());
}

TEST_F(LaggardsTest, ColdOrCostlyFilesAreNoSickness) {
  Scans(100, 1, 4, true);
  Scans(100, 2, 1);
  EXPECT_FALSE(IsAside(1) || IsAside(2));
}

TEST(Laggards, ASecondSlowWorkerExcusesTheFirstIfItComputesMore) {
  Workers workers = {{1, {.name = "a"}}, {2, {.name = "b"}}, {3, {.name = "c"}}};
  workers.at(1).health.SetAsideAsSlow({});
  std::vector<catalog::pb::DataFile> files(4);
  for (size_t i = 0; i < files.size(); ++i) {
    files[i].set_id(i + 1);
    files[i].set_row_groups(1);
  }
  pb::FromWorker::Batch slow;
  for (const UnitId unit : {0, 1, 2}) slow.add_units(unit);
  slow.set_elapsed_us(50'000);
  pb::FromWorker::Batch quick;
  quick.add_units(3);
  for (const uint64_t cpu_us : {0, 50'000}) {
    slow.set_cpu_us(cpu_us);
    for (int scan = 0; scan < 100; ++scan) {
      Laggards laggards;
      laggards.Add(2, slow, Ledger(std::make_shared<ScanFiles>(files)));
      laggards.Add(3, quick, Ledger(std::make_shared<ScanFiles>(files)));
      laggards.Judge(workers, {});
    }
    for (const auto& [id, worker] : workers) EXPECT_EQ(worker.health.set_aside(), id == 1 && cpu_us == 0);
  }
}

TEST(Workers, OwnersAreRememberedOnlyWhileItIsCalm) {
  Workers workers{{1, {.name = "a"}}, {2, {.name = "b"}}};
  workers.Review({});
  EXPECT_TRUE(workers.is_calm());
  EXPECT_EQ(workers.OwnersIn("").size(), 2);
  EXPECT_EQ(workers.OwnersIn("other").size(), 0);

  workers.at(1).health.SetAsideAsSlow({});
  workers.NoteChange();
  workers.Review({});
  EXPECT_EQ(workers.OwnersIn("").size(), 1);
  workers.Review(Instant(1h));
  EXPECT_EQ(workers.OwnersIn("").size(), 2);
  workers.at(1).health.NoteTry(Instant(1h));
  EXPECT_EQ(workers.OwnersIn("").size(), 1);

  workers.at(1).health.NoteKeptUp();
  workers.Review(Instant(1h));
  EXPECT_TRUE(workers.is_calm());
}

TEST(Owners, AWorkerThatIsSetAsideIsUsedOnlyWhenNoOtherIsLeft) {
  Workers workers = {{1, {.name = "sick"}}, {2, {.name = "well"}}};
  for (int i = 0; i < 2; ++i) workers.at(1).health.NoteFailure({});
  EXPECT_EQ(Owners(workers, "").size(), 1);
  EXPECT_EQ(Owners(workers, "").Of(7), 2);
  EXPECT_EQ(Owners(workers, "", kNobody, {2}).Of(7), 1);
  EXPECT_FALSE(Owners(workers, "", kNobody, {2}).exhausted());
  EXPECT_TRUE(Owners(workers, "", kNobody, {1, 2}).exhausted());
}

}  // namespace
}  // namespace varve::schedule
