#include "coordinator/upkeep/choice.h"

#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <cmath>

namespace varve::coordinator {
namespace {

using Definition = catalog::pb::DerivedDefinition;
using Names = std::set<std::string>;

// A summary's spec is its keys, as letters. Each has 10 values, and a million cells are as many as the rows.
class ChoiceTest : public ::testing::Test {
 protected:
  ChoiceTest() {
    for (catalog::ColumnId id = 1; id <= 20; ++id) table.columns.emplace_back().set_id(id);
    situation.can_sort_by = [](const auto&) { return true; };
    situation.summaries = {
        [](const Definition& summary, const Definition& need) {
          return std::ranges::includes(summary.spec(), need.spec());
        },
        [this](const Definition& one, const Definition& other) {
          std::string keys;
          std::ranges::set_union(one.spec(), other.spec(), std::back_inserter(keys));
          return Summary(keys);
        },
        [](const Definition& summary) { return std::min(1.0, std::pow(10, summary.spec().size()) / 1e6); }};
  }

  Definition Summary(const std::string& keys) const {
    return catalog::DefineDerived(Definition::SUMMARY, table, {1, 2, 3}, keys);
  }
  void Group(size_t times, const std::string& keys) {
    samples.insert(samples.end(), times, {{.columns = {1}, .rows = 100'000'000}, Summary(keys)});
  }

  sql::ScanNeed::Filter& Filter(size_t times, catalog::ColumnId column, std::set<catalog::ColumnId> columns,
                                double share = 0.01) {
    sql::ScanNeed scan{std::move(columns), {{.values = 1, .share = share}}, 100'000'000};
    scan.filters[0].attribute.set_column_id(column);
    samples.insert(samples.end(), times, {scan});
    return samples.back().scan.filters[0];
  }

  Names Choose() {
    situation.samples = samples;
    situation.chosen = ChooseDerived(situation);
    Names names;
    for (const Definition& each : situation.chosen) {
      sql::pb::CopySpec spec;
      names.insert(each.kind() == Definition::SUMMARY || !spec.ParseFromString(each.spec())
                       ? each.spec()
                       : fmt::format("{} by {}{}", each.columns() | std::views::transform(&catalog::pb::Column::id),
                                     spec.order(0).column_id(), std::string(spec.order(0).look_ups_size(), '>')));
    }
    return names;
  }

  catalog::TableDefinition table;
  std::vector<Sample> samples;
  Situation situation{table, 100};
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
    filter.keys = {50'000, 100};
    if (sample % 2 == 0) filter.attribute.add_look_ups()->set_table("makers");
    filter.keys.resize(filter.attribute.look_ups_size());
  }
  EXPECT_EQ(Choose(), Names{"[2, 3] by 2>"});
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

TEST_F(ChoiceTest, NeedsShareASummaryWhileItStaysSmall) {
  for (const char* keys : {"ab", "ac", "bc", "wxyz", "abcdefg"}) Group(100, keys);
  Group(1, "klmn");
  EXPECT_EQ(Choose(), (Names{"abc", "wxyz"}));
}

TEST_F(ChoiceTest, WhatIsUnusedDeclaredOrMeasuredTooLargeIsDropped) {
  for (const char* keys : {"abcd", "efgh", "ijkl", "mnop"}) Group(100, keys);
  EXPECT_EQ(Choose().size(), 4);
  samples.resize(300);
  situation.fixed = {Summary("abcd")};
  situation.measured[catalog::IdOf(Summary("efgh"))] = {.rows = 1, .bytes = 10};
  EXPECT_EQ(Choose(), Names{"ijkl"});
}

}  // namespace
}  // namespace varve::coordinator
