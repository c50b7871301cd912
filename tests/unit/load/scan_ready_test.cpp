#include <duckdb/planner/filter/constant_filter.hpp>
#include <duckdb/planner/filter/in_filter.hpp>
#include <duckdb/planner/filter/null_filter.hpp>

#include <fmt/ranges.h>

#include <fstream>
#include <random>

#include "base/hash.h"
#include "cache/entry_name.h"
#include "columns/encoder.h"
#include "scan/residence.h"
#include "sql/hidden_columns.h"
#include "support/eventually.h"
#include "unit/load/load_fixture.h"

namespace varve::load {
namespace {

using duckdb::ExpressionType;
using duckdb::Value;

constexpr int kRows = 5000;

// A worker's cache and scanner.
struct Worker {
  Worker(duckdb::DatabaseInstance& database, const cache::ChunkReaderOptions& options,
         std::shared_ptr<store::ObjectStore> store)
      : chunks(options, std::move(store)), scanner(database, chunks) {}

  size_t Count(cache::EntryKind kind) {
    size_t count = 0;
    chunks.cache().ForEach([&](std::string_view name, auto, cache::Heat) { count += name[0] == char(kind); });
    return count;
  }

  cache::ChunkReader chunks;
  scan::FileScanner scanner;
};

// Checks all that column.h promises of the bounds, the zones and the runs.
void CheckSummaries(const columns::Column& column, const duckdb::LogicalType& type) {
  if (!column.has_codes()) return;
  uint64_t least = UINT64_MAX;
  uint64_t greatest = 0;
  for (uint32_t first = 0; first < column.rows; first += columns::kZoneRows) {
    columns::Zone seen{.min_code = UINT64_MAX};
    for (uint32_t row = first; row < std::min(first + columns::kZoneRows, column.rows); ++row) {
      ASSERT_LE(column.CodeAt(row), column.max_code);
      seen.nulls += !column.IsValid(row);
      if (!column.IsValid(row)) continue;
      seen.min_code = std::min(seen.min_code, column.CodeAt(row));
      seen.max_code = std::max(seen.max_code, column.CodeAt(row));
    }
    least = std::min(least, seen.min_code);
    greatest = std::max(greatest, seen.max_code);
    if (column.zones.empty()) continue;
    const columns::Zone& zone = column.zones[first / columns::kZoneRows];
    EXPECT_EQ(std::tie(zone.min_code, zone.max_code, zone.nulls), std::tie(seen.min_code, seen.max_code, seen.nulls));
  }
  EXPECT_EQ(least, column.nulls == column.rows ? UINT64_MAX : 0);
  EXPECT_EQ(greatest, column.max_code);
  if (column.strings.count == 0) return;
  const duckdb::Vector entries = columns::StringsOf(column, type);
  for (uint32_t code = 1; code < column.strings.count; ++code) {
    ASSERT_TRUE(type == duckdb::LogicalType::UUID ? entries.GetValue(code - 1) < entries.GetValue(code)
                                                  : column.strings[code - 1] < column.strings[code]);
  }
}

class ColumnsTest : public LoadFixture {
 protected:
  std::unique_ptr<Worker> NewWorker(uint64_t capacity_bytes, uint64_t memory_bytes = 64 << 20) {
    return std::make_unique<Worker>(
        *database_.instance, cache::ChunkReaderOptions{dir_.path() / "other", capacity_bytes, memory_bytes}, store_);
  }

  // As Scan does, but through a ColumnSource.
  Lines ScanForms(scan::ScanRequest request) {
    request.reads = std::make_shared<cache::ReadContext>();
    const auto source = scanner_.NewColumnSource(*oracle_.context, request);
    Lines lines;
    duckdb::DataChunk chunk;
    chunk.Initialize(*oracle_.context, TypesOf(request));
    for (const columns::Unit& unit : Units()) {
      if (source->Start(unit) == 0) continue;
      for (size_t i = 0; i < request.columns.size() && request.filters == nullptr; ++i)
        CheckSummaries(source->Get(i), chunk.data[i].GetType());
      for (columns::Rows rows; (rows = source->NextRows()).count != 0; AppendLines(chunk, lines)) {
        chunk.Reset();
        for (size_t i = 0; i < request.columns.size(); ++i) Decode(source->Get(i), rows, chunk.data[i]);
        chunk.SetCardinality(rows.count);
      }
    }
    return lines;
  }

