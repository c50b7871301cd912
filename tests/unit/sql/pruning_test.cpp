#include <random>

#include "unit/sql/engine_fixture.h"

namespace varve::sql {
namespace {

// Table t has one column, x. Each file is given as its values, and plain DuckDB tells which files hold a match.
class PruningTest : public EngineFixture {
 protected:
  void Load(const std::string& type, const std::vector<std::string>& files) {
    Create(fmt::format("create table t (x {})", type));
    Oracle(fmt::format("set TimeZone = '{}'; create table t (file int, x {})", kZone, type));
    Oracle("pragma disable_optimizer");  // Or it would share our mistakes with statistics.
    session_.settings["timezone"] = kZone;
    for (const std::string& values : files) {
      const size_t number = ids_.size();
      Oracle(fmt::format("insert into t select {}, unnest([{}])", number, values));
      const auto facts =
          Oracle(fmt::format("select min(x), max(x), count(*), count(x) from t where file = {}", number));
      const auto rows = facts->GetValue<int64_t>(2, 0);
      catalog::pb::ColumnStats stats;
      stats.set_column_id(1);
      stats.set_null_count(rows - facts->GetValue<int64_t>(3, 0));
      embedded::SetBounds(facts->GetValue(0, 0), facts->GetValue(1, 0), stats);
      ids_.push_back(AddFile("t", rows, {stats}));
    }
  }

  // The numbers of the files that are scanned. Fails the test if one with a matching row is not among them.
  std::string Scanned(const std::string& condition, const std::vector<pgtypes::Parameter>& parameters = {}) {
    exchange_->fragments.clear();
    Rows("select x from t where " + condition, parameters);
    std::string scanned;
    for (const Fragment& fragment : exchange_->fragments) {
      for (const auto& file : fragment.files)
        scanned += std::to_string(std::ranges::find(ids_, file.id()) - ids_.begin());
    }
    if (!parameters.empty()) return scanned;
    const auto needed = Oracle("select file from t where " + condition);
    for (size_t row = 0; row < needed->RowCount(); ++row) {
      EXPECT_TRUE(scanned.contains(needed->GetValue(0, row).ToString())) << condition << " scans " << scanned;
    }
    return scanned;
  }

  std::unique_ptr<duckdb::MaterializedQueryResult> Oracle(const std::string& text) {
    auto result = oracle_.Query(text);
    if (result->HasError()) result->ThrowError();
    return result;
  }

