#include "coordinator/write/order_choice.h"

#include <gtest/gtest.h>

namespace varve::coordinator {
namespace {

enum Column : uint8_t { kReceipt = 1, kLoadedAt, kDay, kOutlet, kProduct, kChannel };
constexpr uint64_t kRows = 200'000'000;

class OrderChoiceTest : public testing::Test {
 protected:
  // So many scans of some weeks, which also filter by the column.
  void Ask(int count, catalog::ColumnId column, double share, uint64_t rows = kRows) {
    sql::ScanNeed scan{.filters = {{}, {.values = 1, .share = share}}, .rows = rows};
    scan.filters[0].attribute.set_column_id(kDay);
    scan.filters[1].attribute.set_column_id(column);
    scans_.insert(scans_.end(), count, scan);
  }

  // Applies the choice, and gives its key; 0 if the order stays.
  catalog::ColumnId Choose() {
    const auto order = ChooseOrder(table_, std::exchange(scans_, {}));
    if (order) table_.options = *order;
    return order ? order->cluster_by(0) : 0;
  }

  OrderFacts table_{
      .rows = kRows,
      .distinct = {{kReceipt, 40'000'000}, {kDay, 490}, {kOutlet, 120}, {kProduct, 50'000}, {kChannel, 20}},
      .times = {{kLoadedAt, {7, 70}}, {kDay, {7, 70}}}};
  std::vector<sql::ScanNeed> scans_;
};

TEST_F(OrderChoiceTest, SortsEachPeriodOfTheFilteredTimeByTheKeyThatSavesMost) {
  Ask(30, kOutlet, 1.0 / 120);
  Ask(50, kProduct, 1.0 / 16);
  Ask(500, kReceipt, 1e-7, 2'000'000);
  EXPECT_EQ(Choose(), kOutlet);
  EXPECT_EQ(table_.options.cluster_by(1), kDay);
  EXPECT_EQ(table_.options.period().column_id(), kDay);
  EXPECT_EQ(table_.options.period().days(), 7);
}

TEST_F(OrderChoiceTest, ShortWindowsLoseByPeriods) {
  Ask(30, kOutlet, 1.0 / 120, kRows / 40);
  Ask(70, kProduct, 1, kRows / 40);
  EXPECT_EQ(Choose(), 0);
}

TEST_F(OrderChoiceTest, ASmallSavingIsNotWorthARewrite) {
  Ask(10, kOutlet, 1.0 / 120);
  Ask(90, kProduct, 1);
  EXPECT_EQ(Choose(), 0);
}

TEST_F(OrderChoiceTest, ADeclaredOrderAndManualCompactionWin) {
  table_.options.add_cluster_by(kDay);
  Ask(100, kOutlet, 1.0 / 120);
  EXPECT_EQ(Choose(), 0);
  table_.options = {};
  table_.options.set_manual_compaction(true);
  Ask(100, kOutlet, 1.0 / 120);
  EXPECT_EQ(Choose(), 0);
}

TEST_F(OrderChoiceTest, OnlyAClearlyBetterKeyReplacesTheChosenOne) {
  Ask(50, kOutlet, 1.0 / 120);
  Ask(50, kChannel, 1.0 / 20);
  EXPECT_EQ(Choose(), kOutlet);
  for (const int by_outlet : {55, 42, 100}) {
    Ask(by_outlet, kOutlet, 1.0 / 120, kRows / 50);
    Ask(100 - by_outlet, kChannel, 1.0 / 20);
    EXPECT_EQ(Choose(), 0) << by_outlet;
  }
  Ask(20, kOutlet, 1.0 / 120, kRows / 50);
  Ask(80, kChannel, 1.0 / 20);
  EXPECT_EQ(Choose(), kChannel);
}

TEST_F(OrderChoiceTest, ThePeriodChangesOnlyOnceItIsFarOff) {
  for (const auto& [length, key] : {std::pair<uint32_t, int>{56, kOutlet}, {28, 0}, {14, 0}, {7, kOutlet}, {14, 0}}) {
    table_.times[kDay].length = length;
    Ask(100, kOutlet, 1.0 / 120);
    EXPECT_EQ(Choose(), key) << length;
  }
}

}  // namespace
}  // namespace varve::coordinator
