#include <gtest/gtest.h>

#include <string>

#include "base/error.h"
#include "sql/statement.h"

namespace varve::sql {
namespace {

template <typename Body>
Body One(std::string_view text) {
  const std::vector<Statement> statements = Parse(text);
  EXPECT_EQ(statements.size(), 1) << text;
  return std::get<Body>(statements.at(0).body);
}

std::string CodeOf(std::string_view text) {
  try {
    Parse(text);
    return "accepted";
  } catch (const Error& error) {
    return error.code();
  }
}

std::string Setting(std::string_view text) {
  const auto set = One<Set>(text);
  return fmt::format("{}{}={}", set.local ? "local " : "", set.name, set.value.value_or("<default>"));
}

TEST(Parse, SplitsOnlyAtSemicolonsThatAreTokens) {
  const auto statements = Parse("; select ';' /* ; */, $$;$$ as \";\" -- ;\n ;; begin; set a = ';' -- end");
  ASSERT_EQ(statements.size(), 3);
  EXPECT_TRUE(std::holds_alternative<Query>(statements[0].body));
  EXPECT_EQ(statements[1].text, "begin");
  EXPECT_EQ(std::get<Set>(statements[2].body).value, ";");
  EXPECT_TRUE(Parse(" -- a driver's ping").empty());
  EXPECT_TRUE(Parse("").empty());
}

TEST(Parse, Settings) {
  EXPECT_EQ(Setting("SET Statement_Timeout = '30s'"), "statement_timeout=30s");
  EXPECT_EQ(Setting("set local result_reuse to OFF"), "local result_reuse=off");
  EXPECT_EQ(Setting("set session extra_float_digits=-3"), "extra_float_digits=-3");
  EXPECT_EQ(Setting("set a.b = 1.5e-3/*c*/"), "a.b=1.5e-3");
  EXPECT_EQ(Setting("set request_id = 'it''s'"), "request_id=it's");
  EXPECT_EQ(Setting("set request_id = E'a\\tb'"), "request_id=a\tb");
  EXPECT_EQ(Setting("set search_path = \"$User\", public"), "search_path=\"$User\", public");
  EXPECT_EQ(Setting("set as_of = timestamp '2026-03-01'"), "as_of=2026-03-01");
  EXPECT_EQ(Setting("set time zone 'Asia/Tokyo'"), "timezone=Asia/Tokyo");
  EXPECT_EQ(Setting("set time zone local"), "timezone=<default>");
  EXPECT_EQ(Setting("set as_of to default"), "as_of=<default>");
  EXPECT_EQ(Setting("set names 'UTF8'"), "client_encoding=UTF8");
  EXPECT_EQ(Setting("reset all"), "all=<default>");
  EXPECT_EQ(Setting("set session authorization default"), "session_authorization=<default>");
  EXPECT_EQ(Setting("set local session authorization 'ada'"), "local session_authorization=ada");
  const auto [modes, sets_defaults] = One<SetTransaction>("set transaction isolation level read committed, read only");
  EXPECT_TRUE(modes.isolation == "read committed" && modes.read_only == true && !sets_defaults);
  EXPECT_TRUE(One<SetTransaction>("set session characteristics as transaction read only").sets_defaults);
  EXPECT_EQ(One<Show>("show transaction isolation level").name, "transaction_isolation");
  EXPECT_EQ(One<Show>("SHOW \"TimeZone\"").name, "timezone");
  One<Query>("show tables");
}

TEST(Parse, TransactionsAndCursors) {
  EXPECT_FALSE(One<Begin>("begin work isolation level repeatable read").modes.read_only);
  EXPECT_TRUE(
      One<Begin>("start transaction isolation level serializable, read only, deferrable").modes.read_only.value());
  One<Commit>("end transaction");
  One<Rollback>("abort");
  const auto declare = One<DeclareCursor>("declare \"C\" binary no scroll cursor without hold for select $1");
  EXPECT_EQ(declare.name, "C");
  EXPECT_TRUE(declare.binary);
  EXPECT_EQ(One<Fetch>("fetch forward 20 from C").count, 20);
  EXPECT_EQ(One<Fetch>("fetch C").cursor, "c");
  EXPECT_EQ(One<Fetch>("move all in c").count, std::nullopt);
  EXPECT_EQ(One<CloseCursor>("close all").name, std::nullopt);
  EXPECT_EQ(One<Deallocate>("deallocate prepare _pg3_0").name, "_pg3_0");
  One<DiscardAll>("discard all");
  EXPECT_TRUE(One<Explain>("explain (analyze, format text) select 1").analyze);
  EXPECT_FALSE(One<Explain>("explain (select 1)").analyze);
}

TEST(Parse, CreateTable) {
  const auto create = One<CreateTable>(
      "create table if not exists public.\"Sales\" (id int8 not null, price numeric(12,2), tags json[]) "
      "with (Cluster_By = 'id', file_rows = 10)");
  EXPECT_EQ(create.table.name, "Sales");
  EXPECT_TRUE(create.if_not_exists);
  ASSERT_EQ(create.columns.size(), 3);
  EXPECT_TRUE(create.columns[0].not_null());
  EXPECT_FALSE(create.columns[1].not_null());
  EXPECT_EQ(create.columns[1].type(), "DECIMAL(12,2)");
  EXPECT_EQ(create.columns[2].type(), "JSON[]");
  EXPECT_EQ(create.columns[2].id(), 3);
  EXPECT_EQ(create.options, (OptionList{{"cluster_by", "id"}, {"file_rows", "10"}}));

  const auto as = One<CreateTable>("create or replace table t (a) with (file_rows = 1) as with c as (select 1) from c");
  EXPECT_TRUE(as.or_replace && as.as && as.columns.empty());
  EXPECT_EQ(as.options.size(), 1);
}

TEST(Parse, TablesAndWarehouses) {
  EXPECT_EQ(One<SetTableOptions>("alter table t set (retention = '30d', auto_compact = false)").options,
            (OptionList{{"retention", "30d"}, {"auto_compact", "false"}}));
  EXPECT_EQ(One<SetTableOptions>("alter table t reset (retention)").options, (OptionList{{"retention", std::nullopt}}));
  EXPECT_TRUE(One<DropTable>("drop table if exists varve.public.t cascade").if_exists);
  EXPECT_EQ(One<Truncate>("truncate table T").table.name, "T");
  EXPECT_EQ(One<Insert>("with c as (select 1 a) insert into t by name from c").table.name, "t");

  const auto copy = One<CopyIn>("copy t (a, b) from stdin with csv header delimiter as ';'");
  EXPECT_EQ(copy.columns.size(), 2);
  EXPECT_TRUE(copy.format.kind == pgtypes::CopyFormat::Kind::kCsv && copy.format.header &&
              copy.format.delimiter == ';');
  EXPECT_EQ(One<CopyIn>("copy t from stdin (format CSV, header, delimiter ';')").format, copy.format);
  EXPECT_EQ(One<CopyIn>("copy t from 's3://b/*.pq'").location, "s3://b/*.pq");
  EXPECT_EQ(One<CopyOut>("copy (select 1) to stdout").format.delimiter, '\t');

  EXPECT_EQ(One<WarehouseChange>("create warehouse ETL size = 8").name, "etl");
  EXPECT_EQ(One<WarehouseChange>("alter warehouse main set min_size = 8, MAX_SIZE = 96").options,
            (OptionList{{"min_size", "8"}, {"max_size", "96"}}));
  EXPECT_EQ(One<WarehouseChange>("drop warehouse etl").verb, WarehouseChange::Verb::kDrop);
}

TEST(Parse, RefusesWhatWouldNotBeHonoured) {
  for (const char* text : {"create table t (a int references u on delete cascade)",
                           "create table t (a int check (a > 0) not enforced)",
                           "create table t (a int default random())",
                           "create table t (a int, b as (a + 1))",
                           "create table t (a text collate nocase)",
                           "create table t (a union(b int))",
                           "create table t (a struct(b variant)[])",
                           "create view v as select $1",
                           "create view v as pivot t on a",
                           "create materialized view v as select 1 with no data",
                           "insert into t values (1) on conflict do nothing",
                           "insert or replace into t values (1)",
                           "insert into t values (1) returning *",
                           "explain analyze insert into t values (1)",
                           "alter table t add column c text default now()",
                           "alter table t add check (a > 0) not valid",
                           "alter table t alter c type text using c || 1",
                           "alter table t alter c set default 1 + 1",
                           "alter table t owner to me",
                           "drop table a, b",
                           "delete from t returning a",
                           "begin isolation level serializable",
                           "listen news",
                           "fetch backward 1 from c",
                           "select $name",
                           "copy t from 'data.csv'",
                           "copy t to 'data.csv'",
                           "copy (select 1) to 'data.csv'",
                           "attach ':memory:' as other",
                           "pragma version",
                           "call range(1)",
                           "set global threads = 1",
                           "set variable x = 1",
                           "use memory",
                           "checkpoint"}) {
    EXPECT_EQ(CodeOf(text), sqlstate::kNotSupported) << text;
  }
}

TEST(Parse, BadSyntaxAndNames) {
  for (const char* text :
       {"selec 1", "select 1; set a = 'unfinished", "begin /* unfinished", "commit now", "set a", "fetch 1.5 c",
        "explain", "create table t (a int", "alter table t set (a = 1, a = 2)", "drop table", "drop warehouse a b"}) {
    EXPECT_EQ(CodeOf(text), sqlstate::kSyntaxError) << text;
  }
  EXPECT_EQ(CodeOf(std::string_view("begin\0; drop table t", 20)), sqlstate::kSyntaxError);
  EXPECT_EQ(CodeOf("create table t (a int, A int)"), sqlstate::kDuplicateColumn);
  EXPECT_EQ(CodeOf("create table pg_catalog.t (a int)"), sqlstate::kNotAllowed);
  EXPECT_EQ(CodeOf("create schema information_schema"), sqlstate::kNotAllowed);
  EXPECT_EQ(CodeOf("insert into sys.files values (1)"), sqlstate::kNotAllowed);
}

TEST(Parse, Limits) {
  std::string sum = "select 1";
  for (int i = 0; i < 100'000; ++i) sum += "+1";
  EXPECT_EQ(CodeOf(sum), sqlstate::kTooComplex);
  EXPECT_EQ(CodeOf("select " + std::string(100'000, '(') + "1" + std::string(100'000, ')')), sqlstate::kTooComplex);
  EXPECT_EQ(CodeOf("select 1" + std::string(16 << 20, ' ')), sqlstate::kLimitExceeded);
  EXPECT_EQ(CodeOf("select $70000"), sqlstate::kLimitExceeded);
}

TEST(Parse, WithQueriesCannotMultiplyWithoutBound) {
  const auto listed = [](int count) {
    std::string text = "with c as (select 1)";
    for (int i = 1; i < count; ++i) text += fmt::format(", c{} as not materialized (select 1)", i);
    return text + " from c";
  };
  const auto nested = [](int depth) {
    std::string text = "select 1";
    for (int i = 0; i < depth; ++i) text = fmt::format("with c as ({}) from c", text);
    return text;
  };
  EXPECT_EQ(CodeOf(listed(100)), "accepted");
  EXPECT_EQ(CodeOf(listed(3000)), sqlstate::kTooComplex);
  EXPECT_EQ(CodeOf(nested(6)), "accepted");
  EXPECT_EQ(CodeOf(nested(40)), sqlstate::kTooComplex);
}

}  // namespace
}  // namespace varve::sql
