#include "sql/keys/contents.h"

#include "sql/keys/small_tables.h"
#include "sql/logical/statement_state.h"
#include "sql/row_rules/row_test.h"
#include "sql/short_cuts.h"
#include "sql/split/look_ups.h"
#include "sql/split/small_sides.h"

namespace varve::sql {
namespace {

// Fetching more values after each write would cost more than most queries that it could spare.
constexpr uint64_t kMostValues = 1 << 20;

void NameContentsBut(uint64_t largest, duckdb::ClientContext& connection, duckdb::LogicalOperator& plan) {
  ForEachOperator(plan, [&](duckdb::LogicalOperator& op) {
    TableScanData* data = AsTableScan(op);
    if (data == nullptr || !data->table || !data->table->last_change() || !IsSmall(*data->table)) return;
    // Its rows may be replaced by cells that suit only this plan.
    if (!data->scan.summary_needs().empty()) return;
    const auto& read = op.Cast<duckdb::LogicalGet>().GetColumnIds();
    const uint64_t rows = data->table->row_count();
    if (read.empty() || rows == largest || rows * read.size() > kMostValues) return;
    TableColumns columns;
    for (const duckdb::ColumnIndex& column : read) {
      if (column.IsVirtualColumn()) return;
      columns.push_back(data->scan.columns(static_cast<int>(column.GetPrimaryIndex())));
    }
    std::ranges::sort(columns, {}, &catalog::pb::Column::id);
    data->scan.set_content(ContentOf(connection, data->table, columns));
    if (data->scan.content().empty()) return;
    data->table = Unwatched(data->table);
    NoteTaken("content_names");
  });
}

}  // namespace

std::string ContentOf(duckdb::ClientContext& connection, const std::shared_ptr<const catalog::Table>& table,
                      const TableColumns& columns) {
  if (const catalog::pb::TableOptions& options = table->definition().options; columns.empty() && options.has_row_rule())
    return StatementState::Find(connection)->find_row_test({options.row_rule()})->digest;
  SmallTables* held = SmallTables::Of(connection);
  const auto rows = held != nullptr ? held->Hold(connection, table, columns) : nullptr;
  return rows ? rows->content : "";
}

void NameContents(duckdb::ClientContext& connection, duckdb::LogicalOperator& plan) {
  if (StatementState::Find(connection)->context.Setting(kReuseSetting) != "on") return;
  NameContentsBut(RowsOfLargestTable(plan), connection, plan);
}

void NameAllContents(duckdb::ClientContext& connection, duckdb::LogicalOperator& plan) {
  NameContentsBut(UINT64_MAX, connection, plan);
}

}  // namespace varve::sql
