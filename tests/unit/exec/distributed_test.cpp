#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <span>

#include "sql/change_scan.h"
#include "support/local_warehouse.h"
#include "unit/exec/distributed_queries.h"

namespace varve::testing {
namespace {

using duckdb::Value;
using Table = std::vector<std::vector<Value>>;

constexpr double kTolerance = 1e-9;  // Floating-point sums depend on their order.
constexpr Schedule kRough = {.workers = 3, .threads_per_worker = 2, .max_units_per_run = 3, .lost_runs = 0.2};

void AppendRows(const duckdb::DataChunk& chunk, Table& table) {
  for (size_t row = 0; row < chunk.size(); ++row) {
    std::vector<Value>& values = table.emplace_back();
    for (size_t column = 0; column < chunk.ColumnCount(); ++column) values.push_back(chunk.GetValue(column, row));
  }
}

// Each row's text, with floating-point numbers rounded, and its index.
std::vector<std::pair<std::string, size_t>> Sorted(const Table& table) {
  std::vector<std::pair<std::string, size_t>> sorted;
  for (const std::vector<Value>& row : table) {
    std::string text;
    for (const Value& value : row) {
      const bool rounded = !value.IsNull() && value.type().IsFloating() && !std::isnan(value.GetValue<double>());
      text += (rounded ? fmt::format("{:.5g}", value.GetValue<double>() + 0.0) : value.ToString()) + "|";
    }
    sorted.emplace_back(std::move(text), sorted.size());
  }
  std::ranges::sort(sorted);
  return sorted;
}

bool Agree(const Value& a, const Value& b) {
  if (a.IsNull() || b.IsNull()) return a.IsNull() == b.IsNull();
  if (a.type() != b.type()) return false;
  if (Value::NotDistinctFrom(a, b)) return true;
  return a.type().IsFloating() && std::abs(a.GetValue<double>() - b.GetValue<double>()) <=
                                      kTolerance * std::max(1.0, std::abs(a.GetValue<double>()));
}

::testing::AssertionResult SameRows(const Table& actual, const Table& expected) {
  if (actual.size() != expected.size()) {
    return ::testing::AssertionFailure() << actual.size() << " rows instead of " << expected.size();
  }
  const auto a = Sorted(actual);
  const auto b = Sorted(expected);
  for (size_t i = 0; i < a.size(); ++i) {
    if (!std::ranges::equal(actual[a[i].second], expected[b[i].second], Agree)) {
      return ::testing::AssertionFailure() << a[i].first << "\ninstead of\n" << b[i].first;
    }
  }
  return ::testing::AssertionSuccess();
}

std::string CodeThrownBy(const std::function<void()>& action) {
  try {
    action();
  } catch (const Error& error) {
    return error.code();
  }
  return "no error";
}

// Keeps the fragment of a query, and gives no rows.
struct FragmentRecorder : sql::Exchange {
  struct Empty : sql::BatchStream {
    std::optional<std::string> Next() override { return std::nullopt; }
    sql::ScanCounters counters() const override { return {}; }
  };
  std::unique_ptr<sql::BatchStream> Start(sql::Fragment started) override {
    fragment = std::move(started);
    return std::make_unique<Empty>();
  }
  sql::Fragment fragment;
};

class DistributedTest : public ::testing::Test {
 protected:
  DistributedTest() {
    warehouse_.Plain(kCreateTables);
    warehouse_.Load("facts", 2300, {1});
    warehouse_.Load("items", 1000);
    for (const char* table : {"shops", "twins", "nothing"}) warehouse_.Load(table, 30);
  }

  Table Expected(const std::string& text) {
    Table table;
    const auto result = warehouse_.Plain(text);
    for (const duckdb::DataChunk& chunk : result->Collection().Chunks()) AppendRows(chunk, table);
    return table;
  }

