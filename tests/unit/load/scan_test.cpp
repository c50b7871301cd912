#include <duckdb/planner/expression/bound_comparison_expression.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/expression/bound_reference_expression.hpp>
#include <duckdb/planner/filter/conjunction_filter.hpp>
#include <duckdb/planner/filter/constant_filter.hpp>
#include <duckdb/planner/filter/dynamic_filter.hpp>
#include <duckdb/planner/filter/expression_filter.hpp>
#include <duckdb/planner/filter/in_filter.hpp>
#include <duckdb/planner/filter/null_filter.hpp>
#include <duckdb/planner/filter/optional_filter.hpp>
#include <duckdb/planner/filter/struct_filter.hpp>

#include <random>

#include "base/bounded_map.h"
#include "load/write/parquet_format.h"
#include "scan/footer_cache.h"
#include "scan/unit_plan.h"
#include "support/eventually.h"
#include "unit/load/load_fixture.h"

namespace varve::load {
namespace {

using duckdb::ExpressionType;
using duckdb::Value;
using Filter = duckdb::unique_ptr<duckdb::TableFilter>;

constexpr auto kEqual = ExpressionType::COMPARE_EQUAL;
constexpr auto kNotEqual = ExpressionType::COMPARE_NOTEQUAL;
constexpr auto kLess = ExpressionType::COMPARE_LESSTHAN;
constexpr auto kGreater = ExpressionType::COMPARE_GREATERTHAN;
constexpr auto kAtLeast = ExpressionType::COMPARE_GREATERTHANOREQUALTO;
constexpr std::array kComparisons = {kEqual,   kNotEqual, kLess,
                                     kGreater, kAtLeast,  ExpressionType::COMPARE_LESSTHANOREQUALTO};

Filter Compare(ExpressionType comparison, Value constant) {
  return duckdb::make_uniq<duckdb::ConstantFilter>(comparison, std::move(constant));
}

Filter DistinctFrom(const Value& constant) {
  return duckdb::make_uniq<duckdb::ExpressionFilter>(duckdb::make_uniq<duckdb::BoundComparisonExpression>(
      ExpressionType::COMPARE_DISTINCT_FROM, duckdb::make_uniq<duckdb::BoundReferenceExpression>(constant.type(), 0),
      duckdb::make_uniq<duckdb::BoundConstantExpression>(constant)));
}

class ScanTest : public LoadFixture {
 protected:
  Lines Where(size_t position, Filter filter) {
    duckdb::TableFilterSet filters;
    filters.filters[position] = std::move(filter);
    return Scan({.columns = target_.table.columns, .filters = &filters});
  }

  // Three row groups, one for each day.
  void CreateThreeDays() {
    CreateAs(fmt::format("SELECT i, i // {0} AS day, hash(i) h, i // {0} * 10 + i % 10 k FROM range({1}) r(i)",
                         kRowGroupRows, 3 * kRowGroupRows));
  }

  std::vector<std::string> FormNames(const scan::ScanRequest& request, const columns::Unit& unit) {
    scan::FileBytes bytes(chunks_, unit.file, request.reads);
    const auto plan = scan::PlanUnit(scan::ScanColumnsOf(request), *footers_.Get(bytes), unit, bytes, {});
    return plan->chunks | std::views::transform(&cache::ChunkId::form) | std::ranges::to<std::vector>();
  }

  const catalog::pb::Column& column(size_t position) const { return target_.table.columns.at(position); }

