// What a name means where the syntax alone tells. DuckDB's planner/postgres_names.hpp has the binder's order of scopes.

#include <duckdb/parser/expression/list.hpp>
#include <duckdb/parser/parsed_expression_iterator.hpp>
#include <duckdb/parser/query_node/select_node.hpp>

#include "sql/dialect/rules.h"
#include "sql/dialect/subjects.h"
#include "sql/dialect/text_output.h"

namespace varve::sql::dialect {
namespace {

// As a key or an operand, t.* is the table's whole row. DuckDB would take such a key for ALL.
void ReadStarAsRow(Syntax& key) {
  const auto* star = dynamic_cast<duckdb::StarExpression*>(key.get());
  if (star && !star->relation_name.empty() && !star->columns && star->exclude_list.empty() &&
      star->replace_list.empty() && star->rename_list.empty()) {
    key = duckdb::make_uniq<duckdb::ColumnRefExpression>("*", star->relation_name);
  }
}

void ReadKeysOfQuery(duckdb::QueryNode& query) {
  duckdb::ParsedExpressionIterator::EnumerateQueryNodeModifiers(query, ReadStarAsRow);
  if (auto* select = dynamic_cast<duckdb::SelectNode*>(&query))
    std::ranges::for_each(select->groups.group_expressions, ReadStarAsRow);
}

void ReadKeysOfCall(Syntax& expression) {
  if (auto* call = dynamic_cast<duckdb::FunctionExpression*>(expression.get())) {
    std::ranges::for_each(call->order_bys->orders, ReadStarAsRow, &duckdb::OrderByNode::expression);
  } else if (auto* window = dynamic_cast<duckdb::WindowExpression*>(expression.get())) {
    std::ranges::for_each(window->partitions, ReadStarAsRow);
    std::ranges::for_each(window->orders, ReadStarAsRow, &duckdb::OrderByNode::expression);
  }
}

// In ROW(t.*, x) it stands for the columns, and DuckDB's own functions may give it meanings of their own.
void ReadOperands(Syntax& expression) {
  using enum duckdb::ExpressionClass;
  if (std::ranges::contains(std::array{CASE, CAST, COMPARISON, OPERATOR, SUBQUERY}, expression->GetExpressionClass()) &&
      expression->GetExpressionType() != duckdb::ExpressionType::OPERATOR_UNPACK) {
    duckdb::ParsedExpressionIterator::EnumerateChildren(*expression, ReadStarAsRow);
  }
}

// ROW(t.*) has no names for its fields, and is not NULL even where an outer join has padded t.
Bound ResolveRowOfColumns(duckdb::ClientContext& connection, Arguments& arguments) {
  if (arguments.size() != 1) return nullptr;
  const Arguments* columns = ColumnsOfWholeRow(*arguments[0]);
  if (columns == nullptr) return std::move(arguments[0]);
  Arguments fields;
  for (const Bound& column : *columns) fields.push_back(column->Copy());
  return BindCall(connection, "row", std::move(fields));
}

}  // namespace

void AddNames(Rules& rules) {
  rules.OnQuery(ReadKeysOfQuery);
  rules.OnExpression(ReadKeysOfCall);
  rules.OnExpression(ReadOperands);
  rules.Add("pg_row_of_columns", ResolveRowOfColumns);
}

}  // namespace varve::sql::dialect