  Table Run(const std::string& text, sql::Engine& engine, const Schedule& schedule) {
    exchange_ = std::make_shared<LocalExchange>(*executor_, schedule);
    sql::StatementContext context = warehouse_.NewContext(exchange_);
    context.settings = settings_;
    const auto cursor = engine.Execute(ParseQuery(text), {}, std::move(context));
    Table table;
    while (const duckdb::DataChunk* chunk = cursor->NextChunk()) AppendRows(*chunk, table);
    return table;
  }
  Table Run(const std::string& text) { return Run(text, *engine_, kRough); }

  std::string ErrorCode(const std::string& text) {
    return CodeThrownBy([&] { Run(text); });
  }

  // As planned, and with each kind of exchange forced.
  void ExpectPlainAnswers(std::span<const char* const> queries) {
    const auto in_steps = warehouse_.NewEngine({.repeated_bytes = 0, .filtered_rows = 0});
    const auto on_workers = warehouse_.NewEngine({.gathered_bytes = 0});
    const std::array<std::pair<sql::Engine*, const char*>, 5> ways = {{{engine_.get(), "off"},
                                                                       {in_steps.get(), "off"},
                                                                       {on_workers.get(), "off"},
                                                                       {engine_.get(), "shuffle"},
                                                                       {engine_.get(), "broadcast"}}};
    Schedule schedule = kRough;
    for (const char* text : queries) {
      SCOPED_TRACE(text);
      const Table expected = Expected(text);
      for (const auto& [engine, forced] : ways) {
        SCOPED_TRACE(fmt::format("forced: {}{}", forced,
                                 engine == engine_.get()    ? ""
                                 : engine == in_steps.get() ? ", in steps"
                                                            : ", merged on workers"));
        settings_[sql::kForceExchangeSetting] = forced;
        ++schedule.seed;
        try {
          EXPECT_TRUE(SameRows(Run(text, *engine, schedule), expected));
        } catch (const Error& error) {
          ADD_FAILURE() << error.code() << " " << error.what();
        }
      }
    }
  }

  std::string Explain(const std::string& text, bool analyze) {
    const sql::Explain explain{ParseQuery(text), analyze};
    const auto exchange = std::make_shared<LocalExchange>(*executor_, kRough);
    sql::StatementContext context = warehouse_.NewContext(exchange);
    context.settings = settings_;
    return fmt::to_string(fmt::join(engine_->Explain(explain, {}, std::move(context)), "\n"));
  }

  sql::Fragment FragmentOf(const std::string& text) {
    const auto recorder = std::make_shared<FragmentRecorder>();
    engine_->Execute(ParseQuery(text), {}, warehouse_.NewContext(recorder))->NextChunk();
    return recorder->fragment;
  }

