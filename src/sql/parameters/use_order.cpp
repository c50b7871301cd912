#include "sql/parameters/use_order.h"

#include <duckdb/parser/expression/window_expression.hpp>
#include <duckdb/parser/parsed_expression_iterator.hpp>
#include <duckdb/parser/query_node/select_node.hpp>

#include <algorithm>
#include <ranges>
#include <vector>

#include "sql/syntax/syntax_tree.h"

namespace varve::sql {
namespace {

using duckdb::ParsedExpressionIterator;
using Expression = SyntaxVisitor::Expression;
using Uses = std::vector<duckdb::ParsedExpression*>;

size_t PlaceOf(const duckdb::ParsedExpression* use) { return use->GetQueryLocation().GetIndex(); }

Uses UsesIn(auto& part) {
  Uses uses;
  const auto note = [&](Expression& expression) {
    if (expression->GetExpressionClass() == duckdb::ExpressionClass::PARAMETER) uses.push_back(expression.get());
  };
  SyntaxVisitor{.before_children = note}.Visit(part);
  return uses;
}

void AddUsesThatDefineWindows(duckdb::ParsedExpression& expression, Uses& uses) {
  if (auto* window = dynamic_cast<duckdb::WindowExpression*>(&expression)) {
    for (duckdb::OrderByNode& order : window->orders) uses.append_range(UsesIn(order.expression));
    for (Expression& key : window->partitions) uses.append_range(UsesIn(key));
  }
  ParsedExpressionIterator::EnumerateChildren(expression,
                                              [&](Expression& part) { AddUsesThatDefineWindows(*part, uses); });
}

std::vector<Expression*> SortKeysOf(duckdb::SelectNode& select) {
  std::vector<Expression*> keys;
  for (const auto& modifier : select.modifiers) {
    if (auto* sort = dynamic_cast<duckdb::OrderModifier*>(modifier.get())) {
      for (duckdb::OrderByNode& order : sort->orders) keys.push_back(&order.expression);
    }
  }
  return keys;
}

// The uses within each expression keep their order.
void OrderClauses(duckdb::SelectNode& select) {
  Uses uses;
  const auto add = [&](auto& part) {
    Uses more = UsesIn(part);
    std::ranges::sort(more, {}, PlaceOf);
    uses.append_range(more);
  };
  for (auto& named : select.cte_map.map) add(*named.second->query);
  ParsedExpressionIterator::EnumerateTableRefChildren(*select.from_table, add);
  for (Expression& column : select.select_list) add(column);
  for (Expression* condition : {&select.where_clause, &select.having, &select.qualify}) {
    if (*condition) add(*condition);
  }
  const std::vector<Expression*> sort_keys = SortKeysOf(select);
  for (Expression* key : sort_keys) add(*key);
  for (Expression& key : select.groups.group_expressions) add(key);
  ParsedExpressionIterator::EnumerateQueryNodeModifiers(select, [&](Expression& part) {
    if (!std::ranges::contains(sort_keys, &part)) add(part);
  });
  Uses last;
  for (Expression& column : select.select_list) AddUsesThatDefineWindows(*column, last);
  for (Expression* key : sort_keys) AddUsesThatDefineWindows(**key, last);
  std::ranges::stable_partition(uses, [&](const auto* use) { return !std::ranges::contains(last, use); });
  auto places = uses | std::views::transform(PlaceOf) | std::ranges::to<std::vector>();
  std::ranges::sort(places);
  for (const auto [use, place] : std::views::zip(uses, places)) use->SetQueryLocation(place);
}

// DuckDB binds a key in place of the column or sort key that is written alike.
void PlaceKeysAsColumns(duckdb::SelectNode& select) {
  std::vector<Expression*> columns;
  for (Expression& column : select.select_list) columns.push_back(&column);
  columns.append_range(SortKeysOf(select));
  const auto place = [&](Expression& key) {
    const auto column = std::ranges::find_if(columns, [&](const Expression* each) { return (*each)->Equals(*key); });
    if (column == columns.end()) return;
    for (const auto [use, twin] : std::views::zip(UsesIn(key), UsesIn(**column))) use->SetQueryLocation(PlaceOf(twin));
  };
  std::ranges::for_each(select.groups.group_expressions, place);
  ParsedExpressionIterator::EnumerateQueryNodeModifiers(select, place);
}

}  // namespace

void NumberUses(duckdb::SQLStatement& statement) {
  for (size_t place = 0; duckdb::ParsedExpression* use : UsesIn(statement)) use->SetQueryLocation(++place);
  for (const auto step : {OrderClauses, PlaceKeysAsColumns}) {
    VisitNodes(statement, [&](duckdb::QueryNode& node) {
      if (auto* select = dynamic_cast<duckdb::SelectNode*>(&node)) step(*select);
    });
  }
}

}  // namespace varve::sql
