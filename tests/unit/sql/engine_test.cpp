#include <thread>

#include "unit/sql/engine_fixture.h"

namespace varve::sql {
namespace {

using EngineTest = EngineFixture;

constexpr const char* kEndless = "select count(*) from range(1000000000000000) where hash(range) = 0";

TEST_F(EngineTest, NamesResolveAtTheirVersion) {
  const catalog::Version first = Create("create table Sales (a int)");
  catalog::pb::Operation drop;
  drop.mutable_drop_table();
  Commit("sales", drop);
  Create("create table sales (b text not null, c date)");

  const auto columns = [&](const std::string& from) { return Rows("select column_name from (describe " + from + ")"); };
  EXPECT_EQ(columns("from SALES"), "b c");
  EXPECT_EQ(columns("select varve.public.sales.c from varve.public.sales"), "c");
  EXPECT_EQ(columns(fmt::format("from sales at (version => {}), sales s", first)), "a b c");
  EXPECT_EQ(Failure(fmt::format("from sales at (version => {})", first + 1)), "42P01");
  EXPECT_EQ(Failure("from sales at (version => 99)"), "22023");
  EXPECT_EQ(Failure("from sales at (version => -1)"), "22023");
  EXPECT_EQ(Failure(fmt::format("from sales at (version => {}.2)", first)), "22023");
  EXPECT_EQ(Failure("from sales at (timestamp => '2999-01-01')"), "22023");

  session_.as_of = first;
  EXPECT_EQ(columns("from sales"), "a");
  EXPECT_EQ(Rows("show tables"), "Sales");
  session_.as_of.reset();
  catalog_.Age(1000h);
  EXPECT_EQ(Failure(fmt::format("from sales at (version => {})", first)), "72000");
}

TEST_F(EngineTest, AtTimestampReadsInTheSessionsTimeZone) {
  catalog_.wall = std::chrono::sys_days(std::chrono::March / 1 / 2026) + 6h;
  Create("create table t (a int)");
  catalog_.wall += 24h;
  const std::string query = "from t at (timestamp => timestamp '2026-03-01 12:00')";
  EXPECT_EQ(Failure(query), "no error");
  session_.settings["timezone"] = "Asia/Tokyo";
  EXPECT_NE(Failure(query), "no error");
}

TEST_F(EngineTest, CatalogViews) {
  Create("create table t (a int not null, b decimal(12,2))");
  EXPECT_EQ(
      Rows("select table_catalog, table_schema, table_name from information_schema.tables where table_type <> 'VIEW'"),
      "varve|public|t");
  EXPECT_EQ(Rows("select column_name, data_type, is_nullable from information_schema.columns where table_name = 't'"),
            "a|integer|NO b|numeric|YES");
  EXPECT_EQ(Rows("select column_name, \"null\" from (describe t)"), "a|NO b|YES");
  const std::string oid = Rows("select oid from pg_catalog.pg_class where relname = 't'");
  EXPECT_EQ(Rows("select attname from pg_attribute where attrelid = " + oid), "a b");
  EXPECT_EQ(Rows("select current_database(), current_schema()"), "varve|public");
}

TEST_F(EngineTest, SystemTablesAreReadOnlyWhenRun) {
  int reads = 0;
  session_.system_tables().push_back({"numbers", {{"n", "BIGINT"}, {"note", "VARCHAR"}}, [&] {
                                        ++reads;
                                        std::vector<TextRow> rows(5000, {"2", std::nullopt});
                                        return rows;
                                      }});
  session_.system_tables().push_back(
      {"broken", {{"n", "BIGINT"}}, []() -> std::vector<TextRow> { throw Error(sqlstate::kUnavailable, "down"); }});
  engine_.Describe(QueryOf("from sys.numbers"), {}, Context());
  EXPECT_EQ(reads, 0);
  EXPECT_EQ(Rows("select sum(n), count(note) from sys.Numbers"), "10000|0");
  EXPECT_EQ(Rows("with c as not materialized (from sys.numbers) select count(*) from (from c union all from c)"),
            "10000");
  EXPECT_EQ(Failure("from sys.broken"), sqlstate::kUnavailable);
  EXPECT_EQ(Failure("from sys.missing"), "42P01");
}

TEST_F(EngineTest, SessionValuesDoNotOutliveTheirStatement) {
  session_.settings = {{"timezone", engine_.CheckSetting("timezone", "asia/tokyo")}, {"warehouse", "etl"}};
  const std::string query = "select now()::text, current_date, current_user, current_setting('TimeZone')";
  EXPECT_EQ(Rows(query), "2026-03-02 05:00:00+09|2026-03-02|ada|Asia/Tokyo");
  EXPECT_EQ(Rows("select pg_catalog.current_setting('warehouse'), pg_catalog.version() like '%Varve%'"), "etl|true");
  EXPECT_EQ(engine_.ParseTimestamp("2026-03-02 05:00", session_.settings), session_.now);

  session_.settings.clear();
  session_.client = ClientFacts("bo'b");
  EXPECT_EQ(Rows(query), "2026-03-01 20:00:00+00|2026-03-01|bo'b|UTC");
  EXPECT_EQ(CodeOf([&] { engine_.CheckSetting("timezone", "Mars/Olympus"); }), "22023");
  EXPECT_EQ(CodeOf([&] { engine_.CheckSetting("threads", "4"); }), "42704");
}

TEST_F(EngineTest, InsertYieldsTheTablesColumns) {
  Create("create table t (a int, b decimal(6,2), c text)");
  EXPECT_EQ(Rows("insert into t values ('1', 1.005, 2), (2, default, 'x')"), "1|1.01|2 2|NULL|x");
  EXPECT_EQ(Rows("insert into t (c, a) select 'x', 1.6"), "2|NULL|x");
  EXPECT_EQ(Rows("with s as (select 7 as B) insert into t by name from s"), "NULL|7.00|NULL");
  EXPECT_EQ(Rows("insert into t default values"), "NULL|NULL|NULL");
  EXPECT_EQ(Rows("insert into t values ($1, $2, $3)", {{.bytes = "5"}, {.bytes = "2.5"}, {}}), "5|2.50|NULL");
  EXPECT_EQ(Start("insert into t select null, null, null")->TableColumns()[1].type(), "DECIMAL(6,2)");
  EXPECT_EQ(Failure("insert into t values ('x', 1, 1)"), "22P02");
  EXPECT_EQ(Failure("insert into t (d) values (1)"), "42703");
  EXPECT_EQ(Failure("insert into t values (1)"), "42601");
  EXPECT_EQ(Failure("insert into missing values (1)"), "42P01");

  EXPECT_TRUE(Start("insert into t values (1, 2, 3)")->TablesRead().empty());
  EXPECT_EQ(Start("insert into t from t where false")->TablesRead().size(), 1);
}

TEST_F(EngineTest, ResultAsTableColumns) {
  const auto columns = Start("create table t (x) as select 1, null as y")->TableColumns();
  ASSERT_EQ(columns.size(), 2);
  EXPECT_EQ(columns[0].name(), "x");
  EXPECT_EQ(columns[1].type(), "INTEGER");
  EXPECT_EQ(CodeOf([&] { Start("select union_value(a := 1)")->TableColumns(); }), "0A000");
  EXPECT_EQ(CodeOf([&] { Start("select 1 a, 2 a")->TableColumns(); }), "42701");
}

TEST_F(EngineTest, PivotFindsItsColumnsInTheData) {
  const std::string pivot = "pivot (values ('b', 1), ('a', 2), ('b', 3), (null, 4)) v(k, n) on k using sum(n)";
  EXPECT_EQ(Rows(pivot), "2|4");
  EXPECT_EQ(engine_.Describe(QueryOf(pivot), {}, Context()).columns->at(1).name, "b");
  EXPECT_EQ(Start("create table t as " + pivot)->TableColumns().size(), 2);
}

TEST_F(EngineTest, CopiedSubplansKeepTheirTable) {
  Create("create table t (a int)");
  AddFile("t", 10, {});
  Rows("with c as not materialized (from t) select a from c union all select a + 1 from c");
  ASSERT_EQ(exchange_->fragments.size(), 2);
  EXPECT_EQ(exchange_->fragments[1].files.size(), 1);
}

TEST_F(EngineTest, ErrorsHaveTheirSqlstate) {
  Create("create table t (a int)");
  for (const auto& [text, code] :
       std::vector<std::pair<std::string, std::string>>{{"from missing", "42P01"},
                                                        {"from other.t", "42P01"},
                                                        {"select b from t", "42703"},
                                                        {"select rowid from t", "42703"},
                                                        {"select a from t, t u", "42702"},
                                                        {"select nonesuch(1)", "42883"},
                                                        {"select upper(1)", "42883"},
                                                        {"select 1::nonesuch", "42704"},
                                                        {"select a, count(*) from t", "42803"},
                                                        {"select 'x'::int", "22P02"},
                                                        {"select '2026-02-30'::date", "22008"},
                                                        {"select 2147483647 + range::int from range(2)", "22003"},
                                                        {"select (from range(2))", "21000"},
                                                        {"select $1", "42P02"},
                                                        {"select list(range) from range(100000000)", "53200"}}) {
    EXPECT_EQ(Failure(text), code) << text;
  }
  EXPECT_EQ(Rows("select 1"), "1");
}

TEST_F(EngineTest, LargeSortsSpill) {
  EXPECT_EQ(Rows("select sum(n) from (select row_number() over (order by hash(range)) n from range(4000000))"),
            "8000002000000");
}

TEST_F(EngineTest, AFailedScanNeverEndsWell) {
  Create("create table t (a int)");
  AddFile("t", 10, {});
  exchange_->failure = Error(sqlstate::kMissingFile, "gone");
  const auto cursor = Start("select count(*) from t");
  EXPECT_EQ(CodeOf([&] { cursor->NextChunk(); }), sqlstate::kMissingFile);
  EXPECT_EQ(CodeOf([&] { cursor->NextChunk(); }), sqlstate::kMissingFile);
}

TEST_F(EngineTest, CancellationGivesItsReason) {
  const auto cancel = std::make_shared<Cancellation>();
  session_.cancel = cancel;
  auto cursor = Start(kEndless);
  const std::jthread canceler([&] {
    std::this_thread::sleep_for(20ms);
    cancel->Cancel(Error(sqlstate::kOverloaded, "make room"));
  });
  EXPECT_EQ(CodeOf([&] { cursor->NextChunk(); }), sqlstate::kOverloaded);
  cursor.reset();
  EXPECT_EQ(Failure(kEndless), sqlstate::kOverloaded);
  session_.cancel.reset();
  EXPECT_EQ(Rows("select 1"), "1");
}

TEST_F(EngineTest, CursorsStreamSideBySideAndMoveBetweenThreads) {
  std::vector<std::unique_ptr<Cursor>> cursors(300);
  for (auto& cursor : cursors) cursor = Start("from range(1000000000000000)");
  for (int round = 0; round < 3; ++round) {
    std::jthread([&] {
      for (const auto& cursor : cursors) EXPECT_EQ(cursor->NextChunk()->GetValue(0, 0), round * STANDARD_VECTOR_SIZE);
    }).join();
  }
  Start(kEndless).reset();

  const auto cursor = Start("from range(5)");
  const std::vector formats = {pgtypes::Format::kText};
  std::string out;
  EXPECT_EQ(cursor->Encode(3, formats, out), 3);
  EXPECT_EQ(cursor->Encode(3, formats, out), 2);
  EXPECT_EQ(cursor->Encode(3, formats, out), 0);
  EXPECT_EQ(cursor->Encode(3, formats, out), 0);
}

TEST_F(EngineTest, ACursorHoldsItsSnapshotUntilItIsDestroyed) {
  Create("create table t (a int)");
  StatementContext context = Context();
  const std::weak_ptr<catalog::Snapshot> snapshot = context.snapshot;
  auto cursor = engine_.Execute(QueryOf("from t"), {}, std::move(context));
  Drain(*cursor);
  EXPECT_FALSE(snapshot.expired());
  cursor.reset();
  EXPECT_TRUE(snapshot.expired());
}

TEST_F(EngineTest, ExplainRunsOnlyWithAnalyze) {
  Create("create table t (a int)");
  AddFile("t", 10, {});
  const auto explain = [&](const std::string& text) {
    return fmt::to_string(fmt::join(engine_.Explain(ParseOne<Explain>(text), {}, Context()), "\n"));
  };
  EXPECT_TRUE(explain("explain select sum(a) from t").contains("1 of 1 files of t"));
  EXPECT_TRUE(exchange_->fragments.empty());
  const std::string analyzed = explain("explain analyze select sum(a) from t");
  EXPECT_TRUE(analyzed.contains("stolen") && analyzed.contains("Rows: 1")) << analyzed;
}

}  // namespace
}  // namespace varve::sql
