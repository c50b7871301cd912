#include "sql/copies/copy_index.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <ranges>

#include "columns/unit.h"
#include "sql/copies/key_classes.h"

namespace varve::sql {
namespace {

using catalog::Predicate;

constexpr uint32_t kGroupRows = 50;
constexpr uint32_t kGroupsInFile = 4;
constexpr uint32_t kFiles = 3;
constexpr uint32_t kValues = kGroupRows * kGroupsInFile * kFiles - 30;
constexpr uint64_t kStep = 16;

struct Copy {
  explicit Copy(std::vector<std::string> values) : keys(std::move(values)) {
    std::ranges::sort(keys);
    CopyMarker marker(facts, kStep);
    for (uint64_t end = 0; const auto run : std::views::chunk_by(keys, std::equal_to())) {
      end += run.size();
      marker.AddRun(end, marker.Wants(end) ? std::optional(run.front()) : std::nullopt);
    }
    facts.mutable_row_group_rows()->resize(kGroupsInFile * kFiles, kGroupRows);
    for (uint32_t id = 0; id < kFiles; ++id) {
      catalog::pb::DataFile& file = *part.add_files()->mutable_file();
      file.set_id(id);
      file.set_row_groups(kGroupsInFile);
      file.set_row_count(uint64_t{kGroupRows} * kGroupsInFile);
    }
  }

  // The numbers of the rows that workers would be asked for.
  std::vector<uint64_t> RowsRead(const Predicate& condition) const {
    std::vector<uint64_t> rows;
    for (const pb::CopyReading& reading : ReadingsOf(part, facts, FindCopyRows(facts, 1, condition))) {
      const catalog::pb::DataFile entry = EntryOf(reading);
      for (uint32_t number = 0; number < entry.row_groups(); ++number) {
        const columns::Unit unit = columns::UnitOf(entry, number);
        const uint64_t first = (unit.file.id() * kGroupsInFile + unit.row_group) * kGroupRows;
        for (const auto bounds : std::views::chunk(unit.copy->pieces(0).bounds(), 2)) {
          rows.append_range(std::views::iota(first + bounds[0], first + bounds[1]));
        }
      }
    }
    return rows;
  }

  std::vector<std::string> keys;
  pb::CopyFacts facts;
  catalog::pb::DerivedPart part;
};

Predicate Between(const std::string& low, const std::string& high) {
  return {
      .kind = Predicate::Kind::kRange, .column = 1, .lower = Predicate::Bound{low}, .upper = Predicate::Bound{high}};
}

TEST(CopyIndexTest, ReadsEachMatchingRowOnceAndFewOthers) {
  for (uint32_t seed = 0; seed < 600; ++seed) {
    std::mt19937 random(seed);
    // Marks are cut within the longer keys' digits.
    const std::string prefix(seed % 2 == 0 ? 0 : 61 + seed % 3, 'x');
    const auto draw = [&] { return fmt::format("{}{:03}", prefix, random() % 3 == 0 ? 40 : random() % 200); };
    std::vector<std::string> keys(kValues);
    std::ranges::generate(keys, draw);
    const Copy copy(keys);
    const std::string low = draw();
    const std::string high = draw();
    const std::string one = draw();
    const Predicate both{.kind = Predicate::Kind::kAnd, .children = {Between(low, "z"), {}, Between("", high)}};
    const auto read = copy.RowsRead({.kind = Predicate::Kind::kOr, .children = {both, Between(one, one)}});
    std::vector<uint64_t> matching;
    for (const auto [row, key] : std::views::enumerate(copy.keys)) {
      if ((low <= key && key <= high) || key == one) matching.push_back(row);
    }
    ASSERT_EQ(std::ranges::adjacent_find(read, std::greater_equal()), read.end()) << seed;
    ASSERT_TRUE(std::ranges::includes(read, matching)) << seed;
    ASSERT_TRUE(!prefix.empty() || read.size() <= matching.size() + 4 * kStep) << seed;
  }
}

TEST(CopyIndexTest, NullsAreLast) {
  const Copy copy(std::vector<std::string>(kValues, "a"));
  const auto read = copy.RowsRead({.kind = Predicate::Kind::kIsNull, .column = 1});
  EXPECT_TRUE(std::ranges::equal(read, std::views::iota(kValues, kValues + 30)));
}

TEST(KeyClassesTest, KnowsWhenARangeHasKeysWithoutAClass) {
  pb::KeyClasses stored;
  for (const auto [number, step] : std::views::enumerate(std::vector<int64_t>{-1, 1, 1, 5, 1, 1, 1, 1})) {
    stored.add_key_steps(step);
    stored.add_classes(static_cast<int32_t>(7 - number));
  }
  const auto touched = [&](int64_t low, int64_t high) {
    return KeyClasses(stored).TouchedBy(std::array{std::pair(low, high)});
  };
  EXPECT_EQ(touched(-1, 1)->classes, (std::vector{5, 6, 7}));
  EXPECT_FALSE(touched(-1, 1)->has_classless);
  EXPECT_TRUE(touched(1, 6)->has_classless);
  EXPECT_TRUE(touched(3, 3)->classes.empty());
  EXPECT_TRUE(touched(INT64_MIN, -1)->has_classless);
  EXPECT_FALSE(touched(INT64_MIN, INT64_MAX));
}

}  // namespace
}  // namespace varve::sql
