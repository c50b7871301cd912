#include <future>
#include <latch>

#include "support/eventually.h"
#include "unit/load/load_fixture.h"

namespace varve::load {
namespace {

class LoadFilesTest : public LoadFixture {
 protected:
  InputFile Text(const std::string& content, const std::string& name = "in.csv") {
    const std::filesystem::path path = dir_.path() / fmt::format("upload-{}", ++uploads_);
    File(path, O_WRONLY | O_CREAT).Write(content);
    return {path, name};
  }

  InputFile Export(const std::string& query, const std::string& name = "in.parquet") {
    const std::filesystem::path path = dir_.path() / name;
    Query(fmt::format("COPY ({}) TO '{}'", query, path.string()));
    return Text(ReadFile(path), name);
  }

  Lines Load(const std::vector<InputFile>& inputs, const pgtypes::CopyFormat& format = {}) {
    files_ = loader_.WriteFiles(inputs, target_, cancel_, {format});
    return ScanAll();
  }

  std::string Refusal(const std::vector<InputFile>& inputs) {
    const std::string error = ErrorOf([&] { Load(inputs); });
    EXPECT_FALSE(error.contains(dir_.path().string())) << error;
    return error;
  }

  std::string Infer(const std::vector<InputFile>& inputs) {
    target_.table.columns = loader_.InferColumns(inputs, cancel_);
    std::string text;
    for (const auto& column : target_.table.columns) text += fmt::format("{} {}, ", column.name(), column.type());
    return text.substr(0, text.size() - 2);
  }

