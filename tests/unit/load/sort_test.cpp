#include <duckdb/common/types/value.hpp>

#include "load/sort/sorter.h"
#include "load/values/plain_text.h"
#include "support/damage.h"
#include "support/error_code.h"
#include "unit/load/load_fixture.h"

namespace varve::load {
namespace {

class LoadSortTest : public LoadFixture {
 protected:
  // The query's last column is unique and is not a key, so that equal keys can be told apart.
  void ExpectSorted(const std::string& query, const std::vector<size_t>& keys, SortLimits limits) {
    Query("CREATE OR REPLACE TABLE t AS " + query);
    const auto rows = Query("FROM t");
    const ScratchDir scratch(dir_.path());
    ThreadPool pool(limits.threads);
    Sorter sorter(rows->types, keys, limits, pool, scratch.path(), cancel_);
    while (const auto chunk = rows->Fetch()) sorter.Add(*chunk);
    Lines lines;
    Lines key_lines;
    sorter.Drain([&](const SizedChunk& chunk) {
      AppendLines(*chunk.rows, lines);
      duckdb::DataChunk key_columns;
      for (const size_t key : keys) key_columns.data.emplace_back(chunk.rows->data[key]);
      key_columns.SetCardinality(*chunk.rows);
      AppendLines(key_columns, key_lines);
    });
    std::string list;
    for (const size_t key : keys) list += fmt::format("{}#{}", list.empty() ? "" : ", ", key + 1);
    EXPECT_TRUE(key_lines == Expected(fmt::format("SELECT {} FROM t ORDER BY ALL", list))) << query;
    Lines expected = Expected("FROM t");
    std::ranges::sort(expected);
    std::ranges::sort(lines);
    EXPECT_TRUE(lines == expected) << query;
    EXPECT_TRUE(std::filesystem::is_empty(scratch.path()));
  }

  // What CastPlainTexts makes of a text, or "no".
  static std::string Plain(const std::string& text, const std::string& type) {
    duckdb::Vector from{duckdb::Value(text)};
    from.Flatten(1);
    duckdb::Vector to(embedded::ParseType(type));
    return CastPlainTexts(from, to, 1) ? to.GetValue(0).ToString() : "no";
  }
};

TEST_F(LoadSortTest, SortsAnyKeysInOneRunOrManyOrInSeveralPasses) {
  for (const char* key : {"hash(i)", "i", "-i", "7", "NULL::INT", "nullif(hash(i) % 3, 1)", "(i % 100 < 97)",
                          "repeat('x', (hash(i) % 40)::INT) || hash(i) % 5", "[hash(i) % 3, nullif(i % 4, 0)]"}) {
    const std::string query = fmt::format("SELECT {}, (hash(-i) % 2)::TINYINT, i FROM range(20000) r(i)", key);
    ExpectSorted(query, {0}, {.threads = 2, .run_bytes = 16 << 20});
    ExpectSorted(query, {0, 1}, {.threads = 3, .run_bytes = 400 << 10});
    ExpectSorted(query, {0}, {.threads = 3, .run_bytes = 100 << 10, .most_runs = 3});
  }
}

TEST_F(LoadSortTest, ValuesOfEveryTypeSurviveTheScratchFiles) {
  const std::string query = R"(
      SELECT hash(i) % 500, types.*, CASE WHEN i > 1500 AND i % 7 = 0 THEN NULL ELSE '-0'::DOUBLE END,
             repeat('ab', (i % 9)::INT), i
      FROM (SELECT * EXCLUDE ("union", large_enum, medium_enum, bignum) FROM test_all_types()) types, range(1700) r(i))";
  ExpectSorted(query, {0}, {.threads = 2, .run_bytes = 1 << 20, .most_runs = 2});
}

TEST_F(LoadSortTest, ADamagedRunIsRefused) {
  const auto rows = Query("SELECT hash(i), hash(-i) FROM range(20000) r(i)");
  ThreadPool pool(1);
  Sorter sorter(rows->types, {0}, {.run_bytes = 400 << 10}, pool, dir_.path(), cancel_);
  while (const auto chunk = rows->Fetch()) sorter.Add(*chunk);
  testing::FlipBit(dir_.path() / "run-1", 10'000);
  EXPECT_EQ(testing::CodeOf([&] { sorter.Drain([](const SizedChunk&) {}); }), sqlstate::kCorrupt);
}

TEST_F(LoadSortTest, TheShortCutForPlainTextsAgreesWithDuckDbOrDeclines) {
  const std::vector<std::pair<std::string, std::vector<std::string>>> plain = {
      {"SMALLINT", {"0", "-0", "007", "32767", "-32767"}},
      {"BIGINT", {"999999999999999999", "-999999999999999999"}},
      {"DECIMAL(4,2)", {"99.99", "-99.99", "0.5", "-0.05", "7"}},
      {"DECIMAL(18,3)", {"999999999999999.999"}},
      {"DATE", {"2024-02-29", "0001-01-01", "9999-12-31"}},
      {"TIMESTAMP", {"2026-01-31 23:59:59", "1969-12-31T00:00:01.5", "2026-01-31 01:02:03.000004"}}};
  for (const auto& [type, texts] : plain) {
    for (const std::string& text : texts) {
      EXPECT_EQ(Lines{Plain(text, type)}, Expected(fmt::format("SELECT '{}'::{}", text, type)));
    }
  }
  const std::vector<std::pair<std::string, std::vector<std::string>>> others = {
      {"SMALLINT", {"", "-", "32768", "1.", "1.5", " 1", "1 ", "1e2", "18446744073709551617", "--1"}},
      {"DECIMAL(4,2)", {"100", "1.234", ".5", "1,5", "1.2.3", "1.-2"}},
      {"DATE", {"2023-02-29", "0000-01-01", "2026-13-01", "2026-1-011", "20x6-01-01", "2026/01/01", "2026-01-0x"}},
      {"TIMESTAMP",
       {"2026-01-31 24:00:00", "2026-01-31 01:02:60", "2026-01-31 01:02:034", "2026-01-31 01:02:03+02",
        "2026-01-31 01:02:03.1234567", "2026-01-31 01:02:03.", "2026-01-31 01:02:03.5Z"}}};
  for (const auto& [type, texts] : others) {
    for (const std::string& text : texts) EXPECT_EQ(Plain(text, type), "no") << text;
  }
}

}  // namespace
}  // namespace varve::load
