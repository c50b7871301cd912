#include "sql/summary/class_map.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

namespace varve::sql {
namespace {

using Codes = std::vector<int64_t>;
using Classes = std::map<int64_t, int64_t>;

ClassMap MapOf(const Classes& classes) {
  ClassMap map;
  for (const auto& [member, found] : classes)
    map.entries.push_back({.member = {member}, .found = {static_cast<uint64_t>(found)}});
  return map;
}

std::optional<Codes> WholeClasses(const ClassChange& change, const Members& members, bool only_former = false) {
  return change.WholeClassesOf(members, only_former).transform(CodesOf);
}

TEST(ClassMapTest, ValuesThatShareACodeAreToldApart) {
  const ClassMap::Member one{7, {0, 1}};
  const ClassMap::Member other{7, {0, 2}};
  const ClassMap both{{{one, {0, 10}}, {other, {0, 20}}}};
  EXPECT_TRUE(both.IsUnique());
  EXPECT_EQ(both.Find(other)->found, Digest({0, 20}));
  EXPECT_EQ(both.Find({7, {0, 3}}), nullptr);
  EXPECT_EQ(ClassChange(both, both).WholeClassesOf(Members{one}), Members{one});

  const ClassMap before{{{one, {0, 10}}}};
  const ClassMap after{{{other, {0, 10}}}};
  EXPECT_EQ(ClassChange(before, after).moved(), Codes{7});
}

TEST(ClassMapTest, AMemberWithTwoRowsIsNotUnique) {
  ClassMap map = MapOf({{1, 10}, {2, 10}});
  EXPECT_TRUE(map.IsUnique());
  map.entries.push_back(map.entries.back());
  EXPECT_FALSE(map.IsUnique());
}

TEST(ClassMapTest, RenamingClassesMovesNoMember) {
  const ClassMap before = MapOf({{1, 10}, {2, 10}, {3, 20}});
  const ClassMap after = MapOf({{1, 20}, {2, 20}, {3, 30}});
  EXPECT_EQ(ClassChange(before, after).moved(), Codes());
}

TEST(ClassMapTest, AMoveTouchesTheClassesOnBothSides) {
  const ClassMap before = MapOf({{1, 10}, {2, 10}, {3, 10}, {4, 20}, {5, 20}, {6, 30}});
  const ClassMap after = MapOf({{1, 10}, {2, 10}, {3, 20}, {4, 20}, {5, 20}, {6, 30}});
  const ClassChange change(before, after);
  EXPECT_EQ(change.moved(), Codes({3}));
  EXPECT_EQ(WholeClasses(change, {}), Codes({1, 2, 3, 4, 5}));
  EXPECT_EQ(WholeClasses(change, {}, /*only_former=*/true), Codes({1, 2, 3}));
}

TEST(ClassMapTest, TheClassOfUnlistedValuesCannotBeListed) {
  const ClassMap before = MapOf({{1, 10}});
  const ClassMap after = MapOf({{1, 10}, {2, 10}});
  EXPECT_EQ(ClassChange(before, after).WholeClassesOf({}), std::nullopt);
  EXPECT_EQ(ClassChange(before, before).WholeClassesOf(Members{{7}}), std::nullopt);
}

// These two properties are what keeps a step's untouched cells true.
TEST(ClassMapTest, UnmovedMembersStayTogetherAndTouchedClassesAreWhole) {
  std::mt19937 random(1);
  for (int round = 0; round < 2000; ++round) {
    Classes old_classes;
    Classes new_classes;
    for (int64_t member = 0; member < 8; ++member) {
      old_classes[member] = static_cast<int64_t>(random() % 5);
      new_classes[member] = random() % 4 == 0 ? static_cast<int64_t>(random() % 7) : (old_classes[member] + round) % 5;
    }
    const ClassMap before = MapOf(old_classes);
    const ClassMap after = MapOf(new_classes);
    const ClassChange change(before, after);
    const auto changed = static_cast<int64_t>(random() % 8);
    const std::set<int64_t> moved(std::from_range, change.moved());
    const std::set<int64_t> touched(std::from_range, WholeClasses(change, {{changed}}).value_or(Codes()));
    ASSERT_TRUE(touched.contains(changed) && std::ranges::includes(touched, moved));
    for (int64_t a = 0; a < 8; ++a) {
      for (int64_t b = 0; b < a; ++b) {
        const bool were_together = old_classes[a] == old_classes[b];
        const bool are_together = new_classes[a] == new_classes[b];
        ASSERT_TRUE(moved.contains(a) || moved.contains(b) || were_together == are_together);
        ASSERT_TRUE(!(were_together || are_together) || touched.contains(a) == touched.contains(b));
      }
    }
  }
}

}  // namespace
}  // namespace varve::sql
