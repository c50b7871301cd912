#include <future>
#include <latch>

#include "embedded/order_key.h"
#include "load/write/parquet_format.h"
#include "support/eventually.h"
#include "unit/load/load_fixture.h"

namespace varve::load {
namespace {

using duckdb::Value;
using LoadRowsTest = LoadFixture;

TEST_F(LoadRowsTest, EveryTypeThatATableAcceptsReadsBackExactly) {
  size_t accepted = 0;
  for (const std::string& name : Query("FROM test_all_types()")->names) {
    SCOPED_TRACE(name);
    // Repeated, so that both plain and dictionary pages are written.
    for (const int copies : {1, 3000}) {
      try {
        CreateAs(fmt::format("SELECT \"{}\" FROM test_all_types(), range({})", name, copies));
      } catch (const Error& error) {
        EXPECT_EQ(name, "union") << error.what();
        EXPECT_EQ(error.code(), sqlstate::kNotSupported);
        break;
      }
      EXPECT_TRUE(ScanAll() == Expected("FROM t"));
      ++accepted;
    }
  }
  EXPECT_GT(accepted, 80);
}

TEST_F(LoadRowsTest, KeepsWhatParquetWouldRound) {
  CreateAs(
      "SELECT INTERVAL '-1 month 2 days -0.000001 seconds' a, TIMETZ '01:02:03.456789-07:30' b, "
      "TIMESTAMP_NS '2026-01-02 03:04:05.123456789' c, [9007199254740993::HUGEINT] d, {'x': INTERVAL 1 MICROSECOND} e, "
      "(i % 2 - 0.5)::DOUBLE * 0 f, '{\"k\": 1}'::JSON g, '01:02:03.123456789'::TIME_NS h FROM range(100) r(i)");
  EXPECT_EQ(ScanAll(), Expected("FROM t"));
}

TEST_F(LoadRowsTest, DeltaEncodingKeepsValuesOfEveryWidth) {
  for (const int rows : {1, 2, 33, 257, 2049, 2050, 9000}) {
    CreateAs(fmt::format(
        "SELECT h, (h::HUGEINT - (1::HUGEINT << 63))::BIGINT l, (h >> (i // 140 % 64)) w, (h >> 32)::UINTEGER u, "
        "((h >> 32)::BIGINT - 2147483648)::INT n, [-2147483648 + i, 2147483647 - i][i % 2 + 1]::INT e, "
        "((h >> 48)::INT - 32768)::SMALLINT s, (h >> 56)::UTINYINT t, if(i // 2100 % 2 = 0 OR h % 5 = 0, NULL, h) o, "
        "h / 7 d, (h / 7)::FLOAT f, if(h % 3 = 0, NULL, repeat('x', i % 3) || h) v, [h, NULL, h >> 9] a "
        "FROM (SELECT i, hash(i) h FROM range({}) r(i))",
        rows));
    EXPECT_TRUE(ScanAll() == Expected("FROM t")) << rows;
  }
}

TEST_F(LoadRowsTest, DictionariesKeepRunsOfEveryLength) {
  for (const int rows : {5, 31, 32, 33, 640, 4097, 130000}) {
    CreateAs(fmt::format(
        "SELECT run % 2 = 0 b, if(run % 3 = 0, NULL, i % 7 = 0) n, run::SMALLINT s, if(run % 2 = 0, 7, h % 300) m, "
        "(h % 4000) << 50 w, repeat('ab', run % 12) || run % 5 t, if(run % 5 = 0, NULL, 'code ' || h % 20000) c, "
        "['0', '-0', 'nan', '1.5'][run % 4 + 1]::DOUBLE d, md5((run % 9)::VARCHAR)::UUID u, NULL::VARCHAR e "
        "FROM (SELECT i, hash(i) h, floor(sqrt(i))::INT run FROM range({}) r(i))",
        rows));
    EXPECT_TRUE(ScanAll() == Expected("FROM t")) << rows;
  }
}

// Scans skip row groups by these.
TEST_F(LoadRowsTest, ChunksHaveTheBoundsThatDuckDbsWriterGives) {
  const std::string ours = dir_.path() / "ours.parquet";
  const std::string theirs = dir_.path() / "theirs.parquet";
  const auto bounds_in = [&](const std::string& path) {
    return Expected(fmt::format(
        "SELECT path_in_schema, type, num_values, stats_null_count, stats_min_value, stats_max_value, min_is_exact, "
        "max_is_exact FROM parquet_metadata('{}')",
        path));
  };
  for (const int copies : {1, 100}) {
    CreateAs(fmt::format(
        "SELECT bool, tinyint, smallint, int, bigint, utinyint, usmallint, uint, ubigint, date, time, timestamp, "
        "timestamp_ns, timestamp_tz, float, double, dec_4_1, dec_9_4, dec_18_6, dec38_10, uuid, varchar, blob, "
        "repeat(varchar, 99) long, if(bool, 'nan'::DOUBLE, 1) nan, NULL::INT none, int_array "
        "FROM test_all_types(), range({})",
        copies));
    ReplaceFile(ours, *store_->Get(catalog::DataKey(files_[0].file().id())));
    Query(fmt::format("COPY t TO '{}' (PARQUET_VERSION V2)", theirs));
    EXPECT_EQ(bounds_in(ours), bounds_in(theirs));
  }
}

TEST_F(LoadRowsTest, ZeroRowsMakeNoFile) {
  CreateAs("SELECT 1 a WHERE false");
  target_.table.options.add_cluster_by(1);
  Insert("FROM t");
  EXPECT_TRUE(files_.empty());
  EXPECT_TRUE(store_->List("", "", 10).empty());
}

TEST_F(LoadRowsTest, SortsAcrossRowGroupsAndCutsFilesAtFileRows) {
  target_.table.options.add_cluster_by(2);
  target_.table.options.add_cluster_by(1);
  target_.table.options.set_file_rows(kRowGroupRows + 7);
  CreateAs(fmt::format("SELECT i, (hash(i) % 50)::INT k FROM range({}) r(i)", 2 * kRowGroupRows + 20));
  ASSERT_EQ(files_.size(), 3);
  EXPECT_EQ(files_[0].file().row_count(), kRowGroupRows + 7);
  EXPECT_EQ(files_[1].file().row_groups(), 2);
  EXPECT_EQ(files_[2].file().row_count(), 6);
  EXPECT_TRUE(ScanAll() == Expected("FROM t ORDER BY k, i"));
}

TEST_F(LoadRowsTest, WritesManySmallFilesInOrder) {
  target_.table.options.set_file_rows(10);
  CreateAs("SELECT i, [i, i + 1] l, 'row number ' || i s FROM range(5000) r(i)");
  ASSERT_EQ(files_.size(), 500);
  EXPECT_EQ(store_->List("", "", 1000).size(), 500);
  EXPECT_EQ(ScanAll(), Expected("FROM t"));
}

TEST_F(LoadRowsTest, WideRowsMakeShortRowGroupsAndFilesOfTheTargetSize) {
  Create("(i BIGINT, s VARCHAR)");
  Insert("SELECT i, string_agg(sha256((i * 64 + j)::VARCHAR), '') FROM range(45000) r(i), range(64) q(j) GROUP BY i");
  ASSERT_EQ(files_.size(), 2);
  EXPECT_GE(files_[0].file().bytes(), kFileBytes);
  EXPECT_LT(files_[0].file().bytes(), 2 * kFileBytes);
  EXPECT_GT(files_[0].file().row_groups(), 2);
  EXPECT_EQ(files_[0].file().row_count() + files_[1].file().row_count(), 45000);
}

TEST_F(LoadRowsTest, StatisticsAreExactOrSayThatTheyAreNot) {
  CreateAs(
      "SELECT (i - 5)::INT n, [7, 'nan'::DOUBLE, NULL][i % 3 + 1] x, repeat('a', 300) || ['b', 'y'][i % 2 + 1] s, "
      "NULL::DATE d FROM range(300000) r(i)");
  ASSERT_EQ(files_.size(), 1);
  const auto& stats = files_[0].stats();
  EXPECT_EQ(stats[0].min(), embedded::OrderKey(Value::INTEGER(-5)));
  EXPECT_EQ(stats[0].max(), embedded::OrderKey(Value::INTEGER(299994)));
  EXPECT_FALSE(stats[0].inexact());
  EXPECT_NEAR(stats[0].distinct_count(), 300000, 100000);
  EXPECT_EQ(stats[1].min(), embedded::OrderKey(Value::DOUBLE(7)));
  EXPECT_EQ(stats[1].max(), embedded::OrderKey(Value::DOUBLE(NAN)));
  EXPECT_EQ(stats[1].null_count(), 100000);
  EXPECT_TRUE(stats[2].inexact());
  EXPECT_LE(stats[2].min(), std::string(300, 'a') + 'b');
  EXPECT_GE(stats[2].max(), std::string(300, 'a') + 'y');
  EXPECT_EQ(stats[2].distinct_count(), 2);
  EXPECT_FALSE(stats[3].has_min());
  EXPECT_EQ(stats[3].null_count(), 300000);
}

TEST_F(LoadRowsTest, OtherToolsReadTheFilesAndSeeFieldIds) {
  Create("(a INT, b VARCHAR)");
  target_.table.columns[1].set_id(9);
  Insert("SELECT 1, 'x'");
  const std::string path = dir_.path() / "copy.parquet";
  ReplaceFile(path, *store_->Get(catalog::DataKey(files_[0].file().id())));
  EXPECT_EQ(Expected(fmt::format("FROM '{}'", path)), Lines{"1|x"});
  EXPECT_EQ(Expected(fmt::format("SELECT name, field_id FROM parquet_schema('{}') OFFSET 1", path)),
            (Lines{"a|1", "b|9"}));
}

TEST_F(LoadRowsTest, RefusesNullInANotNullColumn) {
  Create("(a BIGINT)");
  target_.table.columns[0].set_not_null(true);
  EXPECT_EQ(ErrorOf([&] { Insert("SELECT nullif(i, 5) FROM range(400000) r(i)"); }),
            "23502 null value in column \"a\" violates not-null constraint");
}

TEST_F(LoadRowsTest, AnErrorOfTheQueryKeepsItsSqlStateThroughTheSort) {
  struct Failing : QueryCursor {
    using QueryCursor::QueryCursor;
    duckdb::DataChunk* NextChunk() override { throw Error(sqlstate::kUnavailable, "no worker answered"); }
  } rows(Query("SELECT 1"));
  Create("(a INT)");
  target_.table.options.add_cluster_by(1);
  EXPECT_EQ(ErrorOf([&] { loader_.WriteRows(rows, target_, cancel_); }), "57P03 no worker answered");
}

TEST_F(LoadRowsTest, ACancelEndsASortThatWouldNot) {
  struct Endless : QueryCursor {
    using QueryCursor::QueryCursor;
    duckdb::DataChunk* NextChunk() override {
      if (++calls == 100) cancel->Cancel(Error(sqlstate::kCanceled, "timed out"));
      return chunk = chunk != nullptr ? chunk : QueryCursor::NextChunk();
    }
    Cancellation* cancel = nullptr;
    duckdb::DataChunk* chunk = nullptr;
    int calls = 0;
  } rows(Query("SELECT 1"));
  rows.cancel = &cancel_;
  Create("(a INT)");
  target_.table.options.add_cluster_by(1);
  EXPECT_EQ(ErrorOf([&] { loader_.WriteRows(rows, target_, cancel_); }), "57014 timed out");
}

TEST_F(LoadRowsTest, AFailedUploadFailsTheLoadAndLeavesNoScratchFile) {
  struct Down : testing::MemoryStore {
    void PutFile(const std::string&, const std::filesystem::path&) override {
      throw Error(sqlstate::kUnavailable, "the store is down");
    }
  };
  const std::filesystem::path scratch = dir_.path() / "own";
  Loader loader({.scratch_dir = scratch, .threads = 2}, std::make_shared<Down>());
  Create("(a BIGINT)");
  target_.table.options.set_file_rows(10);
  QueryCursor rows(Query("FROM range(10000)"));
  EXPECT_EQ(ErrorOf([&] { loader.WriteRows(rows, target_, cancel_); }), "57P03 the store is down");
  for (const auto& entry : std::filesystem::recursive_directory_iterator(scratch)) EXPECT_TRUE(entry.is_directory());
}

TEST_F(LoadRowsTest, ALoadWithStuckUploadsDoesNotHoldUpAnother) {
  struct Stuck : testing::MemoryStore {
    void PutFile(const std::string& key, const std::filesystem::path& file) override {
      if (key != catalog::DataKey(9999)) {
        ++stuck;
        release.wait();
      }
      MemoryStore::PutFile(key, file);
    }
    std::atomic<int> stuck = 0;
    std::latch release{1};
  };
  const auto store = std::make_shared<Stuck>();
  Loader loader({.scratch_dir = dir_.path(), .threads = 2}, store);
  Create("(a BIGINT)");
  target_.table.options.set_file_rows(1);
  QueryCursor many(Query("FROM range(1000)"));
  QueryCursor one(Query("FROM range(1)"));
  auto large = std::async(std::launch::async, [&] { return loader.WriteRows(many, target_, cancel_); });
  EXPECT_TRUE(test::Eventually([&] { return store->stuck >= 100; }));
  EXPECT_EQ(loader.WriteRows(one, {target_.table, [] { return 9999; }}, cancel_).size(), 1);
  store->release.count_down();
  EXPECT_EQ(large.get().size(), 1000);
}

}  // namespace
}  // namespace varve::load
