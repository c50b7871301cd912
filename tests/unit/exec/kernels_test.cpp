// The fused kernels beside the general path. VARVE_FUSED_SEED and VARVE_FUSED_QUERIES choose other and longer runs.

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <cstdlib>
#include <expected>
#include <set>

#include "sql/kernels/choice.h"
#include "sql/short_cuts.h"
#include "support/local_warehouse.h"
#include "unit/exec/function_calls.h"
#include "unit/exec/kernel_queries.h"

namespace varve::testing {
namespace {

constexpr double kTolerance = 1e-9;  // Floating-point sums depend on their order.

// Its finite floating-point numbers, and the text of the rest.
using Row = std::pair<std::string, std::vector<double>>;
// Sorted rows, or an error's code and message.
using Outcome = std::expected<std::vector<Row>, std::string>;

Row RowOf(const duckdb::DataChunk& chunk, size_t row) {
  Row result;
  for (size_t column = 0; column < chunk.ColumnCount(); ++column) {
    const duckdb::Value value = chunk.GetValue(column, row);
    const double real = !value.IsNull() && value.type().IsFloating() ? value.GetValue<double>() : INFINITY;
    if (std::isfinite(real)) result.second.push_back(real);
    result.first += (std::isfinite(real) ? "" : std::isnan(real) ? "NaN" : value.ToString()) + "|";
  }
  return result;
}

bool IsAlike(const Row& a, const Row& b) {
  return a.first == b.first && std::ranges::equal(a.second, b.second, [](double x, double y) {
           return std::abs(x - y) <= kTolerance * std::max(1.0, std::abs(x));
         });
}

uint64_t FromEnvironment(const char* name, uint64_t otherwise) {
  const char* value = std::getenv(name);
  return value != nullptr ? std::stoull(value) : otherwise;
}

// It must be set before any test plans a statement.
[[maybe_unused]] const int kShortCutsTested = setenv("VARVE_TEST_SHORT_CUTS", "on", 1);

class FusedTest : public ::testing::Test {
 protected:
  FusedTest() {
    warehouse_.Plain(kFusedTables);
    warehouse_.Load("f", 5000);
    for (const char* table : {"items", "shuffled", "twins", "sparse", "gaps", "nobody"}) warehouse_.Load(table, 130);
    warehouse_.Load("crowd", 7000);
  }
  ~FusedTest() override { hwy::SetSupportedTargetsForTest(0); }

  sql::StatementContext NewContext(bool fused) {
    const Schedule schedule{.workers = 1 + schedule_seed_ % 2,
                            .threads_per_worker = 1 + schedule_seed_ / 4 % 2,
                            .seed = schedule_seed_,
                            .units_return = units_return_};
    sql::StatementContext context = warehouse_.NewContext(std::make_shared<LocalExchange>(*executor_, schedule));
    context.settings = {{sql::kernels::kSetting, fused ? "on" : "off"}, {sql::kTimeZoneSetting, time_zone_}};
    context.operator_bytes = [this] { return operator_bytes_; };
    context.settings[sql::kShortCutsSetting] = short_cuts_;
    if (reuses_) context.settings["result_reuse"] = "on";
    return context;
  }

  Outcome Run(const std::string& text, bool fused) {
    try {
      const auto cursor = engine_->Execute(ParseQuery(text), {}, NewContext(fused));
      std::vector<Row> rows;
      while (const duckdb::DataChunk* chunk = cursor->NextChunk()) {
        for (size_t row = 0; row < chunk->size(); ++row) rows.push_back(RowOf(*chunk, row));
      }
      std::ranges::sort(rows);
      return rows;
    } catch (...) {
      const Error error = embedded::CurrentDuckDbError();
      return std::unexpected(error.code() + " " + error.what());
    }
  }

  std::vector<Row> Plain(const std::string& text) {
    std::vector<Row> rows;
    const auto result = warehouse_.Plain(text);
    for (const duckdb::DataChunk& chunk : result->Collection().Chunks()) {
      for (size_t row = 0; row < chunk.size(); ++row) rows.push_back(RowOf(chunk, row));
    }
    std::ranges::sort(rows);
    return rows;
  }

  std::string Explain(const std::string& text, bool fused = true) {
    const auto explain = std::get<sql::Explain>(sql::Parse("EXPLAIN " + text).at(0).body);
    return fmt::to_string(fmt::join(engine_->Explain(explain, {}, NewContext(fused)), "\n"));
  }

  static ::testing::AssertionResult Agree(const Outcome& fused, const std::vector<Row>& general) {
    if (!fused) return ::testing::AssertionFailure() << fused.error();
    const auto [got, wanted] = std::ranges::mismatch(*fused, general, IsAlike);
    if (got == fused->end() && wanted == general.end()) return ::testing::AssertionSuccess();
    return ::testing::AssertionFailure() << (got == fused->end() ? "no row" : fmt::to_string(*got)) << "\ninstead of\n"
                                         << (wanted == general.end() ? "no row" : fmt::to_string(*wanted));
  }