  columns::Column Encoded(const std::string& expression) {
    const auto result = Query(fmt::format("SELECT {} FROM range({}) r(i)", expression, kRows));
    columns::Encoder encoder(result->types[0], kRows);
    while (const auto chunk = result->Fetch()) encoder.Append(chunk->data[0], chunk->size());
    return *columns::View(encoder.Finish());
  }

  // Too large to be cached as one chunk.
  void CreateLarge() {
    CreateAs("SELECT hash(i) h, 'name ' || hash(i) % 50 s, (hash(i) % 1000)::INT n FROM range(40000) r(i)");
  }
};

TEST_F(ColumnsTest, ChoosesTheNarrowestEncoding) {
  const auto describe = [&](const std::string& expression) {
    const columns::Column column = Encoded(expression);
    return fmt::format("{} {}{}", std::array{"offsets", "dictionary", "plain"}[std::to_underlying(column.encoding)],
                       column.width, column.run_ends.empty() ? "" : " in runs");
  };
  EXPECT_EQ(describe("if(i % 2 = 0, NULL, -7)"), "offsets 0");
  EXPECT_EQ(describe("i % 256 - 9000000000"), "offsets 1");
  EXPECT_EQ(describe("i % 257"), "offsets 2");
  EXPECT_EQ(describe("TIMESTAMP '2026-01-01' + to_seconds(i * i % 54001)"), "offsets 2");
  EXPECT_EQ(describe("(i * i)::HUGEINT"), "offsets 4");
  EXPECT_EQ(describe("hash(i) >> 1"), "offsets 8");
  EXPECT_EQ(describe("i // 16 + 1"), "offsets 2");
  EXPECT_EQ(describe("i // 20"), "offsets 1 in runs");
  EXPECT_EQ(describe("hash(i)"), "plain 8");
  EXPECT_EQ(describe("i / 3"), "plain 8");
  EXPECT_EQ(describe("'v' || i % 300"), "dictionary 2");
  EXPECT_EQ(describe("'v' || i // 100"), "dictionary 1 in runs");
  EXPECT_EQ(describe("'v' || i"), "plain 0");
  EXPECT_EQ(describe("md5((i % 300)::TEXT)::UUID"), "dictionary 2");
  EXPECT_EQ(describe("md5((i // 100)::TEXT)::UUID"), "dictionary 1 in runs");
  EXPECT_EQ(describe("md5((i // 2)::TEXT)::UUID"), "plain 16");
}

// The parameter makes a value from `k`, which is from 0 to 4999. Those from 0 and 1 are the type's extremes.
class EveryTypeTest : public ColumnsTest, public ::testing::WithParamInterface<std::string> {};

TEST_P(EveryTypeTest, AgreesWithParquetAndDuckDb) {
  const std::array patterns = {"i",
                               "2 + hash(i) % 4998",
                               "2 + hash(i) % 7",
                               "hash(i) % 3",
                               "2 + i // 50",
                               "if(hash(i) % 5 = 0, NULL, 2 + hash(i) % 300)",
                               "if(i < 2100 OR i % 9 = 0, NULL, 2 + i // 40)",
                               "if(i % 2 = 0, NULL, 5)",
                               "1",
                               "NULL"};
  Query(fmt::format("CREATE MACRO made(k) AS CASE WHEN k IS NOT NULL THEN {} END", GetParam()));
  std::string select = "SELECT i";
  for (size_t i = 0; i < patterns.size(); ++i) select += fmt::format(", made(({})::BIGINT) c{}", patterns[i], i);
  CreateAs(fmt::format("{} FROM range({}) r(i)", select, kRows));
  const auto parquet = NewWorker(0);
  const auto check = [&](const scan::ScanRequest& request, const std::string& query) {
    const Lines expected = Expected(query);
    ASSERT_EQ(Scan(request), expected) << query;
    ASSERT_EQ(ScanForms(request), expected) << query;
    ASSERT_EQ(ScanWith(parquet->scanner, request), expected) << query;
  };
  const auto& all = target_.table.columns;
  check({.columns = all}, "FROM t");

  const auto table = oracle_.Query("FROM t");
  // DuckDB compares these by expressions only.
  using enum duckdb::LogicalTypeId;
  if (std::ranges::contains(std::array{INTERVAL, TIME_TZ, BIT}, table->types[1].id())) return;
  std::mt19937 random(HashBytes(GetParam()));
  for (size_t round = 0; round < 2 * patterns.size(); ++round) {
    const size_t position = 1 + round % patterns.size();
    const auto constant = [&] { return table->GetValue(1, random() % std::array{2, 9, 300, kRows}[random() % 4]); };
    const auto literal = [&](const Value& value) { return fmt::format("'{}'::{}", value.ToString(), all[1].type()); };
    duckdb::TableFilterSet filters;
    auto& filter = filters.filters[1];
    std::string condition = "IS NULL";
    if (const int kind = random() % 9; kind < 6) {
      const auto comparison = static_cast<ExpressionType>(std::to_underlying(ExpressionType::COMPARE_EQUAL) + kind);
      const Value value = constant();
      condition = duckdb::ExpressionTypeToOperator(comparison) + " " + literal(value);
      filter = duckdb::make_uniq<duckdb::ConstantFilter>(comparison, value);
    } else if (kind == 6) {
      filter = duckdb::make_uniq<duckdb::IsNullFilter>();
    } else {
      duckdb::vector<Value> listed(kind == 7 ? 3 : 40);
      std::ranges::generate(listed, constant);
      condition = fmt::format("IN ({})", fmt::join(listed | std::views::transform(literal), ", "));
      filter = duckdb::make_uniq<duckdb::InFilter>(std::move(listed));
    }
    check({.columns = {all[0], all[position]}, .filters = &filters},
          fmt::format("SELECT i, {0} FROM t WHERE {0} {1} ORDER BY i", all[position].name(), condition));
  }
}

std::string Between(std::string_view type, std::string_view least, std::string_view greatest, std::string_view other) {
  return fmt::format("CASE k WHEN 0 THEN '{1}'::{0} WHEN 1 THEN '{2}'::{0} ELSE ({3})::{0} END", type, least, greatest,
                     other);
}

INSTANTIATE_TEST_SUITE_P(
    , EveryTypeTest,
    ::testing::Values(
        "k % 2 = 1", Between("TINYINT", "-128", "127", "k % 200 - 100"), Between("UTINYINT", "0", "255", "k % 250"),
        Between("SMALLINT", "-32768", "32767", "k * 3 - 99"), Between("USMALLINT", "0", "65535", "k * 13"),
        Between("INTEGER", "-2147483648", "2147483647", "k * k - 50"), Between("UINTEGER", "0", "4294967295", "k"),
        Between("BIGINT", "-9223372036854775808", "9223372036854775807", "k * k * k * 1000 - 7"),
        Between("UBIGINT", "0", "18446744073709551615", "9223372036854775500::UBIGINT + k"),
        Between("HUGEINT", "-170141183460469231731687303715884105727", "9223372036854775808", "k * k - 900"),
        Between("UHUGEINT", "0", "18446744073709551616", "k * 5"), Between("DECIMAL(4,1)", "-999.9", "999.9", "k / 10"),
        Between("DECIMAL(12,2)", "-9999999999.99", "0", "k"),
        Between("DECIMAL(38,3)", "-99999999999999999999999999999999999.999", "1", "k / 8 - 20"),
        Between("FLOAT", "-inf", "nan", "k / 7"), Between("DOUBLE", "-0.0", "nan", "(k - 3) / 7"),
        Between("DATE", "-infinity", "infinity", "DATE '1969-12-01' + k::INT"),
        Between("TIMESTAMP", "-infinity", "infinity", "TIMESTAMP '1969-12-31' + to_minutes(k)"),
        Between("TIMESTAMPTZ", "-infinity", "infinity", "make_timestamp(k * 1000)"),
        Between("TIMESTAMP_NS", "1700-01-01", "2200-01-01", "make_timestamp(k)"),
        Between("TIMESTAMP_S", "1700-01-01", "2200-01-01", "make_timestamp(k * 1000000)"),
        Between("TIME", "00:00", "24:00", "TIME '01:00' + to_seconds(k)"),
        Between("TIMETZ", "00:00:00+15", "24:00:00-15", "(TIME '01:00' + to_seconds(k))::VARCHAR || '+02'"),
        Between("INTERVAL", "-9 years", "1 month", "to_days(k::INT) + to_microseconds(k % 2)"),
        Between("UUID", "00000000-0000-0000-0000-000000000000", "ffffffff-ffff-ffff-ffff-ffffffffffff", "md5(k::TEXT)"),
        Between("VARCHAR", "", "ÿ😀", "repeat('é', k % 9) || k"),
        Between("BLOB", "", "\\xFF\\xFF", "repeat('\\x00', k % 14) || k"), "bin(k)::BIT",
        "(['b', 'c', 'a'])[1 + k % 3]::ENUM('c', 'a', 'b')"));

TEST_F(ColumnsTest, GivesWidenedAddedAndHiddenColumns) {
  CreateAs("SELECT (i - 1)::INT a, (i / 4)::DECIMAL(4,2) d FROM range(3) r(i)");
  EXPECT_EQ(ScanForms({target_.table.columns}), (Lines{"-1|0.00", "0|0.25", "1|0.50"}));
  using Type = duckdb::LogicalType;
  auto columns = embedded::MakeColumns(
      {"a", "d", "s", "n", "x"}, {Type::DOUBLE, Type::DECIMAL(20, 3), Type::VARCHAR, Type::INTEGER, Type::DOUBLE});
  files_[0].mutable_file()->set_birth_version(9);
  for (const catalog::ColumnId id : {sql::kFileColumn, sql::kRowColumn, catalog::kLoadedVersionColumn}) {
    columns.push_back(sql::HiddenColumn(id));
  }
  const Lines expected = {"-1.0|0.000|NULL|NULL|NULL|1|0|9", "0.0|0.250|NULL|NULL|NULL|1|1|9",
                          "1.0|0.500|NULL|NULL|NULL|1|2|9"};
  EXPECT_EQ(ScanForms({columns}), expected);
  EXPECT_EQ(Scan({columns}), expected);
}

TEST_F(ColumnsTest, FormsReplaceTheirChunksAndSurviveARestart) {
  CreateLarge();
  const Lines expected = Expected("FROM t");
  EXPECT_TRUE(ScanWith(NewWorker(64 << 20)->scanner, {target_.table.columns}) == expected);
  const int reads = store_->range_reads;
  const auto restarted = NewWorker(64 << 20);
  EXPECT_EQ(restarted->Count(cache::EntryKind::kColumn), 3);
  EXPECT_EQ(restarted->Count(cache::EntryKind::kChunk), 1) << "the footer";
  EXPECT_TRUE(ScanWith(restarted->scanner, {target_.table.columns}) == expected);
  EXPECT_EQ(store_->range_reads, reads);
}

TEST_F(ColumnsTest, AFullCacheConvertsOnlyWhatIsUsedAgain) {
  CreateLarge();
  const auto worker = NewWorker(8 << 20);
  for (const char* name : {"a", "b", "c", "d", "e"}) worker->chunks.cache().Adopt(name, std::string(1 << 20, 0), {});
  for (const size_t forms : {0, 3, 3}) {
    EXPECT_TRUE(ScanWith(worker->scanner, {target_.table.columns}) == Expected("FROM t"));
    EXPECT_EQ(worker->Count(cache::EntryKind::kColumn), forms);
  }
  EXPECT_EQ(store_->range_reads, 2);
}

TEST_F(ColumnsTest, NeighbouringColumnsAreMadeResidentByOneRequestForEachRowGroup) {
  CreateLarge();
  const auto worker = NewWorker(64 << 20);
  const auto& all = target_.table.columns;
  const auto context = std::make_shared<cache::ReadContext>();
  scan::Residence& residence = worker->scanner.residence();
  for (const auto& file : files_) {
    const columns::Unit unit{file.file(), 0};
    residence.Convert(unit, residence.Fetch(unit, {all[1], all[2]}, context), context);
    EXPECT_TRUE(residence.Fetch(unit, {all[1], all[2]}, context).empty());
  }
  EXPECT_EQ(store_->range_reads, 2);
  const int reads = store_->range_reads;
  EXPECT_EQ(ScanWith(worker->scanner, {{all[2]}}).size(), 40000);
  EXPECT_EQ(store_->range_reads, reads);
  EXPECT_EQ(worker->Count(cache::EntryKind::kColumn), 2);
}

// By the format of cache/extent.cpp: the third part of a file's name says where its lines of 17 words start.
void DamageTheMiddleOfEachEntry(const std::filesystem::path& path) {
  const std::string name = path.filename();
  std::ifstream lines(path);
  lines.seekg(std::stoll(name.substr(name.find('-', name.find('-') + 1) + 1), nullptr, 16));
  for (std::array<int64_t, 17> line{}; lines.read(reinterpret_cast<char*>(line.data()), sizeof line);)
    std::fstream(path).seekp((line[1] + line[2]) / 2) << "damage";
}

TEST_F(ColumnsTest, DamagedFormsAreMadeAgain) {
  CreateLarge();
  const auto worker = NewWorker(64 << 20, 0);
  const Lines expected = Expected("FROM t");
  const std::vector<std::function<void(const std::filesystem::path&)>> damages = {
      DamageTheMiddleOfEachEntry,
      [](const auto& path) {
        // Forms share files, and each starts at a block.
        for (size_t at = 40; at < std::filesystem::file_size(path); at += cache::kDiskBlockBytes)
          std::fstream(path).seekp(at) << "damage";
      },
      [](const auto& path) { std::filesystem::resize_file(path, 100); },
      [](const auto& path) { std::filesystem::remove(path); },
  };
  ScanWith(worker->scanner, {target_.table.columns});
  for (const auto& damage : damages) {
    for (const auto& entry : std::filesystem::directory_iterator(dir_.path() / "other")) damage(entry.path());
    const int reads = store_->range_reads;
    EXPECT_TRUE(ScanWith(worker->scanner, {target_.table.columns}) == expected);
    EXPECT_EQ(store_->range_reads, reads + 3);
    EXPECT_EQ(worker->Count(cache::EntryKind::kColumn), 3);
  }
}

TEST_F(ColumnsTest, TakesFormsFromAPeerUnlessTheyAreMalformed) {
  CreateLarge();
  ASSERT_TRUE(test::Eventually([&] {
    ScanAll();
    size_t forms = 0;
    chunks_.cache().ForEach(
        [&](std::string_view name, auto, cache::Heat) { forms += name[0] == char(cache::EntryKind::kColumn); });
    return forms == 3;
  }));
  for (const size_t cut : {0, 1}) {
    std::filesystem::remove_all(dir_.path() / "other");
    const auto reads = std::make_shared<cache::ReadContext>();
    reads->ask_peer = [&](const cache::ChunkId& id) {
      cache::Found found = chunks_.Read(id, std::make_shared<cache::ReadContext>());
      if (found.is_form) found.bytes.remove_suffix(cut);
      return found;
    };
    const int store_reads = store_->range_reads;
    EXPECT_TRUE(ScanWith(NewWorker(64 << 20)->scanner, {target_.table.columns, nullptr, reads}) == Expected("FROM t"));
    EXPECT_EQ(store_->range_reads - store_reads, 3 * cut);
  }
}

}  // namespace
}  // namespace varve::load
