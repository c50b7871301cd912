#include "sql/engine/changed_rows.h"

#include <duckdb/common/types/data_chunk.hpp>

#include <fmt/ranges.h>

#include <ranges>

#include "base/utf8.h"
#include "catalog/stored_places.h"
#include "embedded/column_type.h"
#include "embedded/instance.h"
#include "sql/bind/changed_files.h"
#include "sql/hidden_columns.h"
#include "sql/kernels/pipeline.h"

namespace varve::sql {
namespace {

constexpr size_t kColumnsDescribed = 6;
constexpr size_t kBytesOfDescribedValue = 40;

}  // namespace

pb::TableScan ScanOfChanges(const catalog::TableDefinition& table) {
  pb::TableScan scan;
  scan.set_table_name(table.name.name);
  // Values are passed on as they are stored, and earlier rows need not meet today's constraints.
  for (const catalog::pb::Column& stored : catalog::AsStored(table).columns) {
    catalog::pb::Column& column = *scan.add_columns();
    column.set_id(stored.id());
    column.set_name(stored.name());
    column.set_type(stored.type());
    if (stored.has_absent_value()) column.set_absent_value(stored.absent_value());
  }
  *scan.add_columns() = HiddenColumn(kChangeColumn);
  return scan;
}

void AddChanges(pb::TableScan& scan, const catalog::Table& before, const catalog::Table& after, int64_t change) {
  const catalog::FileDiff diff = catalog::DiffFiles(&before, &after);
  const auto add = [&](const std::vector<catalog::LiveFile>& files, int64_t signed_change) {
    for (const catalog::LiveFile& live : files) {
      (*scan.add_files() = live.file).set_change(signed_change);
      scan.set_estimated_rows(scan.estimated_rows() + live.file.row_count());
    }
  };
  add(WithoutSharedRows(diff.removed, diff.added), -change);
  add(WithoutSharedRows(diff.added, diff.removed), change);
}

std::vector<std::string> ComparedAt(const pb::TableScan& scan, size_t place) {
  std::vector<std::string> compared = {fmt::format("c{}", place)};
  if (kernels::HasLookalikes(embedded::ParseType(scan.columns(static_cast<int>(place)).type())))
    compared.push_back(fmt::format("c{}::VARCHAR", place));
  return compared;
}

std::vector<std::vector<duckdb::Value>> RowsOf(Engine& engine, const Probe& query, StatementContext context) {
  return embedded::IntoDuckDb([&] {
    std::vector<std::vector<duckdb::Value>> rows;
    const std::unique_ptr<Cursor> cursor = engine.Execute(query, std::move(context));
    while (const duckdb::DataChunk* chunk = cursor->NextChunk()) {
      for (size_t row = 0; row < chunk->size(); ++row) {
        std::vector<duckdb::Value>& values = rows.emplace_back();
        for (const duckdb::Vector& column : chunk->data) values.push_back(column.GetValue(row));
      }
    }
    return rows;
  });
}

std::string DescribeRow(const std::vector<catalog::pb::Column>& columns, const std::vector<duckdb::Value>& values) {
  return embedded::IntoDuckDb([&] {
    std::vector<std::string> parts;
    for (const auto& [column, value] : std::views::zip(columns, values) | std::views::take(kColumnsDescribed))
      parts.push_back(fmt::format("{} = {}", column.name(), CutAtCharacter(value.ToString(), kBytesOfDescribedValue)));
    return fmt::to_string(fmt::join(parts, ", "));
  });
}

}  // namespace varve::sql
