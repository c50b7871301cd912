#include "schedule/ledger.h"

#include <gtest/gtest.h>

namespace varve::schedule {
namespace {

using Units = std::vector<UnitId>;

// Units 0-2 are the first file, and 3 the second.
Ledger TwoFiles() {
  std::vector<catalog::pb::DataFile> files(2);
  files[0].set_row_groups(3);
  files[1].set_row_groups(1);
  return Ledger(files);
}

TEST(Ledger, CountsAFileOnceAllItsUnitsAreAccepted) {
  Ledger ledger = TwoFiles();
  EXPECT_TRUE(ledger.Accept(Units{0, 3}));
  EXPECT_EQ(ledger.files_counted(), 1U);
  EXPECT_FALSE(ledger.complete());
  EXPECT_TRUE(ledger.Accept(Units{2, 1}));
  EXPECT_TRUE(ledger.complete());
}

TEST(Ledger, ARejectedBatchChangesNothing) {
  Ledger ledger = TwoFiles();
  ASSERT_TRUE(ledger.Accept(Units{0}));
  for (const Units& batch : {Units{1, 0}, Units{1, 1}, Units{1, 4}, Units{}}) EXPECT_FALSE(ledger.Accept(batch));
  EXPECT_EQ(ledger.HeldBy(kNobody), (std::vector<UnitId>{1, 2, 3}));
}

TEST(Ledger, ALateBatchFromAnEarlierHolderCounts) {
  Ledger ledger = TwoFiles();
  ledger.Issue(std::vector{3U}, 1);
  ledger.Issue(std::vector{3U}, 2);
  EXPECT_FALSE(ledger.Holds(1, 3));
  EXPECT_TRUE(ledger.Accept(Units{3}));
  EXPECT_FALSE(ledger.Holds(2, 3));
}

}  // namespace
}  // namespace varve::schedule