  const int64_t supported_ = hwy::SupportedTargets();
  const std::array<int64_t, 3> targets_ = {supported_, supported_ & ~(HWY_AVX2 - 1), supported_ & ~(2 * HWY_AVX2 - 1)};
  LocalWarehouse warehouse_;
  std::unique_ptr<sql::Engine> engine_ = warehouse_.NewEngine();
  std::unique_ptr<exec::Executor> executor_ = warehouse_.NewExecutor();
  uint64_t schedule_seed_ = 0;
  bool reuses_ = false;
  std::string short_cuts_ = "all";
  bool units_return_ = false;
  uint64_t operator_bytes_ = 0;
  std::string time_zone_ = "UTC";
};

TEST_F(FusedTest, ARefusedBatchLeavesNoTrace) {
  warehouse_.Plain("CREATE TABLE priced AS SELECT range AS id, range * 7919 % 10007 AS price FROM range(4000)");
  warehouse_.Load("priced", 500);
  units_return_ = true;
  for (const char* text : {"SELECT id FROM priced ORDER BY price + 1 DESC LIMIT 10",
                           "SELECT id FROM priced ORDER BY price * 2, id LIMIT 300",
                           "SELECT id % 700, sum(price) FROM priced GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5",
                           "SELECT id % 9, count(DISTINCT price), arg_max(id, price) FROM priced GROUP BY 1"}) {
    for (schedule_seed_ = 0; schedule_seed_ < 8; ++schedule_seed_) {
      EXPECT_TRUE(Agree(Run(text, true), Plain(text))) << text << " with seed " << schedule_seed_;
    }
  }
}

TEST_F(FusedTest, ListsOfLeadersProveTheWinnersOrAreIgnored) {
  // Each quarter of the rows has other hot keys beside the common ones, and the last key has only refunds at its end.
  warehouse_.Plain(R"(
    CREATE TABLE names AS SELECT range AS k, 'name ' || range AS name, range // 2 AS pair FROM range(9000) WHERE k % 7 > 0;
    CREATE TABLE lines AS SELECT i, (9000 * pow(pick(i, 1, 100000) / 100000, 4))::INT AS k, (k + i // 10000 * 3) AS moving,
      pick(i, 2, 9000) AS even, (1 + pick(i, 3, 500) * 0.01)::DECIMAL(9, 2) AS amount,
      CASE WHEN k = 1 AND i >= 30000 THEN -90 ELSE 1 + i % 3 END AS signed, CASE WHEN k % 2000 <> 77 THEN 1 END AS rare_null,
      CASE WHEN k < 40 THEN 1 END AS mostly_null, (i % 5)::HUGEINT << 70 AS huge FROM range(40000) t(i))");
  warehouse_.Load("names", 9000);
  warehouse_.Load("lines", 2500);
  engine_ = warehouse_.NewEngine();
  short_cuts_ = "+leading_groups";
  units_return_ = true;
  std::set<size_t> scans;
  for (const char* keys : {"k", "moving", "even", "name", "pair, i % 2", "nullif(k, 2)"}) {
    for (const char* rank :
         {"sum(amount) DESC", "count(*) DESC", "sum(signed)::BIGINT DESC", "sum(huge) DESC",
          "sum(signed * 0.25::DOUBLE) DESC", "sum(if(i = 9, 'nan', rare_null::DOUBLE)) DESC NULLS LAST",
          "sum(rare_null) DESC NULLS FIRST", "sum(mostly_null) DESC NULLS FIRST", "sum(-mostly_null) DESC NULLS LAST",
          "coalesce(sum(-mostly_null), 0) DESC NULLS FIRST"}) {
      for (const char* other : {"avg(signed)", "count(DISTINCT even)"}) {
        const std::string text = fmt::format(
            "SELECT {0}, {1}, 100 // sum(signed) FROM lines {3} JOIN names USING (k) GROUP BY {0} ORDER BY {2}, {0} "
            "LIMIT 6 OFFSET 2",
            keys, other, rank, ++schedule_seed_ % 3 == 0 ? "" : "LEFT");
        ASSERT_TRUE(Agree(Run(text, true), Plain(text))) << text << " with seed " << schedule_seed_;
        const auto explain = std::get<sql::Explain>(sql::Parse("EXPLAIN ANALYZE " + text).at(0).body);
        const std::vector<std::string> lines = engine_->Explain(explain, {}, NewContext(true));
        scans.insert(std::ranges::count_if(lines, [](const std::string& line) { return line.contains("of lines"); }));
      }
    }
  }
  EXPECT_EQ(scans, (std::set<size_t>{1, 2}));
}

TEST_F(FusedTest, RunsOfRowsAreFoldedBeforeTheirShuffle) {
  warehouse_.Plain(R"(
    CREATE TABLE baskets AS SELECT i, i // 4 AS basket, maybe(basket, 1, pick(basket, 2, 900000)) AS buyer,
      md5((buyer % 9000)::TEXT)::UUID AS card, 'receipt number ' || basket AS receipt, maybe(i, 3, i % 50 - 9) AS units,
      (i % 7 * 1500)::SMALLINT AS narrow, (i % 90 * 0.1)::DECIMAL(2, 1) AS tight, (i % 3) << 61 AS vast
    FROM range(60000) t(i))");
  warehouse_.Load("baskets", 5000);
  engine_ = warehouse_.NewEngine({.gathered_rows = 0, .whole_scan_rows = 0});
  for (const char* key : {"buyer", "buyer, card"}) {
    for (const char* calls : {"count(DISTINCT basket), sum(units)", "count(*), max(receipt), sum(units * 2), min(card)",
                              "sum(narrow)", "sum(tight), sum(buyer)", "sum(vast)", "sum(DISTINCT units), sum(units)",
                              "count(DISTINCT card), count(units), sum(units)", "max(basket, 3), min(receipt, 2)"}) {
      const std::string text = fmt::format("SELECT {0}, {1} FROM baskets GROUP BY {0}", key, calls);
      ++schedule_seed_;
      EXPECT_TRUE(Agree(Run(text, schedule_seed_ % 3 != 0), Plain(text))) << text;
    }
  }
  for (const char* rows : {"baskets", "baskets WHERE i % 2 = 7"}) {
    const std::string text = fmt::format(
        "SELECT buyer, card, count(*), sum(units), sum(DISTINCT basket) FROM {} GROUP BY ROLLUP (1, 2)", rows);
    EXPECT_TRUE(Agree(Run(text, true), Plain(text))) << text;
  }
  const auto explain = std::get<sql::Explain>(
      sql::Parse("EXPLAIN ANALYZE SELECT buyer, count(*), sum(DISTINCT basket) FROM baskets GROUP BY 1").at(0).body);
  const std::string plan = fmt::to_string(fmt::join(engine_->Explain(explain, {}, NewContext(true)), "\n"));
  EXPECT_TRUE(plan.contains("  Rows: 15000") && plan.contains("sum_of_counts")) << plan;
}

TEST_F(FusedTest, LengthsAndCapturedGroupsAgreeWithDuckDb) {
  warehouse_.Plain(R"(
    CREATE TABLE links AS SELECT i, maybe(i, 1, ['http://', 'https://', 'ftp://', ''][1 + pick(i, 2, 4)]
      || ['www.', 'www', ''][1 + pick(i, 3, 3)] || ['', 'a.org', 'shop-' || i, CASE WHEN i > 4000 THEN 'bücher.de' END][1 + pick(i, 4, 4)]
      || ['', '/', '/a/b?q=' || i, '/x' || chr(10) || 'y', '@' || i][1 + pick(i, 5, 5)]) AS url FROM range(9000) t(i))");
  warehouse_.Load("links", 3000);
  std::vector<std::string> values = {"length(url)", "strlen(url)", "char_length(url)::SMALLINT + 1"};
  for (const char* pattern :
       {R"(^https?://(?:www\.)?([^/]+)/.*$)", "^([a-z]*)://.+$", "^[^@]+@([0-9]+)$", "^(.*)[^x]*$",
        "^h?t?t?p?([^a-z/]*)", "^(?:http)s?:/+([^/?]+)", "^(?:http://)?([^/]+)(?:/a)?$"}) {
    values.push_back(fmt::format(R"(regexp_replace(url, '{}', '\1'))", pattern));
    values.push_back(fmt::format("regexp_extract(url, '{}', 1)", pattern));
  }
  for (const std::string& value : values) {
    const std::string text = fmt::format("SELECT {}, sum(i) FROM links WHERE i % 11 < i // 800 GROUP BY 1", value);
    EXPECT_TRUE(Agree(Run(text, true), Plain(text))) << text;
  }
}

TEST_F(FusedTest, RandomQueriesAgreeWithTheGeneralPathOnEveryInstructionSet) {
  const uint64_t first = FromEnvironment("VARVE_FUSED_SEED", 0);
  const uint64_t count = FromEnvironment("VARVE_FUSED_QUERIES", 300);
  std::unique_ptr<sql::Engine> merging_on_workers = warehouse_.NewEngine({.gathered_bytes = 0});
  std::unique_ptr<sql::Engine> filtering_late = warehouse_.NewEngine({.repeated_bytes = 1, .gathered_bytes = 0});
  uint64_t answered = 0;
  for (uint64_t seed = first; seed < first + count; ++seed) {
    const std::string text = FusedQueries(seed).Next();
    SCOPED_TRACE(fmt::format("seed {}: {}", seed, text));
    hwy::SetSupportedTargetsForTest(targets_[seed % targets_.size()]);
    schedule_seed_ = seed;
    reuses_ = seed % 4 < 2;
    time_zone_ = seed % 5 < 2 ? "UTC" : seed % 5 < 4 ? "Europe/Berlin" : "Asia/Kathmandu";
    const Outcome general = Run(text, false);
    std::unique_ptr<sql::Engine>& other = seed % 4 == 2 ? merging_on_workers : filtering_late;
    if (seed % 4 >= 2) std::swap(engine_, other);
    short_cuts_ = seed % 4 == 3 ? "+late_filters" : "all";
    const Outcome fused = Run(text, true);
    short_cuts_ = "all";
    if (seed % 4 >= 2) std::swap(engine_, other);
    // Which rows reach a failing expression depends on the order of the steps.
    if (!general || (!fused && fused.error().starts_with("22") && text.contains("WHERE true AND"))) {
      EXPECT_TRUE(fused || !fused.error().starts_with("XX") || !general) << fused.error();
      continue;
    }
    ++answered;
    EXPECT_TRUE(Agree(fused, *general));
  }
  EXPECT_GT(answered, count * 2 / 3);
}

// Row by row, and to the last bit.
TEST_F(FusedTest, FunctionsAgreeOnEveryInstructionSet) {
  warehouse_.Plain(kOperandTable);
  warehouse_.Load("o", 3000);
  for (const std::string& value : FunctionCalls()) {
    SCOPED_TRACE(value);
    time_zone_ = ++schedule_seed_ % 3 == 0 && value.contains("zoned") ? "Europe/Berlin" : "UTC";
    const std::string text = fmt::format(
        "SELECT id // 500, sum(hash(id, ({0})::TEXT) >> 16), count({0}) FROM o WHERE id % 9 < 9 - id // 1000 GROUP BY "
        "1",
        value);
    const Outcome general = Run(text, false);
    for (const int64_t targets : targets_) {
      hwy::SetSupportedTargetsForTest(targets);
      const Outcome fused = Run(text, true);
      ASSERT_TRUE(general || general.error().starts_with("22")) << general.error();
      EXPECT_TRUE(general ? Agree(fused, *general) : ::testing::AssertionResult(!fused));
    }
  }
}

TEST_F(FusedTest, TimesChangeTheirZoneAsOnTheGeneralPath) {
  // The clocks changed by half an hour, by 44.5 minutes and by a day in some of these weeks.
  warehouse_.Plain(R"(
    CREATE TABLE clocks AS SELECT i, maybe(i, 1, CASE WHEN i = 12300 THEN 'infinity' ELSE
      ['2025-03-27', '2025-10-24', '1972-01-03', '2011-12-25', '1883-11-14', '2025-10-01'][1 + i // 2048 % 6]::TIMESTAMP
      + to_minutes(pick(i, 2, 1000) * 15) + to_microseconds([0, -1, 29000000, 31000000][1 + i % 4]) END) AS plain,
      plain::TIMESTAMPTZ AS zoned FROM range(12400) t(i))");
  warehouse_.Load("clocks", 2048);
  for (const char* zone : {"UTC", "America/New_York", "Australia/Lord_Howe", "Africa/Monrovia", "Pacific/Apia"}) {
    for (const char* time :
         {"plain::TIMESTAMPTZ", "zoned::TIMESTAMP", "plain AT TIME ZONE '{}'", "zoned AT TIME ZONE '{}'",
          "plain::TIMESTAMPTZ AT TIME ZONE 'UTC'", "plain AT TIME ZONE '{}' AT TIME ZONE 'Europe/Berlin'"}) {
      for (const char* use : {"epoch_us({})", "date_trunc('hour', {})", "({})::DATE"}) {
        time_zone_ = std::string_view(time).contains("{}") && ++schedule_seed_ % 2 == 0 ? "UTC" : zone;
        const std::string value = fmt::format(fmt::runtime(use), fmt::format(fmt::runtime(time), zone));
        const std::string text = fmt::format("SELECT sum(hash(i, {0}) >> 16), count({0}) FROM clocks", value);
        EXPECT_TRUE(Agree(Run(text, true), Run(text, false).value())) << text << " in " << time_zone_;
      }
    }
  }
}

TEST_F(FusedTest, ADecimalIsComparedWithAFinerConstant) {
  warehouse_.Plain(
      "CREATE TABLE cents AS SELECT i, maybe(i, 1, (i % 21 - 10) * 0.01)::DECIMAL(12, 2) AS price FROM range(900) "
      "t(i)");
  warehouse_.Load("cents", 500);
  for (const char* comparison : {"<", "<=", "=", ">=", ">", "BETWEEN -0.0751 AND"}) {
    for (const char* constant : {"0.0500", "0.0499", "0.0501", "-0.0001", "-0.0500", "-0.0499", "-0.0501"}) {
      for (const char* column : {"price", "price::DECIMAL(18, 1)"}) {
        const std::string text = fmt::format("SELECT sum(i) FROM cents WHERE {} {} {}", column, comparison, constant);
        EXPECT_TRUE(Agree(Run(text, true), Plain(text))) << text;
      }
    }
  }
}

TEST_F(FusedTest, OverflowIsAnErrorOnlyForSelectedRows) {
  for (const char* value :
       {"extreme + 1", "extreme - 1", "large * wide", "(tiny * 50::TINYINT)", "huge + huge", "wide::SMALLINT",
        "price::DECIMAL(6, 3)", "stepped::UINTEGER", "big_price * large * large"}) {
    const Outcome outcome = Run(fmt::format("SELECT run, sum({}) FROM f GROUP BY run", value), true);
    ASSERT_FALSE(outcome) << value;
    EXPECT_EQ(outcome.error().substr(0, 5), sqlstate::kOutOfRange) << value;
  }
  for (const char* text : {
           "SELECT sum(extreme + 1) FROM f WHERE extreme BETWEEN -1 AND 1",
           "SELECT sum(CASE WHEN wide < 999 THEN wide::SMALLINT END) FROM f",
           "SELECT channel::INTEGER, count(*) FROM f WHERE length(channel) = 1 GROUP BY 1",
           "SELECT run, sum(extreme), avg(extreme), sum(large * 9000), sum(huge), sum(big_price) FROM f GROUP BY 1",
       }) {
    EXPECT_TRUE(Agree(Run(text, true), Run(text, false).value())) << text;
  }
}

TEST_F(FusedTest, JoinsAreTurnedAndFilteredLateWithTheSameRows) {
  engine_ = warehouse_.NewEngine({.repeated_bytes = 1, .gathered_bytes = 0});
  short_cuts_ = "+late_filters";
  for (const char* text : {
           // The optimiser builds the few rows of the crowd, though they have the key.
           "SELECT items.name, count(*), sum(tiny) FROM f JOIN crowd ON crowd.id = wide "
           "JOIN items ON items.id = crowd.id % 130 WHERE crowd.id % 3 = 1 AND crowd.name < 'x' GROUP BY 1",
           "SELECT twins.name, crowd.name, count(*) FROM f JOIN crowd ON crowd.id = wide "
           "JOIN twins ON twins.id = crowd.id WHERE crowd.id < 100 GROUP BY 1, 2",
           "SELECT count(*), max(b.name) FROM f JOIN (SELECT a.id AS a_id, b.id AS b_id, b.name FROM crowd a "
           "JOIN items b ON a.id = b.id WHERE a.id % 2 = 0) b ON a_id = tiny AND b_id = run",
       }) {
    EXPECT_TRUE(Agree(Run(text, true), Run(text, false).value())) << text;
  }
}

TEST_F(FusedTest, ASideIsLookedUpOnlyIfItFitsTheWorkers) {
  engine_ = warehouse_.NewEngine({.repeated_bytes = 1});
  const std::string text = "SELECT max(name), count(*) FROM f JOIN crowd ON crowd.id = wide";
  EXPECT_FALSE(Explain(text).contains("files of crowd\n  Path"));
  operator_bytes_ = 100'000;
  engine_ = warehouse_.NewEngine({.repeated_bytes = 1});  // Or it would use the plan that it has kept.
  EXPECT_TRUE(Explain(text).contains("files of crowd\n  Path")) << Explain(text);
}

TEST_F(FusedTest, ASideThatDoesNotFitInMemoryGoesToTheGeneralPath) {
  warehouse_.Plain(
      "CREATE TABLE long AS SELECT i AS id, i % 100 AS part, repeat(md5(i::TEXT), 64) AS text FROM range(24000) t(i)");
  warehouse_.Load("long", 1000);
  engine_ = warehouse_.NewEngine({.repeated_bytes = uint64_t{1} << 40});
  const std::string text = "SELECT max(text || channel) FROM f LEFT JOIN (FROM long WHERE part = 7) l ON l.id = wide";
  ASSERT_TRUE(Explain(text).contains("Path: fused"));
  const std::vector<Row> expected = Run(text, false).value();
  executor_ = warehouse_.NewExecutor(40 << 20);
  EXPECT_TRUE(Agree(Run(text, true), expected));
}

// Large enough to be read, reordered and hashed on several threads.
TEST_F(FusedTest, LargeSidesAgreeForEveryKindOfKey) {
  warehouse_.Plain(R"(
    CREATE TABLE big AS SELECT i AS counting, i * 7919 % 400009 AS permuted, i * 1000003 AS scattered, i // 2 AS twice,
      'note ' || i AS text, (i::HUGEINT << 70)::DECIMAL(38) AS long, maybe(i, 1, 'kind ' || pick(i, 2, 8)) AS kind,
      pick(i, 3, 3000) AS town, maybe(i, 4, i / 8) AS score FROM range(300000) t(i);
    CREATE TABLE facts AS SELECT maybe(i, 5, pick(i, 6, 9000) * 37 + pick(i, 8, 1 + i // 100000 * 18)) AS key, key * 1000003 AS far, 'note ' || key AS word,
      (key::HUGEINT << 70)::DECIMAL(38) AS far_long, pick(i, 7, 3000) AS place FROM range(310000) t(i))");
  warehouse_.Load("big", 70001);
  warehouse_.Load("facts", 100000);
  engine_ = warehouse_.NewEngine({.repeated_bytes = 1});
  for (const char* key : {"key = counting", "key = permuted", "far = scattered", "key = twice", "word = text",
                          "far_long = long", "key = twice AND place = town", "key = counting AND word = text"}) {
    for (const char* filter : {"true", "kind = 'kind 3'", "town IN (5, 900, 2000) AND counting > 777"}) {
      const std::string text = fmt::format(
          "SELECT kind, count(*), max(text), sum(score), sum(counting + permuted) FROM facts JOIN big ON {} AND {} "
          "GROUP BY 1",
          key, filter);
      ASSERT_FALSE(Explain(text).contains("Fragment 2")) << Explain(text);
      const std::vector<Row> expected = Run(text, false).value();
      for (const bool reuses : {false, true, true}) {
        reuses_ = reuses;
        EXPECT_TRUE(Agree(Run(text, true), expected)) << text;
      }
    }
  }
}

// Both paths share the sets, so here DuckDB is the oracle.
TEST_F(FusedTest, DistinctCountsAreExactInEveryKindOfSet) {
  std::unique_ptr<sql::Engine> in_parts = warehouse_.NewEngine({.gathered_bytes = 0});
  for (const char* value :
       {"run", "wide", "sparse", "id", "extreme", "large", "huge", "big_price", "price", "note", "channel",
        "(CASE WHEN flag THEN id % 5 + same END)::TEXT", "late::TEXT", "old", "tiny - 1::SMALLINT",
        "CASE WHEN flag THEN wide END", "CASE WHEN flag THEN wide ELSE -1 END"}) {
    for (const char* groups : {"", "GROUP BY run", "GROUP BY ROLLUP (flag, late)"}) {
      const std::string text = fmt::format(
          "SELECT count(DISTINCT {0}), count(DISTINCT {0}) FILTER (tiny > 2), count(DISTINCT item), avg(price), "
          "max(note) FROM f {1}",
          value, groups);
      const std::vector<Row> expected = Plain(text);
      EXPECT_TRUE(Agree(Run(text, ++schedule_seed_ % 4 != 0), expected)) << text;
      std::swap(engine_, in_parts);
      EXPECT_TRUE(Agree(Run(text, schedule_seed_ % 5 != 0), expected)) << text;
      std::swap(engine_, in_parts);
    }
  }
}

TEST_F(FusedTest, QuantilesAndMomentsAgreeWithDuckDb) {
  warehouse_.Plain(
      R"(CREATE TABLE samples AS SELECT i % 7 * (i // 3000) AS kind, maybe(i, 1, pick(i, 2, 200) - 100)::TINYINT AS tiny,
      (pick(i, 3, 90000) * 0.01 - 3)::DECIMAL(9, 2) AS price, (pick(i, 4, 3) - 1) * 9223372036854775807 AS extreme,
      CASE WHEN i % 11 = 0 THEN (['nan', '-nan', 'inf', '-inf', '-0'])[1 + pick(i, 5, 5)]::DOUBLE ELSE i / 7 - 99 END AS odd,
      odd::FLOAT AS single, DATE '2020-01-01' + pick(i, 6, 999)::INTEGER AS day,
      CASE WHEN i = 0 THEN 0 ELSE 1e6 + i % 100 / 8 END::DOUBLE AS far FROM range(20000) t(i))");
  warehouse_.Load("samples", 1500);
  std::vector<std::string> calls = {"quantile_disc(day, 0.3)",
                                    "stddev(far), var_pop(tiny), sem(price) FILTER (far > 0)",
                                    "corr(far, price), covar_samp(tiny, price), regr_slope(price, tiny)",
                                    "median(tiny) FILTER (kind = 4), count(DISTINCT day)"};
  for (const char* value : {"tiny", "price", "extreme", "odd", "single"}) {
    calls.push_back(fmt::format(
        "median({0}), quantile_cont({0}, 0.99), quantile_cont({0}, [1, 0, 0.3])[3], quantile_disc({0}, [-1, -0.07])[2]",
        value));
  }
  for (const std::string& call : calls) {
    for (const char* groups : {"", "GROUP BY kind", "GROUP BY ROLLUP (kind, day)", "WHERE kind < 0"}) {
      const std::string text = fmt::format("SELECT min(kind), min(day), count(*), {} FROM samples {}", call, groups);
      for (int attempt = 0; attempt < 3; ++attempt) {
        EXPECT_TRUE(Agree(Run(text, ++schedule_seed_ % 5 != 0), Plain(text))) << text;
      }
    }
  }
}

// Row groups have a large dictionary, none or only NULLs. The smaller worker's vocabularies outgrow their share.
TEST_F(FusedTest, RepeatingValuesAreGroupedAcrossRowGroupsAndQueries) {
  warehouse_.Plain(R"(CREATE TABLE searches AS SELECT i AS id, CASE WHEN i // 5000 % 7 = 3 THEN i % 5000
      WHEN i // 5000 <> 5 THEN maybe(i, 1, pick(i, 2, 2000) + i // 5000 * 500) END AS number,
      repeat('term ', 60) || number AS term, number * number * 7919 AS far, md5(number::TEXT)::UUID AS code FROM range(60000) t(i))");
  warehouse_.Load("searches", 5000);
  for (const uint64_t memory_bytes : {48 << 20, 512 << 20}) {
    executor_ = warehouse_.NewExecutor(memory_bytes);
    for (const char* filter : {"id % 97 = 0", "id < 12000", "id % 97 = 0", "true", "id % 2 = 0 AND id > 9000"}) {
      for (const char* columns : {"term, id % 2, count(*), count(DISTINCT far)", "far, code, sum(id)",
                                  "id % 3, count(DISTINCT term), count(DISTINCT code)"}) {
        const auto text = fmt::format("SELECT {} FROM searches WHERE {} GROUP BY ALL", columns, filter);
        ++schedule_seed_;
        EXPECT_TRUE(Agree(Run(text, true), Plain(text))) << text;
      }
    }
  }
}

// Of these texts the first is distinct, the second has a few twins and the third one NULL. Some keys repeat.
TEST_F(FusedTest, RowsOfAJoinedTableStandForItsTexts) {
  warehouse_.Plain(R"(
    CREATE TABLE people AS SELECT i AS id, i // 2 AS home, i * 7 % 9001 AS shuffled, 'a long handle ' || i AS handle,
      'name ' || i % 8900 AS name, CASE WHEN i <> 17 THEN 'mail ' || i END AS mail, maybe(i, 1, i % 320) AS item
      FROM range(9000) t(i);
    CREATE TABLE visits AS SELECT i, maybe(i, 2, pick(i, 3, 9500)) AS person FROM range(40000) t(i))");
  warehouse_.Load("people", 5000);
  warehouse_.Load("visits", 5000);
  for (const char* join : {"", "LEFT"}) {
    for (const char* key : {"id", "home", "shuffled"}) {
      for (const char* keys : {"handle", "coalesce(item, -1), handle, items.name", "i % 2, mail, handle",
                               "p.name, item % 2", "mail, items.text", "person, handle"}) {
        const std::string text = fmt::format(
            "SELECT {}, count(*), sum(i) FROM visits {} JOIN people p ON person = p.{} "
            "LEFT JOIN items ON item = items.id GROUP BY ALL",
            keys, join, key);
        ++schedule_seed_;
        EXPECT_TRUE(Agree(Run(text, true), Plain(text))) << text;
      }
    }
  }
}

TEST_F(FusedTest, ChainsOfJoinsAreGroupedByEachKindOfColumn) {
  for (const char* first : {"items", "gaps", "shuffled", "twins", "nobody"}) {
    for (const char* rest : {"JOIN gaps b ON b.id = a.number LEFT JOIN items c ON c.id = b.number",
                             "LEFT JOIN gaps b ON b.id = a.id JOIN crowd c ON c.id = b.number AND c.number > 99",
                             "LEFT JOIN items b ON b.name = a.name LEFT JOIN sparse c ON c.id = b.number",
                             "LEFT JOIN items b ON b.id = a.number AND b.number < 7 LEFT JOIN gaps c ON c.id = b.id",
                             "LEFT JOIN twins b ON b.id = a.number LEFT JOIN shuffled c ON c.id = b.number"}) {
      for (const char* keys : {"c.text", "c.name, c.number, flag", "a.name, a.text, b.number"}) {
        const std::string text = fmt::format(
            "SELECT {}, count(DISTINCT b.text), count(DISTINCT c.name), sum(price) FROM f {} JOIN {} a ON a.id = {} {} "
            "GROUP BY ALL",
            keys, schedule_seed_ % 2 == 0 ? "LEFT" : "", first, schedule_seed_ % 5 == 0 ? "stepped + 1" : "item", rest);
        ++schedule_seed_;
        EXPECT_TRUE(Agree(Run(text, true), Plain(text))) << text;
      }
    }
  }
}

TEST_F(FusedTest, ConditionsThatHoldForWholeRowGroupsAgreeWithDuckDb) {
  for (const char* key : {"same", "late", "null_run", "tiny"}) {
    for (const char* condition : {"{} = 1", "{} < 70", "{} IS NULL", "{} > 70", "a.number > 2", "a.id IS NULL",
                                  "{} IN (SELECT number FROM shuffled)", "{0} <> 2 AND (120 + {0} * 4)::TINYINT > 0"}) {
      const std::string test = fmt::format(fmt::runtime(condition), key);
      const std::string text = fmt::format(
          "SELECT flag, sum(CASE WHEN {0} THEN price END), count(DISTINCT CASE WHEN {0} THEN f.id // 5 END), "
          "min(CASE WHEN flag THEN 5 WHEN NOT ({0}) THEN wide WHEN same = 2 THEN 1 ELSE item END), "
          "avg(CASE WHEN {0} THEN NULL ELSE weight END) FROM f LEFT JOIN {2} a ON a.id = {1} WHERE coalesce({1}, 0) < "
          "{3} GROUP BY ALL",
          test, key, schedule_seed_ % 3 == 0 ? "twins" : "gaps", test.contains("TINYINT") ? 2 : 99);
      ++schedule_seed_;
      EXPECT_TRUE(Agree(Run(text, true), Plain(text))) << text;
    }
  }
}

// The first query keeps each row's partner, and the others read those for a part of a row group.
TEST_F(FusedTest, KeptPartnersServeEveryKindOfJoin) {
  warehouse_.Plain(R"(
    CREATE TABLE people AS SELECT hash(i) >> 2 AS key, key::BIGINT AS id, 'p' || key AS name, i % 7 AS kind FROM range(9000) t(i);
    CREATE TABLE visits AS SELECT i, maybe(i, 1, hash(pick(i, 2, 11000)) >> 2)::BIGINT AS person, 'p' || person AS who
      FROM range(60000) t(i))");
  warehouse_.Load("people", 9000);
  warehouse_.Load("visits", 20000);
  for (const auto& [kept, rows] : {std::pair("kind < 3", "true"),
                                   {"kind < 3", "i BETWEEN 25000 AND 27000"},
                                   {"kind < 3", "i % 100 = 0"},
                                   {"key % 1500 = 0", "true"}}) {
    for (const char* join : {"", "LEFT", "SEMI", "ANTI"}) {
      for (const char* key : {"person = id", "who = name", "person = id AND who = name"}) {
        const std::string text = fmt::format(
            "SELECT i % 3, count(*), sum(i) + {} FROM visits {} JOIN (FROM people WHERE {}) ON {} WHERE {} GROUP "
            "BY 1",
            std::strlen(join) == 0 || *join == 'L' ? "sum(kind * i)" : "0", join, kept, key, rows);
        EXPECT_TRUE(Agree(Run(text, true), Run(text, false).value())) << text;
      }
    }
  }
}

TEST_F(FusedTest, TheFirstRowsAgreeWithDuckDb) {
  int turn = 0;
  for (const char* key : {"f.id", "run", "tiny", "wide", "extreme", "old", "price", "f.id % 1000 / 7", "wide::FLOAT"}) {
    for (const char* order : {"", "DESC", "NULLS FIRST", "DESC NULLS FIRST"}) {
      const std::string text = fmt::format(
          "SELECT f.id, note, [tiny, run] FROM {} ORDER BY {} {}, note, f.id DESC LIMIT {} OFFSET {}",
          std::array{"f", "f WHERE tiny > 2", "f JOIN twins ON item = twins.id", "f WHERE f.id % 9 = 1", "f"}[turn % 5],
          key, order, std::array{1, 20, 3000}[turn % 3], turn % 7);
      schedule_seed_ = ++turn;
      EXPECT_TRUE(Explain(text).contains("Path: fused\n")) << Explain(text);
      EXPECT_TRUE(Agree(Run(text, true), Plain(text))) << text;
    }
  }
}

TEST_F(FusedTest, TheBestTextsAgreeWithDuckDb) {
  std::unique_ptr<sql::Engine> merging_on_workers = warehouse_.NewEngine({.gathered_bytes = 0});
  for (const char* call :
       {"arg_max(note, id)", "min_by(channel, id / 3) FILTER (flag)", "arg_min(note, -id), count(DISTINCT wide)",
        "arg_max(repeat(note, id % 9), CASE WHEN flag THEN id * 0.5 END)"}) {
    for (const char* groups :
         {"", "WHERE id % 2 = 7", "GROUP BY run", "GROUP BY item", "GROUP BY ROLLUP (flag, late)"}) {
      const std::string text = fmt::format("SELECT count(*), {} FROM f {}", call, groups);
      for (int attempt = 0; attempt < 3; ++attempt) {
        reuses_ = ++schedule_seed_ % 7 == 0;
        std::swap(engine_, merging_on_workers);
        EXPECT_TRUE(Agree(Run(text, schedule_seed_ % 5 != 0), Plain(text))) << text;
      }
    }
  }
}

TEST_F(FusedTest, AKeyFilterLosesNoRowByItsPrints) {
  engine_ = warehouse_.NewEngine({.repeated_bytes = 0, .filtered_rows = 0});
  for (const char* key : {"large", "extreme", "old", "stamp", "zoned", "big_price", "note", "code"}) {
    for (const char* kept : {"a.id % 101 = 7", "a.id % 101 = 200"}) {
      const std::string text = fmt::format(
          "SELECT count(*), sum(a.id), sum(b.id) FROM f a JOIN f b ON a.{0} = b.{0} AND a.tiny = b.tiny WHERE {1}", key,
          kept);
      const std::string plan = Explain(text);
      EXPECT_TRUE(plan.contains("KEY_FILTER") && plan.contains("Path: fused\n")) << plan;
      EXPECT_TRUE(Agree(Run(text, true), Plain(text))) << text;
    }
  }
}

TEST_F(FusedTest, ARouteIsDuckDbsHash) {
  for (const char* key : {"id", "tiny", "run", "wide - 9000", "item", "coalesce(extreme, 3)", "day", "rate", "id > 9",
                          "wide::UINTEGER * 60000", "zoned"}) {
    const std::string text = fmt::format("SELECT id, hash(hash({})) FROM f WHERE id % 7 = 1", key);
    EXPECT_TRUE(Explain(text).contains("Path: fused\n")) << Explain(text);
    EXPECT_TRUE(Agree(Run(text, true), Plain(text))) << text;
  }
}

TEST_F(FusedTest, DistinctCallsShareTheirArgumentsButNotTheirFilters) {
  engine_ = warehouse_.NewEngine({.gathered_rows = 0});
  const std::string text = R"(SELECT item, sum(DISTINCT extreme), count(DISTINCT extreme), count(DISTINCT code),
      count(DISTINCT (extreme, code)), count(DISTINCT (code, extreme)), sum(DISTINCT extreme) FILTER (flag)
      FROM f GROUP BY 1)";
  EXPECT_TRUE(Explain(text).contains("with fused groups")) << Explain(text);
  EXPECT_TRUE(Agree(Run(text, true), Plain(text)));
}

TEST_F(FusedTest, ATopNByOneKeyNeedsOnlySomeOfTheGroupsThatTie) {
  engine_ = warehouse_.NewEngine({.gathered_rows = 0});
  for (const char* rank : {"count(*)", "sum(tiny)", "max(extreme)", "sum(big_price)", "avg(weight)"}) {
    for (const char* order : {"", "DESC", "DESC NULLS FIRST"}) {
      const std::string text = fmt::format(
          "SELECT r FROM (SELECT wide, {} AS r FROM f GROUP BY 1 ORDER BY 2 {} LIMIT 300 OFFSET 9)", rank, order);
      EXPECT_TRUE(Explain(text).contains("with fused groups")) << Explain(text);
      EXPECT_TRUE(Agree(Run(text, true), Plain(text))) << text;
    }
  }
}

TEST_F(FusedTest, ATruncatedNullIsNull) {
  const std::vector<Row> expected = Run("SELECT count(*) FROM f WHERE old IS NULL", false).value();
  for (const bool fused : {true, false}) {
    EXPECT_TRUE(Agree(Run("SELECT count(*) - count(date_trunc('week', old)) FROM f", fused), expected));
  }
}

TEST_F(FusedTest, ExplainNamesThePath) {
  const std::string text = "SELECT text, sum(price) FROM f JOIN items ON item = items.id GROUP BY 1";
  EXPECT_TRUE(Explain(text).contains("Path: fused"));
  EXPECT_TRUE(Explain(text, false).contains("Path: general, since fused_kernels is off"));
  EXPECT_TRUE(Explain("SELECT sum(random() * price) FROM f").contains("Path: general, since it calls random"));
  EXPECT_TRUE(Explain("SELECT name FROM f JOIN items ON item = items.id ORDER BY note LIMIT 5")
                  .contains("Path: fused look-ups, then general, since it has a step TOP_N"));
}

}  // namespace
}  // namespace varve::testing
