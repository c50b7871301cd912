#include "coordinator/upkeep/choice.h"

#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <cmath>
#include <random>
#include <ranges>

#include "coordinator/choice/row_sample.h"

namespace varve::coordinator {
namespace {

using Definition = catalog::pb::DerivedDefinition;
using Names = std::set<std::string>;

// A summary's spec is its keys, as letters. Each has 10 values, and a million cells are as many as the rows.
// A need with `d` counts distinct values, which `s` spoils.
class ChoiceTest : public ::testing::Test, public SummaryRules {
 public:
  Traits TraitsOf(const Definition& summary) override {
    Traits traits;
    for (const char key : summary.spec()) traits.set(key);
    return traits;
  }
  Traits Keys() override { return ~Traits(); }
  double CostOfCounting(const Definition&) override { return 0; }
  std::vector<Wish> WaysFor(const Sample& sample) override {
    const Traits traits = TraitsOf(*sample.summary);
    return {{traits, Traits().set('s', traits['d'] && !traits['s'])}};
  }
  Burden BurdenOf(const Traits& traits, Care) override {
    const double cells = std::min(1.0, std::pow(10, traits.count()) / 1e6);
    return {cells, 10 * cells};
  }
  std::vector<std::pair<Traits, double>> UsualFilters() override { return usual_filters; }
  double ShareLyingTogether(catalog::ColumnId) override { return lying_together; }
  Definition Define(const Traits& traits) override {
    return Summary(
        {std::from_range, std::views::iota('a', '{') | std::views::filter([&](char key) { return traits[key]; })});
  }

 protected:
  ChoiceTest() {
    for (catalog::ColumnId id = 1; id <= 20; ++id) table.columns.emplace_back().set_id(id);
    situation.can_sort_by = [](const auto&) { return true; };
  }

  Definition Summary(const std::string& keys) const {
    return catalog::DefineDerived(Definition::SUMMARY, table, {1, 2, 3}, keys);
  }
  void Group(size_t times, const std::string& keys) {
    samples.insert(samples.end(), times, {{.columns = {1}, .rows = 100'000'000}, Summary(keys)});
  }

  sql::ScanNeed::Filter& Filter(size_t times, catalog::ColumnId column, std::set<catalog::ColumnId> columns,
                                double share = 0.001) {
    sql::ScanNeed scan{std::move(columns), {{.values = 1, .share = share}}, 100'000'000};
    scan.filters[0].attribute.set_column_id(column);
    samples.insert(samples.end(), times, {scan});
    return samples.back().scan.filters[0];
  }

  Names Choose() {
    situation.samples = samples;
    const Choice choice = ChooseDerived(situation, *this);
    situation.chosen = choice.definitions;
    situation.bytes_for_each_guessed = choice.bytes_for_each_guessed;
    gain = choice.gain;
    Names names;
    for (const Definition& each : situation.chosen) {
      const Burden burden = BurdenOf(each.kind() == Definition::SUMMARY ? TraitsOf(each) : Traits(), Care::kEstimate);
      const Density of_summary{burden.cells, burden.bytes};
      const Density of_copy{1, 1.5 + 5 * each.columns_size()};
      situation.built.try_emplace(catalog::IdOf(each), each.kind() == Definition::SUMMARY ? of_summary : of_copy);
      sql::pb::CopySpec spec;
      const auto name_of = [](const sql::pb::Attribute& key) {
        return fmt::to_string(key.column_id()) + std::string(key.look_ups_size(), '>');
      };
      names.insert(each.kind() == Definition::SUMMARY || !spec.ParseFromString(each.spec())
                       ? each.spec()
                       : fmt::format("{} by {}{}", each.columns() | std::views::transform(&catalog::pb::Column::id),
                                     fmt::join(spec.order() | std::views::transform(name_of), ", "),
                                     std::string(spec.halvings(), '/')));
    }
    return names;
  }

