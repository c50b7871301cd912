#include <duckdb/planner/filter/constant_filter.hpp>

#include <fstream>

#include "catalog/files/masked_file.h"
#include "columns/decode.h"
#include "scan/order_advisor.h"
#include "sql/hidden_columns.h"
#include "sql/region.pb.h"
#include "support/eventually.h"
#include "unit/load/load_fixture.h"

namespace varve::load {
namespace {

namespace fs = std::filesystem;

constexpr size_t kKey = 1;
// A column in each encoding, with and without NULLs. The key has some too.
constexpr const char* kTable = R"(SELECT i, if(hash(i) % 50 = 0, NULL, hash(i) % 100 * 1000)::INT k,
    i // 500 AS runs, if(i % 3 = 0, NULL, hash(i + 1) % 70000)::BIGINT AS wide, if(i % 2 = 0, NULL, 7) AS one,
    if(i % 5 = 0, NULL, 'v' || hash(i + 2) % 300) AS dictionary, if(i % 7 = 0, NULL, md5(i::TEXT)) AS plain_text,
    (i / 3)::FLOAT AS single, if(hash(i + 3) % 20 = 0, i / 7, NULL) AS sparse, if(i % 999 = 0, to_days(i::INT), NULL) AS rare,
    hash(i) >> 1 AS eight, 'same' AS constant FROM range(30000) r(i))";

class ReorderingTest : public LoadFixture {
 protected:
  struct Scanned {
    Lines lines;
    bool key_has_runs = false;
  };

  void SetUp() override {
    CreateAs(kTable);
    Restart(64 << 20);
  }

  void Restart(uint64_t memory_bytes) {
    own_scanner_.reset();
    own_chunks_.emplace(cache::ChunkReaderOptions{folder_, 64 << 20, memory_bytes}, store_);
    own_scanner_.emplace(*database_.instance, *own_chunks_);
  }

  // As the kernels do: it gives all rows that the source does, and reports a filter on the key.
  Scanned ScanAnyOrder(std::vector<catalog::pb::Column> columns, const duckdb::TableFilterSet* filters = nullptr) {
    const scan::ScanRequest request{
        std::move(columns), filters, std::make_shared<cache::ReadContext>(), {}, false, true};
    const auto source = own_scanner_->NewColumnSource(*oracle_.context, request);
    const uint32_t rows = source->Start(Units().at(0));
    duckdb::DataChunk chunk;
    chunk.Initialize(*oracle_.context, TypesOf(request));
    Scanned scanned;
    for (uint32_t first = 0; first < rows; first += columns::kZoneRows) {
      chunk.Reset();
      chunk.SetCardinality(std::min(columns::kZoneRows, rows - first));
      for (size_t i = 0; i < request.columns.size(); ++i) {
        Decode(source->Get(i), {first, static_cast<uint32_t>(chunk.size())}, chunk.data[i]);
      }
      AppendLines(chunk, scanned.lines);
    }
    scanned.key_has_runs = rows != 0 && !source->Get(kKey).run_ends.empty();
    source->NoteFilter(kKey, 0.1);
    return scanned;
  }

  void AwaitOrder() {
    ASSERT_TRUE(test::Eventually([&] { return ScanAnyOrder({all()[0], all()[kKey]}).key_has_runs; }));
  }

  const std::vector<catalog::pb::Column>& all() const { return target_.table.columns; }
  Lines ByKey() { return Expected("FROM t ORDER BY k NULLS LAST, i"); }

