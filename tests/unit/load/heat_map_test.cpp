#include "scan/heat_map.h"

#include <gtest/gtest.h>

#include <set>

namespace varve::scan {
namespace {

constexpr uint64_t kKind = 7;
constexpr int kRowGroups = 4;

class HeatMapTest : public ::testing::Test {
 protected:
  void Scan(catalog::FileId id, catalog::ColumnId column, int times) {
    catalog::pb::DataFile file;
    file.set_id(id);
    file.set_row_groups(kRowGroups);
    for (int i = 0; i < times * kRowGroups; ++i)
      heat.NoteRead(file, kKind, column, "BIGINT", {static_cast<uint32_t>(i % kRowGroups)}, [] { return 1000; });
  }

  std::set<catalog::FileId> Hot() const {
    std::set<catalog::FileId> ids;
    for (const pb::HotFile& file : heat.HotFiles()) ids.insert(file.file().id());
    return ids;
  }

  HeatMap heat;
};

TEST_F(HeatMapTest, AHugeScanNeitherMakesFilesHotNorPushesHotOnesOut) {
  Scan(1, 1, 2);
  for (catalog::FileId id = 2; id < 2 * HeatMap::kMostFiles; ++id) Scan(id, 1, 1);
  EXPECT_EQ(Hot(), std::set<catalog::FileId>({1}));
}

TEST_F(HeatMapTest, WideFilesStayWithinItsMemory) {
  constexpr uint64_t kMostBytes = 1 << 20;
  HeatMap small(kMostBytes);
  catalog::pb::DataFile file;
  file.set_row_groups(1);
  for (catalog::FileId id = 1; id <= 300; ++id) {
    file.set_id(id);
    for (catalog::ColumnId column = 1; column <= 400; ++column)
      small.NoteRead(file, kKind, column, "BIGINT", {.joined = true}, [] { return 1000; });
    uint64_t bytes = 0;
    for (const pb::HotFile& hot : small.HotFiles()) bytes += hot.SpaceUsedLong();
    ASSERT_GT(bytes, 0);
    ASSERT_LT(bytes, kMostBytes * 5 / 4);
  }
}

TEST_F(HeatMapTest, FilesCoolOnlyWhileOthersAreRead) {
  Scan(1, 1, 16);
  for (int period = 0; period < 100; ++period) heat.Cool();
  EXPECT_EQ(Hot(), std::set<catalog::FileId>({1}));
  for (int period = 0; period < 4; ++period) {
    Scan(2, 1, 16);
    heat.Cool();
  }
  EXPECT_EQ(Hot(), std::set<catalog::FileId>({2}));
}

TEST_F(HeatMapTest, EachKeyHasTheRowGroupsThatWereReadUnderIt) {
  catalog::pb::DataFile file;
  file.set_id(1);
  file.set_row_groups(100);
  for (const HeatMap::Read read : {HeatMap::Read{9, 77}, {8, 77}, {9, 77}, {50, 78}, {51, 78}})
    heat.NoteRead(file, kKind, 1, "BIGINT", read, [] { return 1000; });
  const std::vector<pb::HotFile> hot = heat.HotFiles();
  ASSERT_EQ(hot.size(), 1);
  EXPECT_EQ(KeyOf(hot[0]), 77);
  EXPECT_EQ(RowGroupsOf(hot[0]), (std::vector{8U, 9U}));
  EXPECT_EQ(BytesOf(hot[0]), 20);
}

TEST_F(HeatMapTest, AKindsHotColumnsAreThoseOfManyOfItsFiles) {
  for (catalog::FileId id = 1; id <= 40; ++id) {
    Scan(id, 1, 2);
    Scan(id, 2, id == 1 ? 100 : 1);
  }
  ASSERT_EQ(heat.HotColumnsOf(kKind).size(), 1);
  EXPECT_EQ(heat.HotColumnsOf(kKind)[0].id(), 1);
  EXPECT_TRUE(heat.HotColumnsOf(kKind + 1).empty());
}

}  // namespace
}  // namespace varve::scan