  catalog::TableDefinition table;
  std::vector<Sample> samples;
  Situation situation{table, 100};
  double gain = 0;
  double lying_together = 1;
  std::vector<std::pair<Traits, double>> usual_filters;
};

TEST_F(ChoiceTest, ACopyLeavesOutRareColumnsAndTheTablesOwnOrder) {
  table.options.add_cluster_by(1);
  Filter(500, 1, {1, 3});
  Filter(400, 2, {2, 3});
  Filter(50, 2, {2, 4});
  Filter(1, 2, {2, 5, 6, 7});
  Filter(100, 8, {8}, 0.7);
  EXPECT_EQ(Choose(), Names{"[2, 3, 4] by 2"});
}

TEST_F(ChoiceTest, OneCopyServesAnAttributeAndWhatThatLooksUp) {
  for (int sample = 0; sample < 100; ++sample) {
    auto& filter = Filter(1, 2, {2, 3});
    filter.attribute.add_look_ups()->set_table("items");
    filter.keys = {50'000, 1000};
    if (sample % 2 == 0) filter.attribute.add_look_ups()->set_table("makers");
    filter.keys.resize(filter.attribute.look_ups_size());
  }
  EXPECT_EQ(Choose(), Names{"[2, 3] by 2>"});
}

TEST_F(ChoiceTest, OneCopyServesTwoKeysIfTheFirstHasFewValues) {
  Filter(100, 1, {1, 2, 3, 4, 5, 6}, 0.0001);
  Filter(100, 2, {1, 2, 3, 4, 5, 6}, 0.05);
  EXPECT_EQ(Choose(), Names{"[1, 2, 3, 4, 5, 6] by 2, 1"});
}

TEST_F(ChoiceTest, NoLookUpFollowsAnotherColumnInACopysOrder) {
  for (int sample = 0; sample < 400; ++sample) {
    auto& filter = Filter(1, 1, {1, 2, 3, 4, 5, 6}, 0.0001);
    filter.attribute.add_look_ups()->set_table("items");
    filter.keys = {1'000'000};
  }
  Filter(100, 2, {1, 2, 3, 4, 5, 6}, 0.05);
  EXPECT_EQ(Choose(), Names{"[1, 2, 3, 4, 5, 6] by 1>"});
}

TEST_F(ChoiceTest, TheBudgetGoesToAnotherCopyOnlyIfThatIsFarBetter) {
  Filter(100, 1, {1, 2, 3, 4, 5, 6});
  Filter(90, 2, {1, 2, 3, 4, 5, 6});
  EXPECT_EQ(Choose(), Names{"[1, 2, 3, 4, 5, 6] by 1"});
  Filter(20, 2, {1, 2, 3, 4, 5, 6});
  EXPECT_EQ(Choose(), Names{"[1, 2, 3, 4, 5, 6] by 1"});
  Filter(200, 2, {1, 2, 3, 4, 5, 6});
  EXPECT_EQ(Choose(), Names{"[1, 2, 3, 4, 5, 6] by 2"});
}

TEST_F(ChoiceTest, CopiesOfTheLatestRowsShareTheBudgetIfScansReadOnlyThose) {
  for (const catalog::ColumnId key : {1, 2, 3}) Filter(100, key, {1, 2, 3, 4, 5, 6, 7, 8});
  for (Sample& sample : samples) sample.shares_in_latest = {1, 1, 1, 0.4};
  const auto by = [](int key) { return fmt::format("[1, 2, 3, 4, 5, 6, 7, 8] by {}//", key); };
  EXPECT_EQ(Choose(), (Names{by(1), by(2), by(3)}));
}

TEST_F(ChoiceTest, NeedsShareASummaryWhileItStaysSmall) {
  for (const char* keys : {"ab", "ac", "bc", "wxyz", "abcdefg"}) Group(100, keys);
  Group(1, "klmn");
  EXPECT_EQ(Choose(), (Names{"abc", "wxyz"}));
}

TEST_F(ChoiceTest, ASmallSummaryTakesUsualFiltersThatNoSampleCombinedWithIt) {
  for (const char key : {'s', 'f'}) usual_filters.emplace_back(Traits().set(key), 0.2);
  for (const char* keys : {"d", "vwxyz"}) Group(100, keys);
  EXPECT_EQ(Choose(), (Names{"df", "vwxyz"}));
  EXPECT_EQ(Choose(), (Names{"df", "vwxyz"}));
}

TEST_F(ChoiceTest, WhatIsUnusedDeclaredOrMeasuredTooLargeIsDropped) {
  for (const char* keys : {"abcd", "efgh", "ijkl", "mnop"}) Group(100, keys);
  EXPECT_EQ(Choose().size(), 4);
  samples.resize(300);
  situation.fixed = {Summary("abcd")};
  situation.built[catalog::IdOf(Summary("efgh"))].density = {.rows = 1, .bytes = 10};
  EXPECT_EQ(Choose(), Names{"ijkl"});
}

TEST_F(ChoiceTest, AKeyThatSpoilsDistinctCountsGetsASummaryOfItsOwn) {
  for (const char* keys : {"ad", "as"}) Group(100, keys);
  EXPECT_EQ(Choose(), (Names{"ad", "as"}));
}

TEST_F(ChoiceTest, WhatIsBuiltChangesOnlyForARealGain) {
  Group(3000, "ab");
  Filter(50, 8, {8}, 1);
  EXPECT_EQ(Choose(), Names{"ab"});
  EXPECT_GT(gain, 0.9);
  Group(1, "ac");
  EXPECT_EQ(Choose(), Names{"ab"});
  EXPECT_NEAR(gain, 0, 1e-9);
  Group(3, "ac");
  EXPECT_NE(Choose(), Names{"ab"});
  EXPECT_LT(gain, 0.1);
}

TEST_F(ChoiceTest, ACopyGainsTheColumnsThatTheFirstSamplesLacked) {
  Filter(200, 2, {2, 3});
  EXPECT_EQ(Choose(), Names{"[2, 3] by 2"});
  Filter(4, 2, {2, 4, 5});
  EXPECT_EQ(Choose(), Names{"[2, 3, 4, 5] by 2"});
}

TEST_F(ChoiceTest, ASampleCountsAsOftenAsItsWeightSays) {
  Filter(200, 1, {1, 2, 3, 4, 5, 6});
  Filter(20, 2, {1, 2, 3, 4, 5, 6});
  for (Sample& sample : samples | std::views::drop(200)) sample.weight = 30;
  EXPECT_EQ(Choose(), Names{"[1, 2, 3, 4, 5, 6] by 2"});
}

TEST_F(ChoiceTest, TheGainIncludesASortThatIsStillToCome) {
  table.options.add_cluster_by(1);
  Filter(500, 1, {1, 3});
  EXPECT_EQ(Choose(), Names{});
  EXPECT_NEAR(gain, 0, 1e-9);
  situation.share_sorted = 0;
  EXPECT_EQ(Choose(), Names{});
  EXPECT_GT(gain, 0.9);
}

TEST_F(ChoiceTest, LookUpsOfWideRowsHaveAnIndexWhileTheyMatter) {
  situation.indexes = {{7, Summary("i"), {0.2, 1}}};
  Filter(1000, 8, {8}, 1);
  Filter(50, 7, {std::from_range, std::views::iota(1U, 21U)}, 1e-7);
  EXPECT_EQ(Choose(), Names{"i"});
  samples.resize(1010);
  EXPECT_EQ(Choose(), Names{"i"});
  samples.resize(1001);
  EXPECT_EQ(Choose(), Names{});
}

TEST_F(ChoiceTest, AValueThatLiesUnderManySortKeysHasNoIndex) {
  situation.indexes = {{7, Summary("i"), {0.2, 1}}};
  Filter(50, 7, {std::from_range, std::views::iota(1U, 21U)}, 1e-7);
  lying_together = 0.003;
  EXPECT_EQ(Choose(), Names{});
}

TEST_F(ChoiceTest, ACopyGrowsWhereASecondOneWouldRepeatIt) {
  Filter(100, 1, {1, 2, 3, 4, 5, 6, 7, 8});
  Filter(100, 2, {1, 2, 3, 4, 5, 6, 7, 8});
  for (Sample& sample : samples) sample.shares_in_latest = {1, 0.95, 0.8, 0.6};
  EXPECT_EQ(Choose(), (Names{"[1, 2, 3, 4, 5, 6, 7, 8] by 1/", "[1, 2, 3, 4, 5, 6, 7, 8] by 2/"}));
}

TEST_F(ChoiceTest, ACopyOfFewSamplesHasTheColumnsOfOtherUsersTiles) {
  table.options.add_cluster_by(1);
  Filter(200, 1, {1, 3});
  Filter(200, 1, {1, 4});
  Filter(20, 2, {2, 3});
  EXPECT_EQ(Choose(), Names{"[2, 3, 4] by 2"});
}

TEST_F(ChoiceTest, ASummaryMustSpareMoreWhereEachThreadHasManyRows) {
  Filter(1000, 8, {8}, 1);
  Group(40, "ab");
  situation.rows_for_each_thread = 200e6;
  EXPECT_EQ(Choose(), Names{});
  situation.rows_for_each_thread = 1e6;
  EXPECT_EQ(Choose(), Names{"ab"});
}

TEST_F(ChoiceTest, TheBuiltLayoutOfALargeTableRestsUntilMuchCanBeGained) {
  situation.rows_for_each_thread = 10e6;
  Filter(3000, 8, {8}, 1);
  Group(3000, "abcd");
  EXPECT_EQ(Choose(), Names{"abcd"});
  Group(150, "wxyz");
  EXPECT_EQ(Choose(), Names{"abcd"});
  Group(300, "wxyz");
  EXPECT_EQ(Choose(), (Names{"abcd", "wxyz"}));
}

TEST_F(ChoiceTest, ACopyThatCameOutFarTooLargeIsNotChosenAgain) {
  Filter(100, 1, {1, 2, 3, 4, 5, 6});
  ASSERT_EQ(Choose(), Names{"[1, 2, 3, 4, 5, 6] by 1"});
  situation.built[catalog::IdOf(situation.chosen[0])].density.bytes = 70;
  EXPECT_EQ(Choose(), Names{"[1, 2, 3, 4, 5, 6] by 1/"});
  situation.built.clear();
  situation.chosen.clear();
  EXPECT_EQ(Choose(), Names{"[1, 2, 3, 4, 5, 6] by 1/"});
}

// A lot of four million rows with 20 days, 50,000 skewed items of 500 sellers, and a flag that few rows have.
TEST(RowSampleTest, ItTellsTheCellsOfKeysThatDependOnEachOther) {
  constexpr int kRows = 4'000'000;
  constexpr int kRowsForEachDrawn = 20;
  std::mt19937_64 random(1);
  std::vector<int64_t> days;
  std::vector<int64_t> items;
  std::vector<int64_t> flags;
  std::array<std::set<int64_t>, 3> cells;
  for (int row = 0; row < kRows; ++row) {
    const auto day = static_cast<int64_t>(random() % 20);
    const auto item = static_cast<int64_t>(50'000 * std::pow(std::uniform_real_distribution()(random), 2));
    const int64_t flag = random() % 300 == 0 ? 1 : 0;
    cells[0].insert(item);
    cells[1].insert((20 * (item % 500)) + day);
    if (flag == 1) cells[2].insert(item % 500);
    if (row % kRowsForEachDrawn != 0) continue;
    days.push_back(day);
    items.push_back(item);
    flags.push_back(flag);
  }
  RowSample sample(days.size(), 1.0 / kRowsForEachDrawn);
  const RowSample::Key day = sample.Add(days);
  const RowSample::Key item = sample.Add(items);
  const RowSample::Key flag = sample.Add(flags);
  const auto sellers = sample.CodesOf(item) | std::views::transform([](int64_t code) { return code % 500; });
  const RowSample::Key seller = sample.AddCoarser(item, std::ranges::to<std::vector>(sellers));
  EXPECT_NEAR(sample.Cells({item, seller}) / cells[0].size(), 1, 0.25);
  EXPECT_NEAR(sample.GuessCells({item, seller}) / cells[0].size(), 1, 0.25);
  EXPECT_NEAR(sample.Cells({day, seller}) / cells[1].size(), 1, 0.05);
  EXPECT_NEAR(sample.Cells({flag, seller}) / (500 + cells[2].size()), 1, 0.25);
  EXPECT_TRUE(sample.Determines(item, seller));
  EXPECT_FALSE(sample.Determines(seller, item));
  EXPECT_FALSE(sample.Determines(item, flag));
  EXPECT_EQ(sample.ShareAgreeing(item, seller), 1);
  EXPECT_LT(sample.ShareAgreeing(seller, item), 0.5);
}

// The sample is a thousandth of a lot with a million skewed items, each of which is sold on each of four days.
TEST(RowSampleTest, ATinyShareNeedsToBeToldHowManyItemsThereAre) {
  constexpr double kItems = 1e6;
  std::mt19937_64 random(1);
  std::vector<int64_t> days;
  std::vector<int64_t> items;
  for (int row = 0; row < 100'000; ++row) {
    days.push_back(static_cast<int64_t>(random() % 4));
    items.push_back(static_cast<int64_t>(kItems * std::pow(std::uniform_real_distribution()(random), 3)));
  }
  RowSample sample(days.size(), 0.001);
  const RowSample::Key day = sample.Add(days);
  const RowSample::Key item = sample.Add(items);
  EXPECT_GT(sample.Cells({day, item}), 2 * 4 * kItems);
  sample.Limit(item, kItems);
  EXPECT_NEAR(sample.Cells({day, item}) / (4 * kItems), 1, 0.01);
  EXPECT_LE(sample.GuessCells({day, item}), 4 * kItems);
}

}  // namespace
}  // namespace varve::coordinator
