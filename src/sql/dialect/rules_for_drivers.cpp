#include "sql/dialect/rules_for_drivers.h"

#include <duckdb/parser/expression/cast_expression.hpp>
#include <duckdb/parser/query_node/select_node.hpp>
#include <duckdb/parser/tableref/table_function_ref.hpp>

#include <utility>

#include "sql/dialect/nulls.h"
#include "sql/dialect/rewrite.h"
#include "sql/dialect/walk.h"

namespace varve::sql::dialect {
namespace {

using duckdb::LogicalType;

void RewriteCall(Syntax& expression) {
  OrderNullsInCall(expression);
  if (auto* quotient = AsCall(expression, {"/"})) {
    quotient->function_name = "//";
  } else if (auto* call = AsCall(expression, {"~~", "!~~", "~~*", "!~~*", "array_to_string", "format"})) {
    Redirect(call->function_name);
  } else if (auto* unnest = AsCall(expression, {"unnest"}); unnest && unnest->children.size() == 1) {
    Syntax& array = unnest->children[0];
    if (const std::string* text = TextOf(*array); text && text->starts_with('{')) {
      array = duckdb::make_uniq<duckdb::CastExpression>(LogicalType::LIST(LogicalType::VARCHAR), std::move(array));
    }
  }
}

// In FROM generate_series(1, 2) s, the name is also the column's.
void NameColumnAsTable(Table& table) {
  const auto* function = dynamic_cast<duckdb::TableFunctionRef*>(table.get());
  const auto* call = function ? dynamic_cast<duckdb::FunctionExpression*>(function->function.get()) : nullptr;
  if (!call || call->function_name.starts_with("pg_") || table->alias.empty()) return;
  if (table->column_name_alias.empty()) table->column_name_alias.push_back(table->alias);
}

void GiveSeriesAsRows(duckdb::QueryNode& query) {
  auto* select = dynamic_cast<duckdb::SelectNode*>(&query);
  if (select == nullptr) return;
  for (Syntax& column : select->select_list) {
    if (!AsCall(column, {"generate_series"})) continue;
    const std::string name = column->HasAlias() ? std::exchange(column->alias, {}) : "generate_series";
    column = MakeUnnest(std::move(column));
    column->SetAlias(name);
  }
}

}  // namespace

void ApplyRulesForDrivers(duckdb::SQLStatement& statement) {
  Walk{.expression = RewriteCall,
       .table = NameColumnAsTable,
       .query =
           [](duckdb::QueryNode& query) {
             OrderNullsInResult(query);
             GiveSeriesAsRows(query);
           }}
      .Over(statement);
}

}  // namespace varve::sql::dialect