  const fs::path folder_ = dir_.path() / "own";
  std::optional<cache::ChunkReader> own_chunks_;
  std::optional<scan::FileScanner> own_scanner_;
};

TEST_F(ReorderingTest, EveryEncodingFollowsTheKeyAndOtherReadersKeepTheFilesOrder) {
  const Lines in_file_order = Expected("FROM t");
  EXPECT_TRUE(ScanAnyOrder(all()).lines == in_file_order);
  const int reads = store_->range_reads;
  AwaitOrder();
  for (int round = 0; round < 2; ++round) EXPECT_TRUE(ScanAnyOrder(all()).lines == ByKey());
  EXPECT_TRUE(ScanWith(*own_scanner_, {all()}) == in_file_order);
  EXPECT_TRUE(ScanAnyOrder({all()[0], all()[kKey], sql::HiddenColumn(sql::kRowColumn)}).lines ==
              Expected("SELECT i, k, i FROM t"));
  EXPECT_EQ(store_->range_reads, reads);
}

TEST_F(ReorderingTest, AMaskHidesTheSameRowsInEitherOrder) {
  const auto scan_masked = [&](uint32_t period) {
    std::vector<uint32_t> dead;
    for (uint32_t row = 0; row < 30000; row += period) dead.push_back(row);
    const std::string mask = catalog::EncodeMask(dead);
    columns::Unit unit = Units().at(0);
    unit.file = catalog::WithMask(unit.file, 1000 + period, mask, dead.size());
    store_->Put(catalog::DataKey(unit.file.id()), mask);
    duckdb::TableFilterSet filters;
    filters.filters[kKey] = duckdb::make_uniq<duckdb::ConstantFilter>(duckdb::ExpressionType::COMPARE_GREATERTHAN,
                                                                      duckdb::Value::INTEGER(70000));
    const scan::ScanRequest request{.columns = {all()[0], all()[kKey]},
                                    .filters = &filters,
                                    .reads = std::make_shared<cache::ReadContext>(),
                                    .allows_any_order = true};
    const auto source = own_scanner_->NewColumnSource(*oracle_.context, request);
    source->Start(unit);
    duckdb::DataChunk chunk;
    chunk.Initialize(*oracle_.context, {duckdb::LogicalType::BIGINT});
    Lines lines;
    for (columns::Rows rows = source->NextRows(); rows.count != 0; rows = source->NextRows()) {
      chunk.SetCardinality(rows.count);
      Decode(source->Get(0), rows, chunk.data[0]);
      AppendLines(chunk, lines);
    }
    return lines;
  };
  EXPECT_TRUE(scan_masked(7) == Expected("SELECT i FROM t WHERE k > 70000 AND i % 7 > 0"));
  AwaitOrder();
  for (const uint32_t period : {7, 7, 3, 29999}) {
    EXPECT_TRUE(scan_masked(period) ==
                Expected(fmt::format("SELECT i FROM t WHERE k > 70000 AND i % {} > 0 ORDER BY k, i", period)));
  }
}

TEST_F(ReorderingTest, ScansOfARegionReorderNothing) {
  sql::pb::Region region;
  sql::pb::Region::Set& set = *region.add_sets();
  *set.mutable_column() = all()[kKey];
  set.add_ends(7000);
  set.add_ends(7000);
  columns::Unit unit = Units().at(0);
  unit.file.set_region(region.SerializeAsString());
  const scan::ScanRequest request{
      .columns = {all()[0], all()[kKey]}, .reads = std::make_shared<cache::ReadContext>(), .allows_any_order = true};
  for (const Instant end = Now() + 4s; Now() < end;) {  // An order is advised only every so often.
    const auto source = own_scanner_->NewColumnSource(*oracle_.context, request);
    ASSERT_NE(source->Start(unit), 0);
    for (const size_t position : {size_t{0}, kKey}) source->Get(position);
    source->NoteFilter(kKey, 0.1);
  }
  EXPECT_FALSE(ScanAnyOrder({all()[0], all()[kKey]}).key_has_runs);
}

TEST_F(ReorderingTest, TheOrderOutlivesARestartAndTheLossOfAnyEntry) {
  AwaitOrder();
  const Lines expected = ByKey();
  EXPECT_TRUE(ScanAnyOrder(all()).lines == expected);
  Restart(0);
  EXPECT_TRUE(ScanAnyOrder(all()).lines == expected);
  // The plan finds each entry listed, and only the read finds it damaged.
  for (const fs::path& entry : std::vector<fs::path>(fs::directory_iterator(folder_), {})) {
    std::fstream(entry).seekp(-6, std::ios::end) << "damage";
    ASSERT_TRUE(ScanAnyOrder(all()).lines == expected) << entry;
  }
}

TEST_F(ReorderingTest, AFilterOnTheKeyLeavesAFewZonesAlsoFromTheDisk) {
  AwaitOrder();
  const Lines expected = ByKey();
  ScanAnyOrder(all());
  for (const uint64_t memory_bytes : {64 << 20, 64 << 10}) {
    Restart(memory_bytes);
    size_t narrowed = 0;
    for (int key = 0; key < 100'000; key += 11'000) {
      duckdb::TableFilterSet filters;
      filters.filters[kKey] =
          duckdb::make_uniq<duckdb::ConstantFilter>(duckdb::ExpressionType::COMPARE_EQUAL, duckdb::Value(key));
      ScanAnyOrder({all()[0], all()[kKey]});  // The key's zones must be in memory.
      const Lines part = ScanAnyOrder(all(), &filters).lines;
      EXPECT_TRUE(std::ranges::contains_subrange(expected, part)) << key;
      EXPECT_TRUE(std::ranges::contains_subrange(part, Expected(fmt::format("FROM t WHERE k = {} ORDER BY i", key))));
      narrowed += part.size() <= 2 * columns::kZoneRows ? 1 : 0;
    }
    EXPECT_EQ(narrowed, 10);
  }
}

TEST_F(ReorderingTest, SearchesForAValuePassOverARowGroupOnlyIfItLacksIt) {
  // Scattered integers with NULLs, and plain text.
  for (const size_t position : {3, 6}) {
    const std::string name = all()[position].name();
    const auto rows_left = [&](const duckdb::Value& value) {
      duckdb::TableFilterSet filters;
      filters.filters[0] = duckdb::make_uniq<duckdb::ConstantFilter>(duckdb::ExpressionType::COMPARE_EQUAL, value);
      const scan::ScanRequest request{{all()[position]}, &filters, std::make_shared<cache::ReadContext>()};
      const auto source = own_scanner_->NewColumnSource(*oracle_.context, request);
      const uint32_t rows = source->Start(Units().at(0));
      if (rows != 0) source->Get(0);
      return rows;
    };
    const auto present = oracle_.Query(fmt::format("SELECT {0} FROM t WHERE {0} IS NOT NULL LIMIT 3000", name));
    for (size_t row = 0; row < present->RowCount(); ++row) ASSERT_NE(rows_left(present->GetValue(0, row)), 0) << name;
    const auto absent = oracle_.Query(fmt::format("SELECT {1} FROM range(1000, 1500) EXCEPT SELECT {0} FROM t", name,
                                                  position == 3 ? "range" : "md5('no' || range)"));
    size_t read = 0;
    for (size_t row = 0; row < absent->RowCount(); ++row) read += rows_left(absent->GetValue(0, row)) != 0 ? 1 : 0;
    EXPECT_LT(read, absent->RowCount() / 10) << name;
  }
}

class OrderAdvisorTest : public ::testing::Test {
 protected:
  using Keys = std::vector<scan::KeyName>;
  static constexpr double kGroupRows = 120'000;
  static constexpr double kScans = 1000;