  int uploads_ = 0;
};

TEST_F(LoadFilesTest, MatchesColumnsByNameAcrossFormats) {
  Create("(id INT, \"Full 'name\" VARCHAR, price DECIMAL(8,2))");
  target_.table.options.add_cluster_by(1);
  EXPECT_EQ(Load({Text("PRICE,id\n1.5,3\n"), Export("SELECT 'x' \"FULL 'NAME\", 2::BIGINT id, 0.25::DOUBLE price"),
                  Export("SELECT 1 id, 'z' \"full 'name\"", "in.csv.gz"), Text("id\tprice\n4\t7\n", "in.TSV")}),
            (Lines{"1|z|NULL", "2|x|0.25", "3|NULL|1.50", "4|NULL|7.00"}));
}

TEST_F(LoadFilesTest, KeepsTheOrderOfUnclusteredRows) {
  Create("(i BIGINT)");
  const Lines lines = Load({Export("FROM range(300000) r(i)"), Export("FROM range(300000, 400000) r(i)")});
  EXPECT_TRUE(lines == Expected("FROM range(400000)"));
}

TEST_F(LoadFilesTest, ReadsCsvAsSpreadsheetsSaveIt) {
  Create("(n INT, s VARCHAR)");
  EXPECT_EQ(Load({Text("\xEF\xBB\xBFn;s\r\n1;\"a;\"\"b\"\"\r\nc\"\r\n\r\n\"\";\"\"\r\n3;\r\n4;#'x'")},
                 {.empty_rows = pgtypes::CopyFormat::EmptyRows::kNull}),
            (Lines{"1|a;\"b\"\r\nc", "NULL|", "3|NULL", "4|#'x'"}));
  EXPECT_EQ(Load({Text("n,s\n")}), Lines{});
  EXPECT_EQ(Load({Text("n,s")}), Lines{});
  EXPECT_TRUE(files_.empty());
  Create("(d DATE, b BOOLEAN)");
  EXPECT_EQ(Load({Text("d, b\n2 Jan 2026, TRUE\n\"March 4, 2026\",f\n")}),
            (Lines{"2026-01-02|true", "2026-03-04|false"}));
  EXPECT_TRUE(Refusal({Text("d\n02-Jan-26\n")}).contains("--date-format"));
}

TEST_F(LoadFilesTest, PassesOverTitlesEmptyRowsAndMixedLineEndings) {
  Create("(n INT, s VARCHAR)");
  const Lines rows = {"1|a\r\nb", "2|5\" nail"};
  EXPECT_EQ(Load({Text("n,s\r\n1,\"a\r\nb\"\n  \r2,5\" nail\r\n")}), rows);
  EXPECT_EQ(Load({Text("\nSales\n\n\"Jan, Feb\",\nN;S\n1;\"a\r\nb\"\n2;5\" nail")}), rows);
  EXPECT_EQ(Refusal({Text("Sales\r\n\r\nn,s\n1,a\r\nx,b\n")}).substr(0, 33), "22P02 in.csv: line 5, column \"n\":");
  EXPECT_TRUE(Refusal({Text("Sales\n\nn,s\n1,a\n2\n")}).contains("Line: 5"));
  const InputFile gaps = Text("n,s\n,\n1,\n\"\",\"\"\n");
  EXPECT_EQ(Load({gaps}, {.empty_rows = pgtypes::CopyFormat::EmptyRows::kSkip}), Lines{"1|NULL"});
  EXPECT_EQ(Load({gaps}, {.empty_rows = pgtypes::CopyFormat::EmptyRows::kNull}),
            (Lines{"NULL|NULL", "1|NULL", "NULL|"}));
}

TEST_F(LoadFilesTest, ADelimiterMayEndEveryLineButHidesNoValue) {
  Create("(a INT, b VARCHAR)");
  EXPECT_EQ(Load({Text("a;b;\n1;x;\n2;;\n")}), (Lines{"1|x", "2|NULL"}));
  EXPECT_TRUE(Refusal({Text("a,b,\n1,x,\n2,y,z\n")}).starts_with("22P04 in.csv"));
}

TEST_F(LoadFilesTest, SortsALargeLoadHoweverItsFilesOverlap) {
  Create("(day INT, h UBIGINT)");
  target_.table.options.add_cluster_by(1);
  target_.table.options.add_cluster_by(2);
  std::vector<InputFile> inputs;
  for (const char* day : {"NULL::INT", "7", "i % 3", "2 + i % 2", "5", "6", "-1"}) {
    const std::string rows = fmt::format("SELECT {} AS day, hash(i + {}) h FROM range(90000) r(i)", day, inputs.size());
    Query("INSERT INTO t " + rows);
    const size_t number = inputs.size();
    inputs.push_back(Export(number % 3 == 0 ? rows : rows + " ORDER BY ALL", number == 5 ? "in.csv" : "in.parquet"));
  }
  EXPECT_TRUE(Load(inputs) == Expected("FROM t ORDER BY ALL"));
  inputs.push_back(Text("day,h\n8,1\n8.5,1\n", "late.csv"));
  EXPECT_TRUE(Refusal(inputs).starts_with("22P02 late.csv: line 3, column \"day\""));
}

TEST_F(LoadFilesTest, AHeadStartChangesNeitherTheRowsNorTheErrors) {
  Create("(h UBIGINT, n INT)");
  target_.table.options.add_cluster_by(1);
  std::vector<InputFile> inputs;
  for (int i = 0; i < 3; ++i) {
    const std::string rows = fmt::format("SELECT hash(i, {0}) h, {0} n FROM range(20000) r(i)", i);
    Query("INSERT INTO t " + rows);
    inputs.push_back(Export(rows, "in.csv"));
  }
  const auto load = [&](const std::function<void()>& meanwhile) {
    const InputOptions options{.head_start = loader_.StartEarly(target_.table, {})};
    options.head_start->Offer(std::span(inputs).first(2));
    meanwhile();
    files_ = loader_.WriteFiles(inputs, target_, cancel_, options);
    const Lines lines = ScanAll();
    files_ = loader_.WriteFiles(inputs, target_, cancel_, options);  // As after a lost race.
    EXPECT_TRUE(ScanAll() == lines);
    return lines;
  };
  EXPECT_TRUE(load([] {}) == Expected("FROM t ORDER BY h"));
  // A client that stalls keeps no other large load waiting.
  const InputFile large = Export("SELECT hash(i) h FROM range(600000) r(i)");
  EXPECT_TRUE(load([&] { loader_.WriteFiles({large}, target_, cancel_); }) == Expected("FROM t ORDER BY h"));
  EXPECT_TRUE(load([&] {
                target_.table.options.set_cluster_by(0, 2);
                target_.table.options.add_cluster_by(1);
              }) == Expected("FROM t ORDER BY n, h"));
  target_.table.columns[1].set_not_null(true);
  inputs[1] = Text("h,n\n1,1\n2,\n", "null.csv");
  EXPECT_TRUE(ErrorOf([&] { load([] {}); }).starts_with("23502 null.csv: line 3"));
  inputs[0] = Text("h,n\n1,1.5\n", "bad.csv");
  EXPECT_TRUE(ErrorOf([&] { load([] {}); }).starts_with("22P02 bad.csv: line 2"));
  loader_.StartEarly(target_.table, {})->Offer(inputs);  // And is abandoned.
}

TEST_F(LoadFilesTest, InfersTypesFromAllTheRowsOfAllTheFiles) {
  std::string late_fraction = "n,zip,day,at\n";
  for (int i = 0; i < 50000; ++i) late_fraction += "1,01234,2026-01-02,2026-01-02 03:04:05+01\n";
  EXPECT_EQ(Infer({Text(late_fraction + "1.5,1,,\n"), Export("SELECT 1 N, 'x' \"more\"")}),
            "n DOUBLE, zip VARCHAR, day DATE, at TIMESTAMP WITH TIME ZONE, more VARCHAR");
  EXPECT_EQ(Infer({Text("a,b\n,1\n"), Text("a,b\n1,x\n"), Text("a,b\n")}), "a BIGINT, b VARCHAR");
  EXPECT_EQ(ErrorOf([&] { Infer({Export("SELECT 1 a"), Export("SELECT current_date a", "b.parquet")}); }),
            "42804 b.parquet: column \"a\" is DATE here but INTEGER in an earlier file");
}

TEST_F(LoadFilesTest, RefusesTextThatWouldChange) {
  const std::vector<std::tuple<std::string, std::string, std::string>> type_good_bad = {
      {"INT", "1500e-2", "1.5"},
      {"INT", " 2.00 ", "15e-1"},
      {"TINYINT", "0x1e", "128"},
      {"DECIMAL(6,2)", "1.230", "1.234"},
      {"DECIMAL(6,2)", "1234.5", "1,234.5"},
      {"DOUBLE", "0.1", "9007199254740993"},
      {"DOUBLE", "-inf", "1e999"},
      {"FLOAT", "1e-30", "1e-60"},
      {"BOOLEAN", "t", "2"},
      {"DATE", "2026/01/02", "01/02/26"},
      {"DATE", "2026-01-02 00:00:00", "2026-01-02 10:00:00"},
      {"DATE", "infinity", "2026-01-02x"},
      {"TIMESTAMP", "2026-01-02T03:04:05Z", "2026-01-02 03:04:05+02"},
      {"TIMESTAMP", "2026-01-02 03:04:05.123456000", "2026-01-02 03:04:05.1234567"},
      {"TIMESTAMPTZ", "2026-01-02 03:04:05-02:30", "26-01-02 03:04:05"},
      {"TIME", "03:04", "2026-01-02 03:04:05"},
      {"STRUCT(a VARCHAR, b INT[])", "{a: 1.5, b: [1, 2]}", "{a: x, b: [1, 2.5]}"},
      {"JSON", "[1]", "[1"},
  };
  for (const auto& [type, good, bad] : type_good_bad) {
    SCOPED_TRACE(fmt::format("{} {}", type, bad));
    Create(fmt::format("(x {})", type));
    EXPECT_EQ(Load({Text(fmt::format("x\n\"{}\"\n", good))}), Expected(fmt::format("SELECT '{}'::{}", good, type)));
    const std::string error = Refusal({Text(fmt::format("x\n\"{}\"\n\"{}\"\n", good, bad))});
    EXPECT_TRUE(error.starts_with(fmt::format("22P02 in.csv: line 3, column \"x\": \"{}\" ", bad))) << error;
  }
}

TEST_F(LoadFilesTest, RefusesParquetValuesThatWouldChange) {
  const std::vector<std::tuple<std::string, std::string, std::string>> type_good_bad = {
      {"INT", "2::DOUBLE", "2.5::DOUBLE"},
      {"INT", "1::BIGINT", "3000000000"},
      {"DOUBLE", "1::BIGINT", "9007199254740993"},
      {"DECIMAL(8,2)", "19.99::DOUBLE", "19.999::DOUBLE"},
      {"DATE", "TIMESTAMP '2026-01-02'", "TIMESTAMP '2026-01-02 00:00:01'"},
      {"TIMESTAMP", "TIMESTAMP_NS '2026-01-02'", "TIMESTAMP_NS '2026-01-02 00:00:00.000000001'"},
      {"INT[]", "[1.0]", "[1.5]"},
      {"STRUCT(a INT)", "{a: 1, b: NULL::INT}", "{a: 1, b: 2}"},
      {"VARCHAR", "'ab'::BLOB", "'\\xFF'::BLOB"},
  };
  for (const auto& [type, good, bad] : type_good_bad) {
    SCOPED_TRACE(fmt::format("{} {}", type, bad));
    Create(fmt::format("(x {})", type));
    EXPECT_EQ(Load({Export(fmt::format("SELECT {} x", good))}), Expected(fmt::format("SELECT ({})::{}", good, type)));
    const std::string error = Refusal({Export(fmt::format("SELECT unnest([{}, {}]) x", good, bad))});
    EXPECT_TRUE(error.starts_with("22P02 in.parquet: row 2, column \"x\": ")) << error;
  }
  EXPECT_EQ(Load({Export("SELECT encode('naïve') x")}), Lines{"naïve"});
}

TEST_F(LoadFilesTest, PointsAtTheFirstBadValue) {
  Create("(n INT, s VARCHAR)");
  target_.table.columns[1].set_not_null(true);
  EXPECT_EQ(Refusal({Text("n,s\n1,a\n"), Text("n,s\n1,\"two\nlines\"\n\n2,\n2.5,b\n", "second.csv")}),
            "23502 second.csv: line 5, column \"s\" is NOT NULL, but has no value");
  EXPECT_EQ(Refusal({Export("SELECT if(i = 250000, 0.5, i) n, 'x' s FROM range(300000) r(i)")}),
            "22P02 in.parquet: row 250001, column \"n\": \"0.5\" does not fit INTEGER: it would change");
  EXPECT_EQ(Refusal({Export("SELECT 1 n")}), "23502 in.parquet: row 1, column \"s\" is NOT NULL, but has no value");
  EXPECT_TRUE(Refusal({Export("SELECT 1 m")}).starts_with("42703 in.parquet: the table has no column \"m\"; "));
}

TEST_F(LoadFilesTest, ARefusedLoadLeavesNoThreadAtWork) {
  Create("(n INT)");
  std::string text = "n\nx\n";
  for (int i = 0; i < 2'000'000; ++i) text += "1234567\n";
  const InputFile input = Text(text);
  for (int i = 0; i < 5; ++i) EXPECT_TRUE(Refusal({input}).starts_with("22P02 in.csv: line 2"));
}

TEST_F(LoadFilesTest, LargeLoadsTakeTurnsAndSmallOnesPassThem) {
  struct StuckOnce : testing::MemoryStore {
    void PutFile(const std::string& key, const std::filesystem::path& file) override {
      if (++puts == 1) release.wait();
      MemoryStore::PutFile(key, file);
    }
    std::atomic<int> puts = 0;
    std::latch release{1};
  };
  const auto store = std::make_shared<StuckOnce>();
  Loader loader({.scratch_dir = dir_.path(), .memory_bytes = 256 << 20}, store);
  Create("(h UBIGINT)");
  const InputFile large = Export("SELECT hash(i) h FROM range(200000) r(i)");
  const auto start = [&](const Cancellation& cancel) {
    return std::async(std::launch::async,
                      [&] { return ErrorOf([&] { loader.WriteFiles({large}, target_, cancel); }); });
  };
  auto first = start(cancel_);
  EXPECT_TRUE(test::Eventually([&] { return store->puts == 1; }));
  Cancellation impatient;
  auto second = start(impatient);
  auto third = start(cancel_);
  EXPECT_EQ(loader.WriteFiles({Text("h\n1\n")}, target_, cancel_).size(), 1);
  EXPECT_EQ(third.wait_for(300ms), std::future_status::timeout);
  impatient.Cancel(Error(sqlstate::kCanceled, "gave up"));
  EXPECT_EQ(second.get(), "57014 gave up");
  store->release.count_down();
  EXPECT_EQ(first.get(), "no error");
  EXPECT_EQ(third.get(), "no error");
  EXPECT_EQ(store->puts, 3);
}

TEST_F(LoadFilesTest, RefusesBrokenFiles) {
  Create("(n BIGINT, s VARCHAR)");
  const std::string rows = "SELECT i n, 'x' || i s FROM range(20000) r(i)";
  const std::string gzip = ReadFile(Export(rows, "in.csv.gz").path);
  const std::string parquet = ReadFile(Export(rows).path);
  const std::vector<std::pair<InputFile, std::string>> file_and_cause = {
      {Text(""), "first line"},
      {Text("n,N\n1,2\n"), "field 2 is empty or a repeat"},
      {Text("Sales report,\nn,x\n1,a\n"), "field 2 is empty or a repeat"},
      {Text("Sales report\nn,x\n1,a\n"), "title"},
      {Text("n,s\n1,a\n2\n3,c\n"), "Line: 3"},
      {Text("n,s\n1,a\n2,b,extra\n"), "Line: 3"},
      {Text("n,s\n1,\"open\n2,b\n"), "quote"},
      {Text("n,s\n1,a\n,\n"), "line 3 has nothing but delimiters"},
      {Text("n,\"s\n1,a\n"), "line 1"},
      {Text("n,s\n1,caf\xE9\n"), "Line: 2"},
      {Text(std::string("\xFF\xFEn\0,\0s\0", 8)), "UTF-8"},
      {Text(gzip.substr(0, gzip.size() / 2), "in.csv.gz"), "cut short"},
      {Text(parquet.substr(0, parquet.size() / 2), "in.parquet"), "magic"},
      {Text(std::string(parquet).replace(4, 5000, 5000, '\xFF'), "in.parquet"), ""},
      {Text("", "in.parquet"), "too small"},
  };
  for (const auto& [file, cause] : file_and_cause) {
    const std::string error = Refusal({file});
    EXPECT_TRUE(error.starts_with("22P04 " + file.name + ": ") && error.contains(cause)) << cause << ": " << error;
    EXPECT_FALSE(error.contains("ignore_errors")) << error;
  }
  EXPECT_TRUE(Refusal({Text("n\n1\n", "in.xlsx")}).starts_with("0A000 in.xlsx: "));
  EXPECT_TRUE(ErrorOf([&] { Infer({Text("Sales report\nn;s\n1;a\n")}); }).starts_with("22P04 in.csv: "));
}

}  // namespace
}  // namespace varve::load
