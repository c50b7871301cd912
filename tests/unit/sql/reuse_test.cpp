// What needs a clock or a catalog that the test controls. The rest is in tests/integration/reuse/test_reuse.py.

#include "engine_fixture.h"
#include "sql/reuse/first_sights.h"

namespace varve::sql {
namespace {

class ReuseTest : public EngineFixture {
 protected:
  ReuseTest() {
    session_.settings = {{kReuseSetting, "on"}, {kTimeZoneSetting, "Asia/Kathmandu"}};
    session_.cancel = std::make_shared<Cancellation>();
    session_.before_planning = [this] { ++plans_; };
    Create("CREATE TABLE sales (k INT)");
    AddKeys(1, 1000);
  }

  void AddKeys(int min, int max) {
    catalog::pb::ColumnStats stats;
    stats.set_column_id(1);
    stats.set_null_count(0);
    embedded::SetBounds(duckdb::Value::INTEGER(min), duckdb::Value::INTEGER(max), stats);
    AddFile("sales", 10, {stats});
  }

  std::string Answer(const std::string& text) { return Drain(*reusing_.Answer(QueryOf(text), {}, Context())); }

  Engine reusing_{{.scratch_dir = scratch_.path(), .memory_bytes = 64 << 20, .reuse_bytes = 1 << 20}};
  int plans_ = 0;
};

TEST(FirstSightsTest, NewQueriesAreKeptWhileTheyAreFewOrResultsAreUsed) {
  FirstSights sights;
  Instant now = Now();
  uint64_t last_query = 0;
  const auto count_kept = [&](int queries) {
    int kept = 0;
    for (; queries > 0; --queries) kept += sights.IsWorthKeeping(++last_query, now) ? 1 : 0;
    return kept;
  };
  EXPECT_EQ(count_kept(5000), FirstSights::kMostCredit);
  EXPECT_TRUE(sights.IsWorthKeeping(last_query - 100, now));
  now += 2s;
  EXPECT_EQ(count_kept(5000), 2 * FirstSights::kCreditPerSecond);
  sights.NoteHit();
  EXPECT_EQ(count_kept(5000), FirstSights::kCreditPerHit);
  now += 24h;
  EXPECT_EQ(count_kept(5000), FirstSights::kMostCredit);
}

TEST_F(ReuseTest, InAFloodOfNewQueriesOneThatRepeatsIsStillKeptAndVoided) {
  int next = 0;
  const auto new_query = [&] { return fmt::format("SELECT sum(k) FROM sales WHERE k <> {}", ++next); };
  // Until one had to run twice.
  std::string query;
  do {
    ASSERT_LT(next, 100'000);
    for (int i = 0; i < 500; ++i) Answer(query = new_query());
    plans_ = 0;
    Answer(query);
  } while (plans_ == 0);
  Answer(query);
  EXPECT_EQ(plans_, 1);
  AddKeys(1, 1000);
  Answer(query);
  Answer(query);
  EXPECT_EQ(plans_, 2);
}

TEST_F(ReuseTest, AResultAboutTodayHoldsUntilTheSessionsMidnight) {
  const std::string query = "SELECT current_date, today(), sum(k) FROM sales";
  const Timestamp midnight = std::chrono::sys_days(std::chrono::March / 2 / 2026) + 18h + 15min;
  for (const Duration earlier : {Duration(23h), Duration(1)}) {
    session_.now = midnight - earlier;
    EXPECT_EQ(Answer(query), "2026-03-02|2026-03-02|NULL");
    EXPECT_EQ(plans_, 1);
  }
  session_.now = midnight;
  EXPECT_EQ(Answer(query), "2026-03-03|2026-03-03|NULL");
}

TEST_F(ReuseTest, AnAgeIsScannedAgainTheNextDay) {
  const std::string query = "SELECT max(age(TIMESTAMP '2020-01-01' + to_days(k))) FROM sales";
  for (int day = 0; day < 2; ++day, session_.now += 24h) {
    Answer(query);
    EXPECT_EQ(exchange_->fragments.back().files.size(), 1U);
  }
}

TEST_F(ReuseTest, RisingBoundsSeldomChangeAPartialAggregatesKey) {
  const std::string query = "SELECT count(DISTINCT k), sum(k) FROM sales";
  Answer(query);
  int full_scans = 0;
  for (int max = 1010; max <= 2000; max += 10) {
    AddKeys(max - 9, max);
    Answer(query);
    full_scans += exchange_->fragments.back().files.size() > 1 ? 1 : 0;
  }
  EXPECT_LE(full_scans, 10) << "of 100 loads that doubled the range";
}

}  // namespace
}  // namespace varve::sql
