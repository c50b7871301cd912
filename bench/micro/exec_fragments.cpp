// What distributing a query costs: the CPU time of the dashboard shapes through the splitter and the workers' executor,
// in one process without a network, beside one thread of plain DuckDB on the same files.
//
// Usage: exec_fragments_bench [WORKERS [DAYS [REPEATS]]]

#include <algorithm>
#include <array>
#include <ctime>

#include "support/local_warehouse.h"

namespace varve::testing {
namespace {

constexpr uint64_t kRowsPerDay = 548'000;  // 200 million a year.
constexpr uint64_t kDaysPerFile = 2;

// zipf() inverts the distribution function of the continuous law.
constexpr const char* kTables = R"(
  CREATE MACRO pick(i, salt, n) AS (hash(i * 16 + salt) % n)::INTEGER;
  CREATE MACRO zipf(i, salt, n, s) AS
    floor(pow(pick(i, salt, 1000000000) / 1e9 * (pow(n, 1 - s) - 1) + 1, 1 / (1 - s)))::BIGINT * 7919 % n;
  CREATE VIEW stores AS SELECT i::INTEGER AS store_id, 'region ' || pick(i, 0, 10) AS region FROM range(2000) t(i);
  CREATE VIEW products AS SELECT i::INTEGER AS product_id, 'category ' || pick(i, 0, 40) AS category,
    'brand ' || pick(i, 1, 1000) AS brand FROM range(100000) t(i);
  CREATE VIEW sales AS SELECT DATE '2025-12-31' - (i // {0})::INTEGER AS sale_date,
    zipf(i, 0, 2000, 0.7)::INTEGER AS store_id, zipf(i, 1, 100000, 0.95)::INTEGER AS product_id,
    zipf(i, 2, 10000000, 0.6) AS customer_id, sale_date + to_seconds(pick(i, 3, 86400)) AS sold_at,
    ['store', 'web', 'app', 'phone'][pick(i, 4, 4) + 1] AS channel,
    (pick(i, 5, 20000) / 100)::DECIMAL(12, 2) AS amount, (pick(i, 6, 9000) / 100)::DECIMAL(12, 2) AS cost
    FROM range({0} * {1}) t(i);
)";

struct Shape {
  const char* name;
  int days;
  const char* text;
};

constexpr auto kShapes = std::to_array<Shape>({
    {"hourly revenue of a region", 1,
     "SELECT hour(sold_at), sum(amount) FROM sales JOIN stores USING (store_id) WHERE {} AND region = 'region 3' "
     "GROUP BY 1 ORDER BY 1"},
    {"region by channel", 7,
     "SELECT region, channel, sum(amount), count(*) FROM sales JOIN stores USING (store_id) WHERE {} GROUP BY ALL"},
    {"top products of a category", 7,
     "SELECT product_id, sum(amount) FROM sales JOIN products USING (product_id) WHERE {} AND category = 'category 5' "
     "GROUP BY 1 ORDER BY 2 DESC LIMIT 20"},
    {"one store's trend", 28, "SELECT sale_date, sum(amount) FROM sales WHERE {} AND store_id = 777 GROUP BY 1"},
    {"margin by category in a region", 28,
     "SELECT category, sum(amount - cost) FROM sales JOIN stores USING (store_id) JOIN products USING (product_id) "
     "WHERE {} AND region = 'region 3' GROUP BY 1"},
    {"distinct customers by channel", 28, "SELECT channel, count(DISTINCT customer_id) FROM sales WHERE {} GROUP BY 1"},
    {"a store's top brands", 90,
     "SELECT brand, sum(amount) FROM sales JOIN products USING (product_id) WHERE {} AND store_id = 777 "
     "GROUP BY 1 ORDER BY 2 DESC LIMIT 10"},
    {"top stores of a category", 90,
     "SELECT store_id, sum(amount) FROM sales JOIN products USING (product_id) WHERE {} AND category = 'category 5' "
     "GROUP BY 1 ORDER BY 2 DESC LIMIT 10"},
    // Not a dashboard: the argument is no column, so this takes the path of any other DISTINCT aggregate.
    {"distinct customers, by grouping", 28,
     "SELECT channel, count(DISTINCT customer_id + 1) FROM sales WHERE {} GROUP BY 1"},
});

template <typename Work>
double MedianCpuMs(clockid_t clock, int repeats, const Work& work) {
  const auto now = [&] {
    timespec time{};
    clock_gettime(clock, &time);
    return static_cast<double>(time.tv_sec) * 1e3 + static_cast<double>(time.tv_nsec) / 1e6;
  };
  work();
  std::vector<double> times;
  for (int i = 0; i < repeats; ++i) {
    const double start = now();
    work();
    times.push_back(now() - start);
  }
  std::ranges::sort(times);
  return times[times.size() / 2];
}

// Afterwards plain DuckDB reads the very files that Varve wrote.
void Load(LocalWarehouse& warehouse, const std::string& table, const std::vector<uint32_t>& cluster_by) {
  for (const catalog::pb::NewFile& written : warehouse.Load(table, kRowsPerDay * kDaysPerFile, cluster_by)) {
    const catalog::FileId id = written.file().id();
    ReplaceFile(warehouse.dir() / fmt::format("{}-{}.parquet", table, id),
                *warehouse.store().Get(catalog::DataKey(id)));
  }
  warehouse.Plain(
      fmt::format("CREATE OR REPLACE VIEW {0} AS FROM '{1}/{0}-*.parquet'", table, warehouse.dir().string()));
}

void Measure(size_t workers, int days, int repeats) {
  LocalWarehouse warehouse;
  warehouse.Plain(fmt::format(kTables, kRowsPerDay, days));
  Load(warehouse, "sales", {1, 2});
  Load(warehouse, "stores", {});
  Load(warehouse, "products", {});
  warehouse.Plain("SET threads = 1; SET parquet_metadata_cache = true");
  const auto engine = warehouse.NewEngine();
  const auto executor = warehouse.NewExecutor();

  fmt::println("{:32}{:>10}{:>10}{:>12}{:>13}{:>9}", "CPU ms", "DuckDB", "1 worker", fmt::format("{} workers", workers),
               "coordinator", "KB sent");
  for (const Shape& shape : kShapes) {
    const std::string window = fmt::format("sale_date > DATE '2025-12-31' - {}", shape.days);
    const std::string text = fmt::format(fmt::runtime(shape.text), window);
    size_t bytes = 0;
    const auto varve = [&](clockid_t clock, size_t count) {
      return MedianCpuMs(clock, repeats, [&] {
        const auto exchange = std::make_shared<LocalExchange>(*executor, Schedule{.workers = count});
        const auto cursor = engine->Execute(ParseQuery(text), {}, warehouse.NewContext(exchange));
        while (cursor->NextChunk()) continue;
        bytes = exchange->batch_bytes;
      });
    };
    const double plain = MedianCpuMs(CLOCK_PROCESS_CPUTIME_ID, repeats, [&] { warehouse.Plain(text); });
    const double one = varve(CLOCK_PROCESS_CPUTIME_ID, 1);
    const double all = varve(CLOCK_PROCESS_CPUTIME_ID, workers);
    const double coordinator = varve(CLOCK_THREAD_CPUTIME_ID, workers);
    fmt::println("{:32}{:10.1f}{:10.1f}{:12.1f}{:13.1f}{:9}", shape.name, plain, one, all, coordinator, bytes >> 10);
  }
}

}  // namespace
}  // namespace varve::testing

int main(int argc, char** argv) {
  const auto argument = [&](int index, int fallback) { return index < argc ? std::stoi(argv[index]) : fallback; };
  varve::testing::Measure(argument(1, 12), argument(2, 90), argument(3, 5));
}
