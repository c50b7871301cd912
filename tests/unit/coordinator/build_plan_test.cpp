#include "coordinator/upkeep/build_plan.h"

#include <gtest/gtest.h>

#include <random>

#include "catalog/files/file_fates.h"

namespace varve::coordinator {
namespace {

constexpr uint64_t kMillion = 1'000'000;

class BuildPlanTest : public ::testing::Test {
 protected:
  BuildPlanTest() {
    catalog::pb::DerivedChange change;
    change.add_claim();
    Apply(change);
  }

  void Apply(const catalog::pb::DerivedChange& change) {
    registry = registry.Changed(change, fates, [](catalog::FileId) { return true; });
  }
  const catalog::DerivedSet& set() const { return *registry.sets().begin()->second; }

  void Load(uint64_t rows, int count = 1) {
    while (count-- > 0) {
      files.emplace_back().set_id(++last_file);
      files.back().set_row_count(rows);
    }
  }

  // Gives the rows that were built.
  uint64_t Build() {
    uint64_t rows = 0;
    catalog::pb::DerivedChange change;
    for (const PlannedBuild& build : PlanBuilds(set(), files, rules)) {
      catalog::pb::DerivedPart& part = *change.add_add_parts();
      part.set_definition(set().id);
      part.mutable_sources()->Assign(build.sources.begin(), build.sources.end());
      catalog::pb::DataFile& file = *part.add_files()->mutable_file();
      file.set_id(++last_file);
      file.set_row_count(build.rows);
      file.set_bytes(build.rows);
      rows += build.rows;
    }
    Apply(change);
    return rows;
  }

  catalog::DerivedFiles registry;
  catalog::FileFates fates;
  std::vector<catalog::pb::DataFile> files;
  catalog::FileId last_file = 0;
  bool is_past_gone = false;
  BuildRules rules{10 * kMillion, 10 * kMillion, false, [](const auto&, const auto&) { return 0.0; },
                   [this](const auto&) { return is_past_gone; }};
};

TEST_F(BuildPlanTest, ALargerTableHasLargerPartsAndNoMore) {
  Load(2 * kMillion, 960);
  Build();
  EXPECT_EQ(set().parts.size(), 64);
  EXPECT_EQ(Build(), 0);
}

TEST_F(BuildPlanTest, ATrickleIsBuiltAFewTimesIntoFewParts) {
  uint64_t built = 0;
  for (int load = 0; load < 1000; ++load) {
    Load(20'000);
    built += Build();
  }
  EXPECT_LT(built, 8 * 20 * kMillion);
  EXPECT_LE(set().parts.size(), 10);
  EXPECT_GE(set().by_data_file.size(), 996);
}

TEST_F(BuildPlanTest, SmallFilesShareNoPartWithLargeOnes) {
  Load(2 * kMillion, 2);
  Load(50'000, 4);
  Build();
  files.resize(2);
  Load(200'000);
  EXPECT_EQ(Build(), 200'000);
}

TEST_F(BuildPlanTest, AFewDeadRowsStayUntilTheyLeaveRetention) {
  Load(400'000, 20);
  Build();
  files.pop_back();
  EXPECT_EQ(Build(), 0);
  is_past_gone = true;
  EXPECT_EQ(Build(), 19 * 400'000);
}

TEST_F(BuildPlanTest, PartsOfThePastStayWithinAShare) {
  Load(10 * kMillion, 8);
  Build();
  files.resize(5);
  EXPECT_EQ(PlanDrops(set(), files, rules).size(), 2);
  is_past_gone = true;
  EXPECT_EQ(PlanDrops(set(), files, rules).size(), 3);
}

TEST_F(BuildPlanTest, ACompletePlanCoversEachFileOnce) {
  std::mt19937 random(1);
  for (int step = 0; step < 2000; ++step) {
    Load(1 + (random() % (4 * kMillion) >> random() % 16));
    if (random() % 8 != 0) files.erase(files.begin() + static_cast<int>(random() % files.size()));
    rules.is_complete = random() % 4 == 0;
    Build();
    if (!rules.is_complete) continue;
    ASSERT_EQ(Build(), 0);
    for (const auto& file : files) ASSERT_NE(set().PartOf(file), nullptr);
  }
}

}  // namespace
}  // namespace varve::coordinator