  static constexpr const char* kZone = "Pacific/Kiritimati";
  duckdb::DuckDB database_{nullptr};
  duckdb::Connection oracle_{database_};
  std::vector<catalog::FileId> ids_;
};

TEST_F(PruningTest, TruncatedDates) {
  Load("date", {"date '2025-02-01', date '2025-02-28'", "date '2025-03-01', date '2025-03-31'", "date '2025-04-01'"});
  EXPECT_EQ(Scanned("date_trunc('month', x) = date '2025-03-01'"), "1");
  EXPECT_EQ(Scanned("date_trunc('month', x) <= '2025-03-01'"), "01");
  EXPECT_EQ(Scanned("timestamp '2025-03-15 12:00' < date_trunc('month', x)"), "2");
}

TEST_F(PruningTest, TruncatedInstants) {
  Load("timestamptz",
       {"timestamptz '2025-02-28 23:59:59.999999'", "timestamptz '2025-03-01'", "timestamptz '2025-03-02'"});
  EXPECT_EQ(Scanned("date_trunc('day', x) = '2025-03-01'"), "1");
  EXPECT_EQ(Scanned("date_trunc('quarter', x) > '2025-01-01'"), "");
  EXPECT_EQ(Scanned("date_trunc('hour', x) >= date '2025-03-01'"), "12");
}

TEST_F(PruningTest, Integers) {
  Load("int", {"-300, -1", "0, 9", "10, 19, null", "7, 7", "null"});
  EXPECT_EQ(Scanned("x = 9"), "1");
  EXPECT_EQ(Scanned("x > 9"), "2");
  EXPECT_EQ(Scanned("-1 >= x"), "0");
  EXPECT_EQ(Scanned("x between 8 and 10"), "12");
  EXPECT_EQ(Scanned("x <> 7"), "012");
  EXPECT_EQ(Scanned("x in (-5, 15, null)"), "02");
  EXPECT_EQ(Scanned("x in (-5, -7, -9, -11, 13, 15, 17)"), "02");
  EXPECT_EQ(Scanned("x < 0 or x is null"), "024");
  EXPECT_EQ(Scanned("(x > 10 and x < 12) or x = -2"), "02");
  EXPECT_EQ(Scanned("x is not null"), "0123");
  EXPECT_EQ(Scanned("x is distinct from 7"), "0124");
  EXPECT_EQ(Scanned("x is not distinct from null"), "24");
  EXPECT_EQ(Scanned("x = 1000"), "");
  EXPECT_EQ(Scanned("x > $1", {{.bytes = "9"}}), "2");

  std::string many = "x in (11";
  for (int i = 0; i < 2000; ++i) many += fmt::format(", {}", 13 + 2 * i);
  EXPECT_EQ(Scanned(many + ")"), "2");
}

TEST_F(PruningTest, NullIsDistinctFromTheOnlyValue) {
  Load("int", {"7, null", "7"});
  EXPECT_TRUE(Scanned("x is distinct from 7 or x = 5").contains("0"));
}

TEST_F(PruningTest, ListParameters) {
  Load("int", {"1", "2", "3"});
  EXPECT_EQ(Scanned("x = any($1)", {{.bytes = "{1,3,NULL}"}}), "02");
}

TEST_F(PruningTest, CastDecimals) {
  Load("decimal(12,2)", {"-0.26", "-0.24", "0.25", "0.27"});
  EXPECT_EQ(Scanned("x < 0.251"), "012");
  EXPECT_EQ(Scanned("x > -0.251"), "123");
  Scanned("x::decimal(12,1) = 0.3");
}

TEST_F(PruningTest, NanIsHighestAndZeroHasNoSign) {
  Load("double", {"7, 'nan'::double, 7", "'-0.0'::double", "'-inf'::double, -1", "7"});
  EXPECT_EQ(Scanned("x > 100"), "0");
  EXPECT_EQ(Scanned("x <> 7"), "012");
  EXPECT_EQ(Scanned("x = 'nan'"), "0");
  EXPECT_EQ(Scanned("x = 0"), "1");
  EXPECT_EQ(Scanned("x < 0"), "2");
}

TEST_F(PruningTest, CutStrings) {
  const std::string stem = std::string(embedded::kMaxBoundBytes - 1, 'a') + "é" + std::string(235, 'a');
  Load("text", {"'" + stem + "b'", "'" + stem + "y'", "'Apple', 'Banana'", "'b', 'bz'", "''"});
  EXPECT_EQ(Scanned("x = '" + stem + "y'"), "01");
  EXPECT_EQ(Scanned("x > '" + stem + "c'"), "013");
  EXPECT_EQ(Scanned("x <> '" + stem + "b'"), "01234");
  EXPECT_EQ(Scanned("x like 'b%'"), "3");
  EXPECT_EQ(Scanned("x like 'B_n%'"), "2");
  EXPECT_EQ(Scanned("starts_with(x, 'bz') or x = ''"), "34");
  EXPECT_EQ(Scanned("x = 'apple' collate nocase"), "01234");
  Scanned("x ilike 'a%'");
}

TEST_F(PruningTest, BlobsWithoutAnUpperBound) {
  Load("blob", {"repeat('\\xff'::blob, 100)", "'\\x00'::blob"});
  EXPECT_EQ(Scanned("x > repeat('\\xff'::blob, 99)"), "0");
}

TEST_F(PruningTest, AFileWithoutStatisticsMayHoldAnything) {
  Load("int", {"7"});
  ids_.push_back(AddFile("t", 2, {}));
  EXPECT_EQ(Scanned("x is null"), "1");
  EXPECT_EQ(Scanned("x > 7"), "1");
}

TEST_F(PruningTest, CastTimestamps) {
  Load("timestamp", {"'1969-12-31 23:00'", "'2026-03-01 00:00', '2026-03-01 23:59'", "'2026-03-05'", "'infinity'"});
  EXPECT_EQ(Scanned("x::date = date '2026-03-01'"), "1");
  EXPECT_EQ(Scanned("x::date <= date '1969-12-31'"), "0");
  EXPECT_EQ(Scanned("x >= timestamptz '2026-03-04 10:00:00+00'"), "23");
  EXPECT_EQ(Scanned("x <= timestamptz '2026-02-28 10:00:00+00'"), "01");
  Scanned("x::date >= date 'infinity'");
}

TEST_F(PruningTest, CastDates) {
  Load("date", {"'1969-12-31'", "'2026-03-01'", "'2026-03-05'"});
  EXPECT_EQ(Scanned("x > timestamp '2026-03-02 12:00'"), "2");
  EXPECT_EQ(Scanned("x < timestamp '1969-12-31 12:00'"), "0");
  EXPECT_EQ(Scanned("x = timestamptz '2026-02-28 10:00:00+00'"), "1");
}

TEST_F(PruningTest, RandomConditionsNeverLoseAFile) {
  std::mt19937 random(1);
  const auto pick = [&](std::initializer_list<const char*> choices) {
    return std::string(choices.begin()[random() % choices.size()]);
  };
  const auto value = [&] { return pick({"-128", "-1", "0", "1", "2", "3", "127", "null", "1.5", "300"}); };
  const auto condition = [&](this const auto& self, int depth) -> std::string {
    const std::string x = pick({"x", "x", "x", "x::bigint", "x::double", "x::int + 1"});
    switch (random() % (depth == 0 ? 4 : 7)) {
      case 0:
        return x + pick({" is null", " is not null"});
      case 1:
        return x + pick({" in (", " not in ("}) + value() + ", " + value() + ")";
      case 2:
        return x + pick({" between ", " not between "}) + value() + " and " + value();
      case 3:
        return x + pick({" = ", " <> ", " < ", " <= ", " > ", " >= ", " is distinct from ", " is not distinct from "}) +
               value();
      case 4:
        return "not (" + self(depth - 1) + ")";
      default:
        return "(" + self(depth - 1) + ")" + pick({" and ", " or "}) + "(" + self(depth - 1) + ")";
    }
  };
  Load("tinyint", {"-128, -1", "0", "1, null", "2, 3", "127", "null", "-1, 0, 1, 2"});
  size_t scanned = 0;
  constexpr size_t kConditions = 1500;
  for (size_t i = 0; i < kConditions; ++i) scanned += Scanned(condition(3)).size();
  EXPECT_LT(scanned, kConditions * ids_.size() * 9 / 10);
}

}  // namespace
}  // namespace varve::sql
