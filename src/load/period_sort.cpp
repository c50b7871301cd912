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

PeriodSort::PeriodSort(const WriteTarget& target, size_t shares, TableSort::Tools tools)
    : table_(target.table),
      types_(TypesWithNumbers(table_)),
      sort_(target, {types_, KeysAfterPeriod(table_), target.most_rows.value(), shares}, std::move(tools)) {}

void PeriodSort::Add(size_t share, const RowSource& rows) {
  const size_t time = std::ranges::find(table_.columns, table_.options.period().column_id(), &catalog::pb::Column::id) -
                      table_.columns.begin();
  duckdb::DataChunk numbered;
  numbered.InitializeEmpty(types_);
  duckdb::Vector periods(duckdb::LogicalType::BIGINT);
  numbered.data[table_.columns.size()].Reference(periods);
  std::map<int64_t, uint64_t> counts;
  while (duckdb::DataChunk* chunk = rows()) {
    NumberPeriods(table_, chunk->data[time], chunk->size(), periods);
    const std::span numbers(duckdb::FlatVector::GetData<int64_t>(periods), chunk->size());
    for (const auto run : numbers | std::views::chunk_by(std::equal_to())) counts[run.front()] += run.size();
    for (size_t i = 0; i < table_.columns.size(); ++i) numbered.data[i].Reference(chunk->data[i]);
    numbered.data.back().Reference(chunk->data.back());
    numbered.SetCardinality(chunk->size());
    sort_.Add(share, numbered);
  }
  sort_.EndShare(share);
  const std::lock_guard lock(mutex_);
  for (const auto& [period, count] : counts) rows_[period] += count;
}

std::vector<catalog::pb::NewFile> PeriodSort::Write(const PeriodCuts& cuts, RowOrigins& origins) {
  const std::vector<PeriodFile> planned = CutIntoFiles(rows_, cuts, table_.options.file_rows());
  std::vector<catalog::pb::NewFile> files =
      sort_.Write({std::from_range, planned | std::views::transform(&PeriodFile::rows)},
                  std::bind_front(&RowOrigins::Add, &origins));
  // One that came out too large has been cut again.
  for (auto file = files.begin(); const auto& [span, rows] : planned) {
    for (uint64_t done = 0; done < rows; done += (file++)->file().row_count()) {
      *file->add_stats() = StatsOf(span, table_.options);
    }
  }
  return files;
}

}  // namespace varve::load
