#include "placement/scan_keys.h"

#include <gtest/gtest.h>

#include <ranges>

namespace varve::placement {
namespace {

using Keys = std::vector<Key>;

// The files have the IDs 1, 2 and so on. The first `pieces` are of a sorted copy.
Keys KeysOf(const std::vector<uint64_t>& rows, ScanPlace place = {}, size_t pieces = 0) {
  std::vector<catalog::pb::DataFile> files(rows.size());
  std::vector<const catalog::pb::DataFile*> listed;
  for (size_t i = 0; i < rows.size(); ++i) {
    files[i].set_id(i + 1);
    files[i].set_row_count(rows[i]);
    files[i].set_row_groups(1);
    if (i < pieces) files[i].set_copy_reading("piece");
    listed.push_back(&files[i]);
  }
  return KeysOfScan(listed, place);
}

TEST(ScanKeys, FilesOfOneSizeGoByTheirIds) {
  EXPECT_EQ(KeysOf({1000, 900, 1100}), Keys());
  EXPECT_EQ(KeysOf({2'000'000, 2'000'000}), Keys());
}

TEST(ScanKeys, LooseFilesFollowTheLargest) {
  EXPECT_EQ(KeysOf({500, 2'000'000, 1'900'000, 700}), (Keys{2, 2, 3, 2}));
  EXPECT_EQ(KeysOf({500, 900, 700}, {.usual_file_rows = 1'000'000}), (Keys{2, 2, 2}));
}

TEST(ScanKeys, OnlySoManyRowsFollow) { EXPECT_EQ(KeysOf({2'000'000, 200'000, 200'000, 100}), (Keys{1, 1, 3, 1})); }

TEST(ScanKeys, AGroupTakesAllFilesButTheLargeOnesThatACopyLacks) {
  const Key group = GroupOf(7, {}, 1);
  EXPECT_EQ(KeysOf({2'000'000, 2'000'000, 100}, {group}), Keys(3, group));
  EXPECT_EQ(KeysOf({900'000, 5000, 2'000'000, 100}, {group}, 2), (Keys{group, group, 3, group}));
}

TEST(ScanKeys, ARangeHasAGroupOnlyIfItIsNarrow) {
  EXPECT_TRUE(IsGroup(GroupOf(7, {0.26, 0.27}, 8)));
  EXPECT_EQ(GroupOf(7, {0.26, 0.26}, 8), GroupOf(7, {0.3, 0.36}, 8));
  EXPECT_NE(GroupOf(7, {0.26, 0.26}, 8), GroupOf(7, {0.4, 0.4}, 8));
  EXPECT_NE(GroupOf(7, {0.26, 0.26}, 8), GroupOf(8, {0.26, 0.26}, 8));
  EXPECT_EQ(GroupOf(7, {1, 1}, 8), GroupOf(7, {0.9, 0.9}, 8));
  EXPECT_EQ(GroupOf(7, {0.2, 0.5}, 8), 0);
}

TEST(ScanKeys, TheLowerHalfOfASplitGroupKeepsItsName) {
  EXPECT_EQ(GroupOf(7, {0.26, 0.26}, 16), GroupOf(7, {0.26, 0.26}, 8));
  EXPECT_NE(GroupOf(7, {0.36, 0.36}, 16), GroupOf(7, {0.36, 0.36}, 8));
  EXPECT_EQ(CountGroups(200'000'000), 16);
  EXPECT_EQ(CountGroups(20'000'000'000), 1024);
  EXPECT_EQ(CountGroupsOfCopy(200'000'000), 64);
  EXPECT_EQ(CountGroupsOfCopy(2'000'000'000), 128);
  EXPECT_EQ(CountGroupsOfCopy(20'000'000'000), 512);
}

}  // namespace
}  // namespace varve::placement
