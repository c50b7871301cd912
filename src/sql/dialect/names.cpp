// What a name means where the syntax alone tells. DuckDB's planner/postgres_names.hpp has the binder's order of scopes.

#include <duckdb/parser/expression/list.hpp>
#include <duckdb/parser/parsed_expression_iterator.hpp>
#include <duckdb/parser/query_node/select_node.hpp>

#include "sql/dialect/rules.h"
#include "sql/dialect/subjects.h"

namespace varve::sql::dialect {
namespace {

// As a key, t.* is the table's whole row. DuckDB would take it for ALL.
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

}  // namespace

void AddNames(Rules& rules) {
  rules.OnQuery(ReadKeysOfQuery);
  rules.OnExpression(ReadKeysOfCall);
}

}  // namespace varve::sql::dialect
