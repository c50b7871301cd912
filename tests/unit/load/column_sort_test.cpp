#include <fmt/ranges.h>

#include "load/sort/column_sorter.h"
#include "support/damage.h"
#include "support/error_code.h"
#include "unit/load/load_fixture.h"

namespace varve::load {
namespace {

class ColumnSortTest : public LoadFixture {
 protected:
  // The sorter gets `t` in three shares, of which the second is empty.
  std::unique_ptr<ColumnSorter> SorterOfTable(const std::vector<size_t>& keys) {
    const auto rows = Query("FROM t");
    types_ = rows->types;
    EXPECT_TRUE(ColumnSorter::Suits(types_, keys, 1, 100));
    auto sorter = std::make_unique<ColumnSorter>(types_, keys, 3, scratch_.path(), cancel_);
    for (size_t share = 0; const auto chunk = rows->Fetch(); share = 2) sorter->Add(share, *chunk);
    for (const size_t share : {0, 1, 2}) sorter->EndShare(share);
    return sorter;
  }

  // The query's last column rises, so rows with equal keys must stay in its order.
  void ExpectSorted(const std::string& query, const std::vector<size_t>& keys, uint64_t memory_bytes) {
    Query("CREATE OR REPLACE TABLE t AS " + query);
    const auto sorter = SorterOfTable(keys);
    sorter->Sort(std::array<uint64_t, 2>{7, sorter->rows() - 7}, 3000, UINT64_MAX);
    Lines lines(sorter->rows());
    for (size_t column = 0; column < types_.size(); ++column) {
      auto line = lines.begin();
      sorter->Take(column, memory_bytes, [&](duckdb::Vector& values, size_t rows) {
        for (size_t row = 0; row < rows; ++row) *line++ += (column == 0 ? "" : "|") + values.GetValue(row).ToString();
      });
    }
    std::string order;
    for (const size_t key : keys) order += fmt::format("#{}, ", key + 1);
    EXPECT_TRUE(lines == Expected(fmt::format("FROM t ORDER BY {}#{}", order, types_.size()))) << query;
    EXPECT_TRUE(std::filesystem::is_empty(scratch_.path()));
  }

  const ScratchDir scratch_{dir_.path()};
  duckdb::vector<duckdb::LogicalType> types_;
};

TEST_F(ColumnSortTest, SortsByAnyKeysAndKeepsTiesInOrder) {
  for (const char* key :
       {"hash(i)", "(hash(i) >> 32)::UINTEGER", "(hash(i) % 200 - 100::HUGEINT)::TINYINT", "i", "-i", "7", "NULL::INT",
        "nullif(hash(i) % 3, 1)", "if(i < 5000, NULL, i % 9)", "(i % 100 < 97)", "md5((i % 50)::VARCHAR)::UUID",
        "(hash(i % 99)::HUGEINT - (1::HUGEINT << 63)) * 1000", "repeat('x', (hash(i) % 40)::INT) || hash(i) % 5",
        "nullif(repeat(chr(0), (hash(i) % 11)::INT), chr(0))", "['ä', 'z', '', NULL][i % 4 + 1]"}) {
    const std::string query = fmt::format("SELECT {}, (hash(-i) % 2)::TINYINT, i FROM range(10000) r(i)", key);
    ExpectSorted(query, {0}, UINT64_MAX);
    ExpectSorted(query, {1, 0}, 0);
  }
}

TEST_F(ColumnSortTest, IntegersComeBackWhateverBytesTheirRangeNeeds) {
  for (const char* least : {"0", "-200", "-9223372036854775808", "9223372032559808511"}) {
    std::string query = "SELECT hash(i) % 99";
    for (const uint64_t range : {255UL, 256UL, 65'535UL, 65'536UL, 4'294'967'295UL, 4'294'967'296UL})
      query += fmt::format(", if(i < 2500, NULL, '{}'::BIGINT + {} * (i % 3) // 2)", least, range);
    ExpectSorted(query + ", i FROM range(7000) r(i)", {0}, 0);
  }
}

TEST_F(ColumnSortTest, ValuesOfEveryScalarTypeReachTheirFiles) {
  std::vector<std::string> scalars;
  const auto all = Query("FROM test_all_types()");
  for (const auto [name, type] : std::views::zip(all->names, all->types)) {
    if (!type.IsNested() && name != "large_enum") scalars.push_back(fmt::format("\"{}\"", name));
  }
  Create(
      fmt::format("AS SELECT hash(i) % 500 k, row_number() OVER () n, repeat('ab', (i % 9)::INT) t, {} "
                  "FROM test_all_types(), range(1700) r(i)",
                  fmt::join(scalars, ", ")));
  target_.table.options.add_cluster_by(target_.table.columns[0].id());
  target_.table.options.set_file_rows(4500);
  target_.most_rows = 5100;
  Insert("FROM t ORDER BY n");
  ASSERT_EQ(files_.size(), 2);
  EXPECT_EQ(files_[0].file().row_count(), 4500);
  EXPECT_TRUE(ScanAll() == Expected("FROM t ORDER BY k, n"));
}

TEST_F(ColumnSortTest, GoesThroughScratchFilesInSeveralPasses) {
  ExpectSorted(
      "SELECT hash(i) % 99, nullif(hash(-i), hash(-7)), if(i % 5 = 0, NULL, repeat(md5((i // 3)::VARCHAR), 9)), "
      "i FROM range(60000) r(i)",
      {0}, 1 << 20);
}

TEST_F(ColumnSortTest, WideRowsMakeShortGroupsWhereverTheyLand) {
  Query("CREATE TABLE t AS SELECT i % 2, repeat('x', (i % 2 * 1000)::INT) FROM range(2000) r(i)");
  const auto sorter = SorterOfTable({0});
  sorter->Sort(std::array<uint64_t, 1>{2000}, 900, 100'000);
  EXPECT_EQ(sorter->groups().front().rows, 900);
  for (const SortedGroup& group : sorter->groups()) EXPECT_LE(group.text_bytes + (24 * group.rows), 100'000);
}

TEST_F(ColumnSortTest, ADamagedBlockIsRefused) {
  Query("CREATE TABLE t AS SELECT hash(i) FROM range(700000) r(i)");
  const auto sorter = SorterOfTable({0});
  testing::FlipBit(scratch_.path() / "blocks-0", 10'000);
  EXPECT_EQ(testing::CodeOf([&] { sorter->Sort(std::array<uint64_t, 1>{700000}, 1000, UINT64_MAX); }),
            sqlstate::kCorrupt);
}

}  // namespace
}  // namespace varve::load
