#include "schedule/ledger.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace varve::schedule {
namespace {

using Units = std::vector<UnitId>;

// Units 0-2 are the first file, and 3 the second.
std::shared_ptr<ScanFiles> TwoFiles() {
  std::vector<catalog::pb::DataFile> files(2);
  files[0].set_row_groups(3);
  files[1].set_row_groups(1);
  return std::make_shared<ScanFiles>(files);
}

Ledger AllOpen() {
  Ledger ledger(TwoFiles());
  ledger.Open(SIZE_MAX, SIZE_MAX);
  return ledger;
}

TEST(Ledger, CountsAFileOnceAllItsUnitsAreAccepted) {
  Ledger ledger = AllOpen();
  EXPECT_TRUE(ledger.Accept(Units{0, 3}));
  EXPECT_EQ(ledger.files_counted(), 1U);
  EXPECT_FALSE(ledger.complete());
  EXPECT_TRUE(ledger.Accept(Units{2, 1}));
  EXPECT_TRUE(ledger.complete());
}

TEST(Ledger, ARejectedBatchChangesNothing) {
  Ledger ledger = AllOpen();
  ASSERT_TRUE(ledger.Accept(Units{0}));
  for (const Units& batch : {Units{1, 0}, Units{1, 1}, Units{1, 4}, Units{}}) EXPECT_FALSE(ledger.Accept(batch));
  EXPECT_EQ(ledger.HeldBy(kNobody), (std::vector<UnitId>{1, 2, 3}));
}

TEST(Ledger, ALateBatchFromAnEarlierHolderCounts) {
  Ledger ledger = AllOpen();
  ledger.Issue(std::vector{3U}, 1);
  ledger.Issue(std::vector{3U}, 2);
  EXPECT_EQ(ledger.holder(3), 2U);
  EXPECT_TRUE(ledger.Accept(Units{3}));
  EXPECT_FALSE(ledger.HoldsAny(2));
}

TEST(Ledger, OpensWholeFilesAndAcceptsNothingOfOthers) {
  Ledger ledger(TwoFiles());
  EXPECT_EQ(ledger.Open(1, SIZE_MAX), (Units{0, 1, 2}));
  EXPECT_FALSE(ledger.Accept(Units{0, 3}));
  EXPECT_TRUE(ledger.Accept(Units{0, 1, 2}));
  EXPECT_FALSE(ledger.complete());
  EXPECT_EQ(ledger.Open(1, SIZE_MAX), Units{3});
  EXPECT_FALSE(ledger.has_unopened());
}

TEST(Ledger, PassesOverWhatAnEarlierScanAcceptedAFewFilesAtATime) {
  UnitSet earlier;
  earlier.Insert(Units{0, 1, 2});
  Ledger ledger(TwoFiles(), earlier);
  EXPECT_EQ(ledger.Open(SIZE_MAX, 1), Units{});
  EXPECT_EQ(ledger.files_counted(), 1U);
  EXPECT_EQ(ledger.Open(SIZE_MAX, 1), Units{3});
}

TEST(ScanFiles, RefusesMoreUnitsThanItCanNumber) {
  std::vector<catalog::pb::DataFile> files(2);
  for (auto& file : files) file.set_row_groups(1U << 31);
  EXPECT_THROW(ScanFiles{files}, Error);
}

}  // namespace
}  // namespace varve::schedule
