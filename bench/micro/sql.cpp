// Usage: sql_bench
// Times what a coordinator does for a query besides waiting: parsing, planning, and running its part on no rows.

#include <fmt/format.h>

#include <algorithm>
#include <string>
#include <vector>

#include "base/files.h"
#include "embedded/order_key.h"
#include "sql/engine/engine.h"
#include "support/local_catalog.h"

namespace varve::sql {
namespace {

constexpr size_t kRepeats = 2000;
constexpr int kDays = 365;
constexpr int kFirstDay = 20'089;  // 2025-01-01

class IdleExchange : public Exchange {
 public:
  std::unique_ptr<BatchStream> Start(Fragment) override { return std::make_unique<Stream>(); }

 private:
  struct Stream : BatchStream {
    std::optional<std::string> Next() override { return std::nullopt; }
    ScanCounters counters() const override { return {}; }
  };
};

// The first column of file i holds day i.
void AddTable(testing::LocalCatalog& catalog, const std::string& definition, int files, uint64_t file_rows) {
  const auto create = std::get<CreateTable>(Parse("CREATE TABLE " + definition).at(0).body);
  catalog::pb::Write write;
  write.add_operations()->mutable_create_table()->mutable_columns()->Assign(create.columns.begin(),
                                                                            create.columns.end());
  auto& append = *write.add_operations()->mutable_append();
  for (int i = 0; i < files; ++i) {
    catalog::pb::NewFile& added = *append.add_files();
    added.mutable_file()->set_id(catalog.NewFileId());
    added.mutable_file()->set_row_count(file_rows);
    added.mutable_file()->set_bytes(file_rows * 20);
    added.mutable_file()->set_row_groups(1);
    if (files == 1) continue;
    catalog::pb::ColumnStats& stats = *added.add_stats();
    stats.set_column_id(1);
    embedded::SetBounds(duckdb::Value::INTEGER(kFirstDay + i), duckdb::Value::INTEGER(kFirstDay + i), stats);
  }
  for (catalog::pb::Operation& operation : *write.mutable_operations()) {
    operation.mutable_table()->set_schema(catalog::kDefaultSchema);
    operation.mutable_table()->set_name(create.table.name);
  }
  catalog.Commit(write);
}

int64_t Median(std::vector<Duration> times) {
  std::ranges::sort(times);
  return times[times.size() / 2].count();
}

void Report(Engine& engine, const StatementContext& context, const std::string& name, const std::string& text,
            const std::vector<pgtypes::Parameter>& parameters = {}) {
  std::vector<Duration> parse;
  std::vector<Duration> plan;
  std::vector<Duration> run;
  for (size_t i = 0; i < kRepeats; ++i) {
    const Instant began = Now();
    const Query query = std::get<Query>(Parse(text).at(0).body);
    const Instant parsed = Now();
    auto cursor = engine.Execute(query, parameters, context);
    const Instant planned = Now();
    while (cursor->NextChunk() != nullptr) {
    }
    cursor.reset();
    parse.push_back(parsed - began);
    plan.push_back(planned - parsed);
    run.push_back(Now() - planned);
  }
  fmt::println("{:<28} parse {:>4} us   plan {:>5} us   run {:>4} us", name, Median(parse), Median(plan), Median(run));
}

void Run() {
  testing::LocalCatalog catalog;
  AddTable(catalog,
           "sales (sale_date DATE, sale_id BIGINT, sold_at TIMESTAMP, store_id INT, product_id INT, customer_id INT, "
           "quantity INT, price DECIMAL(12,2), discount DECIMAL(12,2), revenue DECIMAL(12,2), cost DECIMAL(12,2), "
           "channel TEXT, payment TEXT, coupon TEXT)",
           kDays, 550'000);
  AddTable(catalog, "stores (store_id INT, region TEXT)", 1, 2'000);
  AddTable(catalog, "products (product_id INT, category TEXT, brand TEXT)", 1, 100'000);

  const ScratchDir scratch;
  Engine engine({.scratch_dir = scratch.path(), .memory_bytes = 1 << 30});
  const StatementContext context{.snapshot = catalog.Pin(), .exchange = std::make_shared<IdleExchange>()};
  const std::string window = " WHERE sale_date BETWEEN DATE '2025-12-01' AND DATE '2025-12-28' AND ";
  const std::string trend = "SELECT sale_date, sum(revenue), count(*) FROM sales" + window + "store_id = ";
  Report(engine, context, "SELECT 1", "SELECT 1");
  Report(engine, context, "one table", trend + "7 GROUP BY 1 ORDER BY 1");
  Report(engine, context, "one table, one parameter", trend + "$1 GROUP BY 1 ORDER BY 1", {{.bytes = "7"}});
  Report(engine, context, "three tables",
         "SELECT category, sum(revenue - cost), sum(revenue) FROM sales JOIN stores USING (store_id) "
         "JOIN products USING (product_id)" +
             window + "region = 'Region 1' GROUP BY 1 ORDER BY 1");
}

}  // namespace
}  // namespace varve::sql

int main() { varve::sql::Run(); }