  LocalWarehouse warehouse_;
  std::unique_ptr<exec::Executor> executor_ = warehouse_.NewExecutor();
  std::unique_ptr<sql::Engine> engine_ = warehouse_.NewEngine();
  std::shared_ptr<LocalExchange> exchange_;
  std::map<std::string, std::string> settings_;
};

TEST_F(DistributedTest, Scans) { ExpectPlainAnswers(kScans); }
TEST_F(DistributedTest, Aggregates) { ExpectPlainAnswers(kAggregates); }
TEST_F(DistributedTest, ManyGroups) { ExpectPlainAnswers(kManyGroups); }
TEST_F(DistributedTest, DistinctLimitsAndSamples) { ExpectPlainAnswers(kReducers); }
TEST_F(DistributedTest, Joins) { ExpectPlainAnswers(kJoins); }
TEST_F(DistributedTest, SubqueriesWindowsAndSetOperations) { ExpectPlainAnswers(kSubqueries); }
TEST_F(DistributedTest, Seams) { ExpectPlainAnswers(kSeams); }
TEST_F(DistributedTest, ArbitraryChoicesAreMadeOnce) { ExpectPlainAnswers(kVolatile); }

TEST_F(DistributedTest, WorkersUseTheSessionsTimeZone) {
  settings_["timezone"] = "Asia/Kolkata";
  warehouse_.Plain("SET TimeZone = 'Asia/Kolkata'");
  constexpr std::array kQueries = {"SELECT hour(moment), moment::DATE, count(*) FROM facts GROUP BY ALL",
                                   "SELECT moment::VARCHAR, day::TIMESTAMPTZ FROM facts WHERE minute(moment) = 0"};
  ExpectPlainAnswers(kQueries);
}

TEST_F(DistributedTest, OnlyPartialResultsReachTheCoordinator) {
  constexpr size_t kLessThanAByteARow = 12000;
  for (const char* text : {
           "SELECT region, min(note), avg(units) FILTER (flag) FROM facts JOIN shops USING (shop) GROUP BY 1",
           "SELECT kind, count(*) FROM items RIGHT JOIN facts USING (item) GROUP BY ROLLUP (kind)",
           "SELECT count(DISTINCT channel), sum(price) FROM facts WHERE shop NOT IN (SELECT shop FROM twins)",
           "SELECT count(*) FROM facts WHERE price > (SELECT avg(price) FROM facts)",
           "SELECT count(DISTINCT buyer) FROM facts",
           "SELECT DISTINCT channel FROM facts",
           "SELECT note FROM facts ORDER BY price LIMIT 5",
           "SELECT note FROM facts LIMIT 5",
       }) {
    Run(text, *engine_, {.workers = 2});
    EXPECT_LT(exchange_->batch_bytes, kLessThanAByteARow) << text;
  }
}

TEST_F(DistributedTest, ShuffledStepsSendTheCoordinatorNoRows) {
  constexpr size_t kLessThanAByteARow = 12000;
  settings_[sql::kForceExchangeSetting] = "shuffle";
  settings_[sql::kPruningSetting] = "off";
  for (const char* rows : {
           "SELECT a.id FROM facts a FULL JOIN facts b USING (wide)",
           "SELECT id FROM facts WHERE (wide NOT IN (SELECT buyer FROM facts)) IS NULL",
           "SELECT min(id) AS id FROM facts GROUP BY note",
           "SELECT min(id) AS id FROM facts GROUP BY ROLLUP (note, shop)",
           "SELECT sum(id) AS id FROM facts GROUP BY (random() * 1e6)::INTEGER",
           "SELECT median(id) AS id FROM facts GROUP BY note",
           "SELECT count(DISTINCT note) AS id FROM facts",
           "SELECT DISTINCT id, note FROM facts",
           "SELECT sum(id) OVER (PARTITION BY item) + max(id) OVER (PARTITION BY shop) AS id FROM facts",
           "SELECT id FROM facts UNION SELECT item FROM items",
           "SELECT id FROM facts UNION ALL SELECT 7",
           "SELECT id FROM facts EXCEPT ALL SELECT item FROM items",
           "SELECT id FROM range(9) t(units) LEFT JOIN facts USING (units)",
           "SELECT id FROM facts f WHERE price > (SELECT avg(price) FROM facts g WHERE g.item = f.item)",
           "WITH t AS MATERIALIZED (FROM facts) SELECT a.id FROM t a JOIN t b ON a.id = b.item",
       }) {
    const std::string text = fmt::format("SELECT sum(id) FROM ({})", rows);
    EXPECT_TRUE(SameRows(Run(text, *engine_, {.workers = 2}), Expected(text))) << text;
    EXPECT_LT(exchange_->batch_bytes, kLessThanAByteARow) << text;
  }
}

TEST_F(DistributedTest, AStarJoinWithFewGroupsIsOneFusedFragment) {
  engine_ = warehouse_.NewEngine({.gathered_rows = 1000, .filtered_rows = 0});
  for (const char* text : {
           "SELECT item, cost, sum(price) FROM facts JOIN items USING (item) WHERE kind = 'kind 1' GROUP BY 1, 2",
           "SELECT hour(moment), sum(price) FROM facts JOIN shops USING (shop) WHERE region = 'region 1' GROUP BY 1",
           "SELECT maker, sum(price) FROM facts JOIN items USING (item) WHERE shop = 7 GROUP BY 1 ORDER BY 2 LIMIT 3",
           "SELECT channel, count(DISTINCT buyer) FROM facts JOIN shops USING (shop) GROUP BY 1",
       }) {
    const std::string plan = Explain(text, true);
    EXPECT_TRUE(plan.contains("Path: fused") && !plan.contains("Fragment 2")) << plan;
  }
}

TEST_F(DistributedTest, WorkersMergeLargePartialResultsAndSendNoText) {
  engine_ = warehouse_.NewEngine({.gathered_bytes = 2000, .whole_scan_rows = 0});
  constexpr size_t kSmallAnswerBytes = 2000;
  for (const char* text : {
           "SELECT item, kind, sum(price) FROM facts JOIN items USING (item) GROUP BY 1, 2 ORDER BY 3, 1 LIMIT 3",
           "SELECT cost::TEXT, kind, avg(price) FROM facts JOIN items USING (item) GROUP BY 1, 2 ORDER BY 3, 1, 2 "
           "LIMIT 3",
           "SELECT flag, count(DISTINCT buyer), sum(price) FROM facts GROUP BY 1",
           "SELECT region, count(DISTINCT (buyer, day)) FROM facts JOIN shops USING (shop) GROUP BY 1",
       }) {
    Run(text, *engine_, {});  // The first run also fetches the keys of small tables.
    EXPECT_TRUE(SameRows(Run(text, *engine_, {.workers = 2}), Expected(text))) << text;
    EXPECT_LT(exchange_->batch_bytes, kSmallAnswerBytes) << text;
    const std::string plan = Explain(text, true);
    const size_t merge = plan.find("Fragment 2,");
    ASSERT_TRUE(merge != std::string::npos && plan.contains("with fused groups")) << plan;
    const std::string before = plan.substr(plan.find("Fragment 1,"), merge - plan.find("Fragment 1,"));
    EXPECT_FALSE(before.contains("kind") || before.contains("region")) << plan;
  }
}

// A batch that covers the scan sends little, and any other division of it gives the same answer.
TEST_F(DistributedTest, ALoneWorkerFinishesItsGroups) {
  constexpr size_t kSmallAnswerBytes = 1500;
  for (const char* text : {
           "SELECT item, kind, sum(price) FROM facts JOIN items USING (item) GROUP BY 1, 2 ORDER BY 3, 1 LIMIT 3",
           "SELECT note, avg(price) FROM facts GROUP BY 1 ORDER BY 2 DESC NULLS FIRST, 1 LIMIT 3 OFFSET 2",
           "SELECT item, count(DISTINCT buyer) FROM facts GROUP BY 1 HAVING sum(price) > 9 ORDER BY 2 DESC, 1 LIMIT 3",
           "SELECT item, median(price) FROM facts GROUP BY 1 ORDER BY 2, 1 LIMIT 3",
           R"(SELECT flag, count(DISTINCT buyer), count(DISTINCT note), count(DISTINCT wide), max(note)
              FROM facts GROUP BY 1)",
           "SELECT quantile_disc(id, [0.9, 0.1, 0.1]), quantile_cont(price, -0.3), median(id / 7) FROM facts",
       }) {
    Run(text, *engine_, {});  // The first run also fetches the keys of small tables.
    EXPECT_TRUE(SameRows(Run(text, *engine_, {}), Expected(text))) << text;
    EXPECT_LT(exchange_->batch_bytes, kSmallAnswerBytes) << text;
    const auto shuffling = warehouse_.NewEngine({.gathered_bytes = 0});
    for (const Schedule& schedule :
         {Schedule{}, Schedule{.workers = 2}, Schedule{.max_units_per_run = 3, .lost_runs = 0.3}}) {
      EXPECT_TRUE(SameRows(Run(text, *engine_, schedule), Expected(text))) << text;
      EXPECT_TRUE(SameRows(Run(text, *shuffling, schedule), Expected(text))) << text;
    }
  }
}

// The kernels hold each of these keys in 8 bytes, which makes 100 MB, and DuckDB in one.
TEST_F(DistributedTest, APartitionWhoseGroupsDoNotFitTheKernelsGoesToTheGeneralPath) {
  warehouse_.Plain("CREATE TABLE pairs AS SELECT i AS a, 0 AS k FROM range(700) t(i)");
  warehouse_.Load("pairs", 2000);
  executor_ = warehouse_.NewExecutor(72 << 20);
  settings_[sql::kForceExchangeSetting] = "shuffle";
  std::string text =
      "SELECT sum(n), count(*) FROM (SELECT count(*) AS n FROM pairs x JOIN pairs y USING (k) GROUP BY k";
  for (int i = 101; i < 113; ++i) text += fmt::format(", (x.a % {0})::TINYINT, (y.a % {0})::TINYINT", i);
  text += ")";
  ASSERT_TRUE(Explain(text, false).contains("with fused groups"));
  EXPECT_TRUE(SameRows(Run(text, *engine_, {.workers = 1}), Expected(text)));
}

TEST_F(DistributedTest, TheSizeThatASideTurnsOutToHaveDecidesHowItTravels) {
  engine_ = warehouse_.NewEngine({.repeated_bytes = 0, .broadcast_bytes = 5000, .gathered_rows = 1, .pruning = false});
  const auto is_broadcast = [&](const char* condition) {
    const auto text = fmt::format("SELECT count(kind) FROM facts JOIN items USING (item) WHERE {}", condition);
    return Explain(text, true).contains("BROADCAST");
  };
  EXPECT_TRUE(is_broadcast("hash(cost) % 100 < 1"));
  EXPECT_FALSE(is_broadcast("hash(cost) % 100 < 99"));
}

TEST_F(DistributedTest, FilesAreSkippedForJoinKeysLimitsAndCounts) {
  for (const auto& [text, files] : {
           std::pair("SELECT sum(price) FROM facts JOIN shops ON day = opened WHERE shops.shop IN (3, 39)", 2),
           std::pair("SELECT count(note) >= 0 FROM (FROM facts LIMIT 2000)", 1),
           std::pair("SELECT id FROM facts ORDER BY id DESC LIMIT 600", 3),
           std::pair("SELECT id FROM facts WHERE id > 2500 ORDER BY day, id LIMIT 5", 2),
           std::pair("SELECT count(*) FROM facts", 0),
           std::pair("SELECT count(*) FROM facts WHERE id > 3000", 1),
       }) {
    settings_[sql::kPruningSetting] = "on";
    EXPECT_TRUE(SameRows(Run(text), Expected(text))) << text;
    EXPECT_TRUE(Explain(text, true).contains(fmt::format(" {} of 6 files of", files))) << Explain(text, true);
    settings_[sql::kPruningSetting] = "off";
    EXPECT_TRUE(Explain(text, true).contains(" 6 of 6 files of")) << text;
  }
}

// Fails the first streams that are read, as if rows that they were made from had been lost.
struct LosingExchange : LocalExchange {
  struct Lost : FragmentRecorder::Empty {
    std::optional<std::string> Next() override { throw Error(sql::kRestartStatement, "rows were lost"); }
  };
  using LocalExchange::LocalExchange;
  std::unique_ptr<sql::BatchStream> Start(sql::Fragment fragment) override {
    return ++streams % 2 == 0 && losses-- > 0 ? std::make_unique<Lost>() : LocalExchange::Start(std::move(fragment));
  }
  int streams = 0;
  int losses = 0;
};

TEST_F(DistributedTest, AQueryStartsOverAfterALossButNotForEver) {
  const std::string text = "SELECT count(*) FROM facts WHERE price > (SELECT avg(price) FROM facts)";
  const auto run = [&](int losses) {
    const auto exchange = std::make_shared<LosingExchange>(*executor_, kRough);
    exchange->losses = losses;
    return engine_->Execute(ParseQuery(text), {}, warehouse_.NewContext(exchange))->NextChunk()->GetValue(0, 0);
  };
  EXPECT_EQ(run(3), Expected(text)[0][0]);
  EXPECT_EQ(CodeThrownBy([&] { run(100); }), sql::kRestartStatement);
}

TEST_F(DistributedTest, ADeleteThatStartsOverListsOnceTheFilesThatItDropsUnread) {
  const auto change = std::get<sql::Change>(sql::Parse("DELETE FROM facts WHERE id > 3000").at(0).body);
  const auto unread = [&](int losses) {
    const auto exchange = std::make_shared<LosingExchange>(*executor_, kRough);
    exchange->streams = 1;
    exchange->losses = losses;
    sql::StatementContext context = warehouse_.NewContext(exchange);
    const auto scan = context.change = std::make_shared<sql::ChangeScan>(
        context.snapshot->FindTable({catalog::kDefaultSchema, "facts"}, context.snapshot->version()));
    engine_->Execute(change.rows, {}, std::move(context))->NextChunk();
    EXPECT_LE(exchange->losses, 0);
    return scan->deleted_unread.size();
  };
  EXPECT_EQ(unread(0), 4);
  EXPECT_EQ(unread(1), 4);
}

TEST_F(DistributedTest, RecursionScansOnce) {
  EXPECT_EQ(Run("WITH RECURSIVE r(n) AS (SELECT 0 UNION SELECT n + 1 FROM r JOIN facts ON units = n) FROM r").size(),
            11);
  EXPECT_EQ(exchange_->fragments, 1);
}

TEST_F(DistributedTest, IndependentFragmentsStartTogether) {
  const auto exchange = std::make_shared<LocalExchange>(*executor_, kRough);
  const auto cursor = engine_->Execute(ParseQuery("SELECT id FROM facts UNION ALL SELECT item FROM items"), {},
                                       warehouse_.NewContext(exchange));
  ASSERT_NE(cursor->NextChunk(), nullptr);
  EXPECT_EQ(exchange->fragments, 2);
}

TEST_F(DistributedTest, ErrorsOnWorkersKeepTheirCodes) {
  EXPECT_EQ(ErrorCode("SELECT sum(note::INT) FROM facts"), "22P02");
  EXPECT_EQ(ErrorCode("SELECT max(wide * wide) FROM facts"), "22003");
  EXPECT_EQ(ErrorCode("SELECT count(*) FROM facts JOIN items ON shop = kind::INT"), "22P02");
  EXPECT_EQ(ErrorCode("SELECT id FROM facts WHERE shop = (SELECT shop FROM twins)"), "21000");
  EXPECT_EQ(ErrorCode("SELECT rowid FROM facts"), "42703");
}

TEST_F(DistributedTest, AMissingFileIsAnError) {
  warehouse_.Plain("CREATE TABLE lost AS FROM twins");
  warehouse_.store().Delete({catalog::DataKey(warehouse_.Load("lost", 10).back().file().id())});
  EXPECT_EQ(ErrorCode("SELECT sum(twin) FROM lost"), sqlstate::kMissingFile);
  EXPECT_EQ(ErrorCode("SELECT sum(twin) FROM facts JOIN lost USING (shop)"), sqlstate::kMissingFile);
}

TEST_F(DistributedTest, AJoinSideLargerThanAWorkersMemoryLosesNoRows) {
  warehouse_.Plain("CREATE TABLE many AS SELECT i::INTEGER k FROM range(300000) t(i)");
  warehouse_.Plain("CREATE TABLE more AS SELECT (i % 300000)::INTEGER k FROM range(2000000) t(i)");
  warehouse_.Load("many", 1 << 20);
  warehouse_.Load("more", 1 << 20);
  executor_ = warehouse_.NewExecutor(64 << 20);
  const std::string text =
      "SELECT count(*), sum(length(t)) FROM more JOIN (SELECT k, repeat('x', 300) || k t FROM many) USING (k)";
  EXPECT_TRUE(SameRows(Run(text, *engine_, {}), Expected(text)));
  EXPECT_LT(exchange_->batch_bytes, 1000);
}

TEST_F(DistributedTest, AWorkerOutOfMemoryRefusesAndRecovers) {
  settings_["fused_kernels"] = "off";  // They would never hold all the long strings.
  executor_ = warehouse_.NewExecutor(32 << 20);
  EXPECT_EQ(ErrorCode("SELECT count(t) FROM facts JOIN (SELECT item, repeat(kind, 50000) t FROM items) USING (item)"),
            sqlstate::kOutOfMemory);
  EXPECT_TRUE(SameRows(Run("SELECT sum(price) FROM facts"), Expected("SELECT sum(price) FROM facts")));
}

TEST_F(DistributedTest, ExplainShowsWhatRunsWhere) {
  const std::string text = "SELECT region, sum(price) FROM facts JOIN shops USING (shop) WHERE id < 2000 GROUP BY 1";
  const std::string plan = Explain(text, false);
  EXPECT_TRUE(plan.contains("Fragment 1, on workers: 1 of 6 files of")) << plan;
  EXPECT_TRUE(plan.contains("read by every worker")) << plan;
  EXPECT_FALSE(plan.contains("counted")) << plan;
  EXPECT_TRUE(Explain(text, true).contains("Files: 1 counted"));
}

struct EndlessUnits : columns::UnitSource {
  explicit EndlessUnits(const catalog::pb::DataFile& file) : unit{file, 0} {}
  std::optional<columns::Unit> Next() override {
    started.test_and_set();
    started.notify_all();
    return unit;
  }
  columns::Unit unit;
  std::atomic_flag started;
};

TEST_F(DistributedTest, ARunEndsByItselfAndItsBatchIsBounded) {
  for (const char* text : {"FROM facts", "SELECT random(), count(*) FROM facts GROUP BY 1", "FROM facts LIMIT 9"}) {
    const sql::Fragment fragment = FragmentOf(text);
    const auto open = executor_->Open(fragment.plan, std::make_shared<cache::ReadContext>());
    EndlessUnits units(fragment.files.at(0));
    EXPECT_LT(open->Run(units).size(), 32 << 20) << text;
    EXPECT_LT(open->Run(units).size(), 10 << 20) << text;
  }
}

// The first chunk of the scan alone would take hours.
TEST_F(DistributedTest, CancelingInterruptsARun) {
  const sql::Fragment fragment = FragmentOf(
      "SELECT count(*) FROM facts f, items a, items b, twins t WHERE hash(f.id, a.item, b.item, t.twin) = 0");
  const auto reads = std::make_shared<cache::ReadContext>();
  const auto open = executor_->Open(fragment.plan, reads);
  EndlessUnits units(fragment.files.at(0));
  const std::jthread canceler([&] {
    units.started.wait(false);
    std::this_thread::sleep_for(50ms);  // Most likely past the scan's own check by then.
    reads->cancel.Cancel(Error(sqlstate::kOverloaded, "a reason of the caller's own"));
  });
  EXPECT_EQ(CodeThrownBy([&] { open->Run(units); }), sqlstate::kOverloaded);
}

TEST_F(DistributedTest, APlanOfAnotherFormatIsRefused) {
  std::string plan = FragmentOf("FROM facts").plan;
  plan.at(plan.find(duckdb::DuckDB::SourceID()) - 2) = '0';
  EXPECT_EQ(CodeThrownBy([&] { executor_->Open(plan, std::make_shared<cache::ReadContext>()); }),
            sqlstate::kNotSupported);
}

}  // namespace
}  // namespace varve::testing
