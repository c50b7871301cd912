#include "exec/write/copied_rows.h"

#include <duckdb/common/vector_operations/vector_operations.hpp>

#include <algorithm>

#include "base/require.h"
#include "embedded/column_type.h"
#include "embedded/order_key.h"
#include "sql/copies/copy_columns.h"
#include "sql/copies/copy_index.h"
#include "sql/hidden_columns.h"

namespace varve::exec {
namespace {

// A worker narrows a range of a table's own column further, by its zones, but knows nothing of classes.
constexpr uint64_t kRowsPerMarkOfClasses = 1024;
constexpr uint64_t kMostRowsPerMarkOfValues = 16384;
constexpr uint64_t kFewestMarks = 256;

pb::WritePlan ReadingOf(const pb::WritePlan& plan) {
  pb::WritePlan reading;
  *reading.mutable_inputs() = plan.inputs();
  for (const catalog::pb::Column& column : plan.columns()) {
    if (column.id() < sql::kSourceColumn) *reading.add_columns() = column;
  }
  *reading.add_columns() = sql::HiddenColumn(sql::kFileColumn);
  *reading.add_columns() = sql::HiddenColumn(sql::kRowColumn);
  return reading;
}

size_t PlaceOf(const pb::WritePlan& plan, catalog::ColumnId column) {
  return std::ranges::find(plan.columns(), column, &catalog::pb::Column::id) - plan.columns().begin();
}

// Finds the runs of a sorted column.
class Runs {
 public:
  Runs(sql::pb::CopyFacts& facts, uint64_t step) : marker_(facts, step) {}

  void Add(duckdb::Vector& values, size_t count) {
    values.Flatten(count);
    if (rows_ != 0 && !duckdb::Value::NotDistinctFrom(last_, values.GetValue(0))) Finish();
    duckdb::Vector next(values, 1, count);
    duckdb::SelectionVector lasts(count);
    const size_t runs = duckdb::VectorOperations::DistinctFrom(values, next, nullptr, count - 1, &lasts, nullptr);
    for (size_t run = 0; run < runs; ++run) End(rows_ + lasts[run] + 1, [&] { return values.GetValue(lasts[run]); });
    last_ = values.GetValue(count - 1);
    rows_ += count;
  }

  void Finish() {
    if (!last_.IsNull()) End(rows_, [&] { return last_; });
  }

 private:
  void End(uint64_t end, const auto& value) {
    marker_.AddRun(end, marker_.Wants(end) ? std::optional(embedded::OrderKey(value())) : std::nullopt);
  }

  sql::CopyMarker marker_;
  duckdb::Value last_;
  uint64_t rows_ = 0;
};

}  // namespace

CopiedRows::CopiedRows(duckdb::DatabaseInstance& database, scan::FileScanner& scanner, const pb::WritePlan& plan,
                       std::shared_ptr<cache::ReadContext> reads)
    : plan_(plan), reading_(ReadingOf(plan)), rows_(database, scanner, reading_, std::move(reads)) {
  for (const pb::CopyPlan::Classes& classes : plan.copy().classes()) mappings_.emplace_back(classes.mapping());
  duckdb::vector<duckdb::LogicalType> types;
  duckdb::vector<bool> is_made;
  for (const catalog::pb::Column& column : plan.columns()) {
    types.push_back(embedded::ParseType(column.type()));
    is_made.push_back(column.id() >= sql::kFirstClassColumn);
  }
  result_.Initialize(duckdb::Allocator::DefaultAllocator(), types, is_made);
}

duckdb::DataChunk* CopiedRows::Next() {
  duckdb::DataChunk* read = rows_.Next();
  if (!read) return nullptr;
  // The sort takes it that the rows come in the order of their origins.
  const std::pair first_origin(rows_.input(), rows_.positions().front());
  VARVE_REQUIRE(std::exchange(last_origin_, {rows_.input(), rows_.positions().back()}) < first_origin);
  const auto values_of = [&](catalog::ColumnId column) -> duckdb::Vector& {
    return read->data.at(PlaceOf(reading_, column));
  };
  result_.Reset();
  for (auto [column, values] : std::views::zip(plan_.columns(), result_.data)) {
    if (column.id() >= sql::kFirstClassColumn) {
      const auto number = static_cast<int>(column.id() - sql::kFirstClassColumn);
      mappings_.at(number).Classify(values_of(plan_.copy().classes(number).key_column()), read->size(), values);
    } else if (column.id() == sql::kSourceColumn) {
      const auto file = values_of(sql::kFileColumn).GetValue(0).GetValue<uint64_t>();
      const auto input = std::ranges::find(plan_.inputs(), file, [](const auto& one) { return one.file().id(); });
      values.Reference(duckdb::Value::BIGINT(input - plan_.inputs().begin()));
    } else {
      values.Reference(values_of(column.id() == sql::kPositionColumn ? sql::kRowColumn : column.id()));
    }
  }
  result_.SetCardinality(read->size());
  return &result_;
}

sql::pb::CopyFacts IndexCopy(duckdb::DatabaseInstance& database, scan::FileScanner& scanner, const pb::WritePlan& plan,
                             const std::vector<catalog::pb::NewFile>& files,
                             std::shared_ptr<cache::ReadContext> reads) {
  const catalog::pb::Column& lead = plan.columns(static_cast<int>(PlaceOf(plan, plan.options().cluster_by(0))));
  uint64_t rows = 0;
  for (const catalog::pb::NewFile& written : files) rows += written.file().row_count();
  sql::pb::CopyFacts facts;
  Runs runs(facts, std::min(rows / kFewestMarks,
                            lead.id() == sql::kFirstClassColumn ? kRowsPerMarkOfClasses : kMostRowsPerMarkOfValues));

  const duckdb::Connection connection(database);
  const scan::ScanRequest request{.columns = {lead}, .reads = std::move(reads), .is_last_read = true};
  const auto reader = scanner.NewReader(*connection.context, request);
  duckdb::DataChunk chunk;
  chunk.Initialize(*connection.context, {embedded::ParseType(lead.type())});
  for (const catalog::pb::NewFile& written : files) {
    for (uint32_t row_group = 0; row_group < written.file().row_groups(); ++row_group)
      scanner.Prefetch(request, {written.file(), row_group});
    for (uint32_t row_group = 0; row_group < written.file().row_groups(); ++row_group) {
      uint32_t group_rows = 0;
      for (reader->Start({written.file(), row_group}); reader->Next(chunk); group_rows += chunk.size())
        runs.Add(chunk.data[0], chunk.size());
      facts.add_row_group_rows(group_rows);
    }
  }
  runs.Finish();
  if (!std::ranges::is_sorted(facts.mark_keys()))
    throw Error(sqlstate::kInternal, "internal error: a sorted copy is out of order");
  return facts;
}

}  // namespace varve::exec
