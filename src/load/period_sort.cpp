#include "load/period_sort.h"

#include <ranges>

#include "load/row_order.h"

namespace varve::load {
namespace {

duckdb::vector<duckdb::LogicalType> TypesWithNumbers(const catalog::TableDefinition& table) {
  duckdb::vector<duckdb::LogicalType> types = ColumnTypes(table);
  types.insert(types.end(), 2, duckdb::LogicalType::BIGINT);
  return types;
}

std::vector<size_t> KeysAfterPeriod(const catalog::TableDefinition& table) {
  std::vector<size_t> keys = {table.columns.size()};
  keys.append_range(KeyPositions(table));
  return keys;
}

}  // namespace

PeriodSort::PeriodSort(const catalog::TableDefinition& table, const SortLimits& limits, ThreadPool& pool,
                       const std::filesystem::path& scratch_dir, const Cancellation& cancel)
    : table_(table),
      cancel_(cancel),
      types_(TypesWithNumbers(table)),
      sorter_(types_, KeysAfterPeriod(table), limits, pool, scratch_dir, cancel) {}

void PeriodSort::Add(const RowSource& rows) {
  const size_t time = std::ranges::find(table_.columns, table_.options.period().column_id(), &catalog::pb::Column::id) -
                      table_.columns.begin();
  duckdb::DataChunk numbered;
  numbered.InitializeEmpty(types_);
  duckdb::Vector periods(duckdb::LogicalType::BIGINT);
  numbered.data[table_.columns.size()].Reference(periods);
  std::map<int64_t, uint64_t> counts;
  while (duckdb::DataChunk* chunk = rows()) {
    cancel_.ThrowIfCanceled();
    NumberPeriods(table_, chunk->data[time], chunk->size(), periods);
    const std::span numbers(duckdb::FlatVector::GetData<int64_t>(periods), chunk->size());
    for (const auto run : numbers | std::views::chunk_by(std::equal_to())) counts[run.front()] += run.size();
    for (size_t i = 0; i < table_.columns.size(); ++i) numbered.data[i].Reference(chunk->data[i]);
    numbered.data.back().Reference(chunk->data.back());
    numbered.SetCardinality(chunk->size());
    sorter_.Add(numbered);
  }
  const std::lock_guard lock(mutex_);
  for (const auto& [period, count] : counts) rows_[period] += count;
}

std::vector<catalog::pb::NewFile> PeriodSort::Write(const PeriodCuts& cuts, TableWriter& writer, RowOrigins& origins) {
  const std::vector<PeriodFile> planned = CutIntoFiles(rows_, cuts, table_.options.file_rows());
  for (const PeriodFile& file : planned) writer.PlanFile(file.rows);
  sorter_.Drain([&](SizedChunk chunk) {
    origins.Add({duckdb::FlatVector::GetData<int64_t>(chunk.rows->data.back()), chunk.rows->size()});
    while (chunk.rows->ColumnCount() > table_.columns.size()) chunk.rows->data.pop_back();
    chunk.bytes -= 2 * chunk.rows->size() * sizeof(int64_t);
    writer.Append(std::move(chunk));
  });
  std::vector<catalog::pb::NewFile> files = writer.Finish();
  // One that came out too large has been cut again.
  for (auto file = files.begin(); const auto& [span, rows] : planned) {
    for (uint64_t done = 0; done < rows; done += (file++)->file().row_count()) {
      *file->add_stats() = StatsOf(span, table_.options);
    }
  }
  return files;
}

}  // namespace varve::load