  scan::FooterCache footers_{*database_.instance, chunks_};
};

TEST_F(ScanTest, NanIsAboveEveryNumber) {
  CreateAs("SELECT unnest([7, 'nan'::DOUBLE, 7]) x");
  EXPECT_EQ(Where(0, Compare(kNotEqual, 7.0)), Lines{"nan"});
  EXPECT_EQ(Where(0, Compare(kGreater, 100.0)), Lines{"nan"});
  EXPECT_EQ(Where(0, Compare(kEqual, 7.0)), (Lines{"7.0", "7.0"}));
}

TEST_F(ScanTest, FindsStringsLongerThanTheirBounds) {
  for (const std::string prefix : {"repeat('a', 300)", "'a' || repeat('é', 150)", "repeat('\\xFF'::BLOB, 300)"}) {
    const char* type = prefix.contains("BLOB") ? "BLOB" : "VARCHAR";
    CreateAs(fmt::format("SELECT {} || unnest(['b', 'y'])::{} s", prefix, type));
    const auto values = Query("FROM t")->Fetch();
    for (const duckdb::idx_t row : {0, 1}) {
      const Value value = values->GetValue(0, row);
      EXPECT_EQ(Where(0, Compare(kEqual, value)), Lines{value.ToString()});
      EXPECT_EQ(Where(0, Compare(kNotEqual, value)).size(), 1);
    }
  }
}

TEST_F(ScanTest, MatchesColumnsByIdAndReadsAMissingOneAsNull) {
  CreateAs("SELECT unnest([1, 2]) a");
  target_.table.columns =
      embedded::MakeColumns({"renamed", "a"}, {duckdb::LogicalType::BIGINT, duckdb::LogicalType::INTEGER});
  Insert("SELECT 3::BIGINT, 7");
  EXPECT_EQ(ScanAll(), (Lines{"1|NULL", "2|NULL", "3|7"}));
  EXPECT_EQ(Where(0, Compare(kGreater, Value::BIGINT(1))), (Lines{"2|NULL", "3|7"}));
  EXPECT_EQ(Where(1, duckdb::make_uniq<duckdb::IsNullFilter>()).size(), 2);
  EXPECT_EQ(Where(1, Compare(kNotEqual, 7)).size(), 0);
  EXPECT_EQ(Where(1, DistinctFrom(7)).size(), 2);
  const auto distinct = ExpressionType::COMPARE_DISTINCT_FROM;
  EXPECT_EQ(Where(1, duckdb::make_uniq<duckdb::OptionalFilter>(Compare(distinct, 8))).size(), 3);
}

TEST_F(ScanTest, FiltersFieldsOfStructsAndSkipsOverLists) {
  CreateAs("SELECT if(i % 7 = 0, NULL, {k: i % 3000, s: 'v' || i % 3}) r, range(i % 4) l FROM range(20000) q(i)");
  EXPECT_EQ(Where(0, duckdb::make_uniq<duckdb::StructFilter>(0, "k", Compare(kEqual, Value::BIGINT(2999)))),
            Expected("FROM t WHERE r.k = 2999"));
}

TEST_F(ScanTest, SkipsVectorsInEveryEncoding) {
  CreateAs(
      "SELECT i % 7001 k, h, (h >> 40)::INT n, (h >> 50)::SMALLINT s, h / 3 d, h::VARCHAR v, h % 3 = 0 b, h % 5 m, "
      "(h // 9)::DECIMAL(30,2) w FROM (SELECT i, nullif(hash(i) % 11, 0) * (hash(i) >> 4) h FROM range(30000) r(i))");
  EXPECT_EQ(Where(0, Compare(kGreater, Value::BIGINT(6990))), Expected("FROM t WHERE k > 6990"));
}

TEST_F(ScanTest, RandomFiltersAgreeWithDuckDb) {
  target_.table.options.set_file_rows(5000);
  CreateAs(
      "SELECT i::INT i, (i // 5000)::SMALLINT c, if(i < 5000 OR hash(i) % 3 = 0, NULL, (hash(i) % 9)::UBIGINT) u, "
      "if(i = 7777, 'nan'::DOUBLE, i // 2500) x, 'a longish text ' || i // 700 s, (i / 100)::DECIMAL(22,2) d, "
      "(i - 9000)::HUGEINT h, i % 2 = 0 AND i > 9999 b, DATE '2026-01-01' + (i // 4000)::INT w FROM range(20000) r(i)");
  const auto table = oracle_.Query("FROM t");
  std::mt19937 random(1);  // NOLINT(bugprone-random-generator-seed): a failure must repeat.
  const auto constant = [&](size_t position) {
    Value value;
    // Often a value at the edge of a file.
    while (value.IsNull()) {
      value =
          table->GetValue(position, random() % 2 == 0 ? random() % 20000 : random() % 4 * 5000 + random() % 2 * 4999);
    }
    return value;
  };
  const std::function<Filter(size_t)> draw = [&](size_t position) -> Filter {
    switch (random() % 10) {
      case 0:
        return duckdb::make_uniq<duckdb::IsNullFilter>();
      case 1:
        return duckdb::make_uniq<duckdb::IsNotNullFilter>();
      case 2:
        return duckdb::make_uniq<duckdb::InFilter>(duckdb::vector<Value>{constant(position), constant(position)});
      case 3: {
        auto either = duckdb::make_uniq<duckdb::ConjunctionOrFilter>();
        for (int i = 0; i < 2; ++i) either->child_filters.push_back(draw(position));
        return either;
      }
      default:
        return Compare(kComparisons[random() % kComparisons.size()], constant(position));
    }
  };
  // Its cache is too small to make forms, and has those of every second column.
  cache::ChunkReader small({.dir = dir_.path() / "small", .capacity_bytes = 256 << 10}, store_);
  scan::FileScanner mixed(*database_.instance, small);
  scan::ScanRequest some{.reads = std::make_shared<cache::ReadContext>()};
  for (size_t i = 0; i < target_.table.columns.size(); i += 2) some.columns.push_back(column(i));
  Scan(some);
  for (const columns::Unit& unit : Units()) {
    for (const std::string& name : FormNames(some, unit)) {
      if (const auto form = chunks_.cache().Get(name)) small.cache().KeepInMemory(name, *form);
    }
  }
  for (int round = 0; round < 150; ++round) {
    duckdb::TableFilterSet filters;
    std::string condition = "true";
    for (int i = 0; i < 3; ++i) {
      const size_t position = random() % target_.table.columns.size();
      Filter filter = draw(position);
      duckdb::BoundReferenceExpression name(column(position).name(), embedded::ParseType(column(position).type()), 0);
      condition += " AND " + filter->ToExpression(name)->ToString();
      filters.PushFilter(duckdb::ColumnIndex(position), std::move(filter));
    }
    ASSERT_TRUE(Scan({.columns = target_.table.columns, .filters = &filters}) == Expected("FROM t WHERE " + condition))
        << condition;
    ASSERT_TRUE(ScanWith(mixed, {target_.table.columns, &filters}) == Expected("FROM t WHERE " + condition))
        << condition;
    // Again with every column but the first for the filters only.
    scan::ScanRequest first_only{.columns = target_.table.columns, .filters = &filters};
    for (size_t i = 1; i < first_only.columns.size(); ++i) first_only.filter_only.push_back(i);
    Lines lines = ScanWith(round % 2 == 0 ? scanner_ : mixed, first_only);
    for (std::string& line : lines) line.resize(line.find('|'));
    ASSERT_TRUE(lines == Expected("SELECT i FROM t WHERE " + condition)) << condition;
  }
}

TEST_F(ScanTest, DictionariesOfDifferentFilesHaveDifferentIds) {
  target_.table.options.set_file_rows(100);
  CreateAs("SELECT (i // 100 * 2 + i % 2)::VARCHAR s FROM range(200) r(i)");
  const auto reader =
      scanner_.NewReader(*oracle_.context, {{column(0)}, nullptr, std::make_shared<cache::ReadContext>()});
  duckdb::DataChunk chunk;
  chunk.Initialize(*oracle_.context, {duckdb::LogicalType::VARCHAR});
  std::set<std::string> ids;
  for (const columns::Unit& unit : Units()) {
    reader->Start(unit);
    ASSERT_TRUE(reader->Next(chunk));
    ASSERT_EQ(chunk.data[0].GetVectorType(), duckdb::VectorType::DICTIONARY_VECTOR);
    ids.insert(duckdb::DictionaryVector::DictionaryId(chunk.data[0]));
  }
  EXPECT_EQ(ids.size(), 2);
}

TEST_F(ScanTest, ReadsOnlyTheChunksThatStatisticsLeaveOpen) {
  CreateThreeDays();
  duckdb::TableFilterSet filters;
  filters.filters[1] = Compare(kAtLeast, Value::BIGINT(20));
  const scan::ScanRequest request{
      .columns = {column(1), column(3), column(2)}, .filters = &filters, .filter_only = {1}};
  EXPECT_EQ(Scan(request).size(), kRowGroupRows);
  EXPECT_EQ(store_->range_reads, 2) << "the footer and one chunk of h";
  EXPECT_EQ(Scan(request).size(), kRowGroupRows);
  EXPECT_EQ(store_->range_reads, 2);
}

TEST_F(ScanTest, CountsRowsWithoutReadingData) {
  catalog::pb::Column none;
  none.set_type("BIGINT");
  CreateAs("FROM range(5000)");
  EXPECT_EQ(Scan({.columns = {none}}).size(), 5000);
  EXPECT_EQ(store_->range_reads, 0);
  CreateThreeDays();
  EXPECT_EQ(Scan({.columns = {none}}).size(), 3 * kRowGroupRows);
  EXPECT_EQ(store_->range_reads, 1) << "the footer";
}

TEST_F(ScanTest, ASmallFileTakesOneRead) {
  CreateAs("SELECT i, -i j, i::VARCHAR s FROM range(100) r(i)");
  EXPECT_EQ(ScanAll(), Expected("FROM t"));
  EXPECT_EQ(store_->range_reads, 1);
}

TEST_F(ScanTest, OptionalAndDynamicFiltersSkipRows) {
  CreateThreeDays();
  const auto optional = [](Filter filter) { return duckdb::make_uniq<duckdb::OptionalFilter>(std::move(filter)); };
  EXPECT_EQ(Where(3, optional(duckdb::make_uniq<duckdb::InFilter>(duckdb::vector<Value>{Value::BIGINT(11)}))).size(),
            kRowGroupRows / 10);

  const auto boundary = duckdb::make_shared_ptr<duckdb::DynamicFilterData>();
  boundary->filter = duckdb::make_uniq<duckdb::ConstantFilter>(kLess, Value::BIGINT(0));
  EXPECT_EQ(Where(0, optional(duckdb::make_uniq<duckdb::DynamicFilter>(boundary))).size(), 3 * kRowGroupRows);
  boundary->SetValue(Value::BIGINT(5));
  EXPECT_EQ(Where(0, optional(duckdb::make_uniq<duckdb::DynamicFilter>(boundary))).size(), 5);
  EXPECT_EQ(Where(0, duckdb::make_uniq<duckdb::DynamicFilter>(boundary)).size(), 5);
}

TEST_F(ScanTest, PrefetchFetchesExactlyWhatTheScanReads) {
  CreateThreeDays();
  const auto reads = std::make_shared<cache::ReadContext>();
  {
    duckdb::TableFilterSet filters;
    filters.filters[1] = Compare(kEqual, Value::BIGINT(1));
    for (const columns::Unit& unit : Units()) scanner_.Prefetch({target_.table.columns, &filters, reads}, unit);
  }
  EXPECT_TRUE(test::Eventually([&] { return store_->range_reads == 2; })) << "the footer, and i, h and k of one day";
  EXPECT_EQ(Where(1, Compare(kEqual, Value::BIGINT(1))).size(), kRowGroupRows);
  EXPECT_EQ(store_->range_reads, 2);
}

TEST_F(ScanTest, AMissingOrDifferentFileIsAnError) {
  target_.table.options.set_file_rows(10);
  CreateAs("FROM range(20)");
  files_[0].mutable_file()->set_row_count(11);
  EXPECT_TRUE(ErrorOf([&] { ScanAll(); }).starts_with("XX001"));
  files_.erase(files_.begin());
  store_->Delete({catalog::DataKey(files_[0].file().id())});
  EXPECT_TRUE(ErrorOf([&] { ScanAll(); }).starts_with("58P01"));
}

TEST(BoundedMapTest, DropsTheLeastRecentlyUsed) {
  BoundedMap<int, int> map(20);
  for (const int key : {1, 2}) map.Insert(key, std::make_shared<int>(key), 10);
  EXPECT_EQ(*map.Find(1), 1);
  map.Insert(3, std::make_shared<int>(3), 10);
  EXPECT_EQ(map.Find(2), nullptr);
  EXPECT_NE(map.Find(1), nullptr);
}

}  // namespace
}  // namespace varve::load