  static scan::FilterTally Tally(scan::KeyName key, double distinct, double row_groups, double passing_share) {
    scan::FilterTally tally{.key = key, .type = "INTEGER", .buckets = 1 / passing_share, .shape = {{distinct}}};
    tally.rows.Count(row_groups * kGroupRows, row_groups * kGroupRows * passing_share, key.attribute == 0);
    return tally;
  }

  static columns::KeyMapPtr Map(uint64_t attribute, uint8_t bucket) {
    return columns::KeyMap::Of(attribute, {.rows = 1}, std::array{bucket});
  }

  static Keys KeysOf(const scan::OrderPtr& order) {
    Keys keys;
    for (size_t i = 0; order && i < order->keys.size(); ++i) {
      keys.push_back({order->keys[i].column.id(), order->keys[i].map ? order->keys[i].map->attribute() : 0});
    }
    return keys;
  }

  scan::OrderPtr Advise(const scan::FilterTally& tally, const scan::OrderPtr& current) {
    const double rows = tally.rows.tested + tally.rows.pinpointed;
    advisor_.Add(std::array{tally}, rows, rows / kGroupRows, now_);
    return advisor_.Advise(current, kScans, 8);
  }

  scan::OrderAdvisor advisor_;
  Instant now_;
};

TEST_F(OrderAdvisorTest, ChoosesKeysThatRepeatAndChangesItsMindSlowly) {
  EXPECT_EQ(KeysOf(Advise(Tally({1}, 50'000, 200, 0.05), nullptr)), Keys()) << "its rows would not lie together";
  EXPECT_EQ(KeysOf(Advise(Tally({2}, 500, 10, 0.1), nullptr)), Keys()) << "too few scans gain";
  const scan::OrderPtr first = Advise(Tally({2}, 500, 1000, 0.1), nullptr);
  EXPECT_EQ(KeysOf(first), Keys({{2}}));
  EXPECT_EQ(Advise(Tally({3}, 4, 300, 0.25), first), first);
  EXPECT_EQ(KeysOf(advisor_.Advise(nullptr, kScans, 8)), Keys({{2}, {3}}));
  now_ += 1h;
  EXPECT_EQ(KeysOf(Advise(Tally({1}, 50'000, 100, 0.0001), first)), Keys({{1}})) << "zones find so few rows";
}

TEST_F(OrderAdvisorTest, AsksForAMapAndForAnotherOnceThatIsOutdated) {
  const scan::KeyName by_kind{1, 7};
  scan::FilterTally tally = Tally(by_kind, 50'000, 100, 0.025);
  EXPECT_EQ(Advise(tally, nullptr), nullptr);
  ASSERT_TRUE(advisor_.WantsMap(by_kind));
  advisor_.SetMap(by_kind, Map(7, 0));
  EXPECT_EQ(advisor_.Advise(nullptr, 3, 8), nullptr) << "so few scans do not repay sorting";
  EXPECT_EQ(advisor_.Proven(), nullptr);
  const scan::OrderPtr first = advisor_.Advise(nullptr, kScans, 8);
  EXPECT_EQ(advisor_.Proven(), first);
  ASSERT_EQ(KeysOf(first), Keys({by_kind}));

  tally.map = first->keys[0].map->id();
  tally.mapped_rows = 1000;
  tally.wasted_rows = 50;
  EXPECT_EQ(Advise(tally, first), first);
  EXPECT_FALSE(advisor_.WantsMap(by_kind)) << "a few keys have moved";
  tally.wasted_rows = 900;
  EXPECT_EQ(Advise(tally, first), first);
  ASSERT_TRUE(advisor_.WantsMap(by_kind));
  advisor_.SetMap(by_kind, Map(7, 1));
  EXPECT_NE(advisor_.Advise(first, kScans, 8)->id, first->id);
}

}  // namespace
}  // namespace varve::load
