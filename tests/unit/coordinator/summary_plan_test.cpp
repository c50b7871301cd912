#include "coordinator/upkeep/summary_plan.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace varve::coordinator {
namespace {

using Positions = std::vector<int>;

void AddFile(catalog::pb::DerivedPart& state, uint64_t cells, uint64_t masked = 0) {
  catalog::pb::DataFile& file = *state.add_files()->mutable_file();
  file.set_row_count(cells);
  if (masked > 0) file.mutable_mask()->set_dead_rows(masked);
}

// Does to the state what a step would, and returns the number of cells that it writes.
uint64_t Step(catalog::pb::DerivedPart& state, Folding folding, uint64_t new_cells) {
  uint64_t written = new_cells;
  for (const int position : FilesToFold(state, folding, new_cells) | std::views::reverse) {
    written += state.files(position).file().row_count();
    state.mutable_files()->DeleteSubrange(position, 1);
  }
  if (written > 0) AddFile(state, written);
  return written;
}

TEST(SummaryPlanTest, AWriterFoldsOnlyTinyFiles) {
  catalog::pb::DerivedPart state;
  AddFile(state, 500'000, 500'000);
  AddFile(state, 100);
  EXPECT_EQ(FilesToFold(state, Folding::kTiny, 1), Positions({1}));
  EXPECT_EQ(FilesToFold(state, Folding::kTiny, 0), Positions());
}

TEST(SummaryPlanTest, FewCellsWithLargeSetsAreNoTinyFile) {
  catalog::pb::DerivedPart state;
  for (int week = 0; week < 70; ++week) {
    AddFile(state, 224);
    state.mutable_files(week)->mutable_file()->set_bytes(9'000'000);
  }
  AddFile(state, 30);
  state.mutable_files(70)->mutable_file()->set_bytes(20'000);
  for (const Folding folding : {Folding::kTiny, Folding::kUsual})
    EXPECT_EQ(FilesToFold(state, folding, 30), Positions({70}));
}

TEST(SummaryPlanTest, AFewMaskedCellsStayUnlessAllMustGo) {
  catalog::pb::DerivedPart state;
  AddFile(state, 900'000, 10);
  AddFile(state, 100'000, 800'000);
  EXPECT_EQ(FilesToFold(state, Folding::kUsual, 0), Positions({1}));
  EXPECT_EQ(FilesToFold(state, Folding::kAllMasks, 0), Positions({0, 1}));
}

TEST(SummaryPlanTest, ATrickleIsWrittenAFewTimesIntoFewFiles) {
  catalog::pb::DerivedPart state;
  uint64_t written = 0;
  for (int load = 0; load < 1000; ++load) {
    written += Step(state, Folding::kUsual, 5000);
    ASSERT_LE(state.files_size(), 16);
  }
  EXPECT_LT(written, 12 * 1000 * 5000);
}

TEST(SummaryPlanTest, FoldingComesToAnEnd) {
  catalog::pb::DerivedPart state;
  for (uint64_t file = 1; file <= 200; ++file) AddFile(state, file * 7919 % 400'000 + 1, file % 3 * 1000);
  int steps = 0;
  while (Step(state, Folding::kAllMasks, 0) > 0) ASSERT_LT(++steps, 200);
  EXPECT_TRUE(std::ranges::none_of(state.files(), [](const auto& file) { return file.file().has_mask(); }));
}

}  // namespace
}  // namespace varve::coordinator
