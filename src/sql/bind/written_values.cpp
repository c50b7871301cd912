#include "sql/bind/written_values.h"

#include <duckdb/catalog/catalog_entry/schema_catalog_entry.hpp>
#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/operator/list.hpp>

#include <ranges>

#include "base/require.h"
#include "embedded/time_places.h"
#include "sql/dialect/binding.h"
#include "sql/dialect/typed_text.h"
#include "sql/logical/statement_state.h"

namespace varve::sql {
namespace {

void Note(WrittenValues& written, const duckdb::Expression& value, size_t column) {
  if (const auto* given = dynamic_cast<const duckdb::BoundColumnRefExpression*>(&value))
    written.columns[given->binding] = column;
}

void NoteAssigned(WrittenValues& written, const auto& update) {
  for (const auto& [value, column] : std::views::zip(update.expressions, update.columns))
    Note(written, *value, column.index);
}

void NoteInserted(WrittenValues& written, const auto& insert, const Expressions& values) {
  const auto& sources = insert.column_index_map;
  for (size_t column = 0; column < written.table->GetColumns().PhysicalColumnCount(); ++column) {
    const size_t source = sources.empty() ? column : sources[duckdb::PhysicalIndex(column)];
    if (source < values.size()) Note(written, *values[source], column);
  }
}

}  // namespace

std::optional<WrittenValues> WrittenValuesOf(duckdb::LogicalOperator& op) {
  std::optional<WrittenValues> written;
  if (const auto* insert = dynamic_cast<duckdb::LogicalInsert*>(&op)) {
    NoteInserted(written.emplace(&insert->table), *insert, ColumnsOf(*op.children.at(0)));
  } else if (const auto* update = dynamic_cast<duckdb::LogicalUpdate*>(&op)) {
    NoteAssigned(written.emplace(&update->table), *update);
  } else if (const auto* merge = dynamic_cast<duckdb::LogicalMergeInto*>(&op)) {
    written.emplace(&merge->table);
    for (const auto& action : merge->actions | std::views::values | std::views::join) {
      NoteAssigned(*written, *action);
      if (action->action_type == duckdb::MergeActionType::MERGE_INSERT)
        NoteInserted(*written, *action, action->expressions);
    }
  }
  return written;
}

std::vector<catalog::pb::Column> StoredColumnsOf(duckdb::ClientContext& connection,
                                                 const duckdb::TableCatalogEntry& table) {
  catalog::Snapshot& snapshot = *StatementState::Find(connection)->context.snapshot;
  const auto stored = snapshot.FindTable({table.schema.name, table.name}, snapshot.now());
  VARVE_REQUIRE(stored);
  return stored->definition().columns;
}

ExpressionPtr Fitted(duckdb::ClientContext& connection, ExpressionPtr value, const catalog::pb::Column& column) {
  if (column.has_time_places()) {
    return dialect::BindCall(connection, embedded::kRoundTimeFunction, std::move(value),
                             dialect::BindConstant(duckdb::Value::BIGINT(column.time_places())));
  }
  const auto length = embedded::TextLength::Of(column);
  return length.is_limited() ? dialect::BindFit(connection, std::move(value), length) : std::move(value);
}

}  // namespace varve::sql
