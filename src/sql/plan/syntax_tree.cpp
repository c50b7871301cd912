#include "sql/plan/syntax_tree.h"

#include <duckdb/parser/expression/function_expression.hpp>
#include <duckdb/parser/expression/subquery_expression.hpp>
#include <duckdb/parser/parsed_expression_iterator.hpp>
#include <duckdb/parser/query_node/select_node.hpp>
#include <duckdb/parser/statement/insert_statement.hpp>
#include <duckdb/parser/statement/select_statement.hpp>

namespace varve::sql {

using duckdb::ExpressionClass;

void SyntaxVisitor::Visit(duckdb::SQLStatement& statement) const {
  if (statement.type == duckdb::StatementType::SELECT_STATEMENT) {
    duckdb::ParsedExpressionIterator::EnumerateQueryNodeChildren(
        *statement.Cast<duckdb::SelectStatement>().node, [&](Expression& expression) { Visit(expression); }, table);
    return;
  }
  auto& insert = statement.Cast<duckdb::InsertStatement>();
  for (auto& named : insert.cte_map.map) Visit(*named.second->query);
  if (insert.select_statement) Visit(*insert.select_statement);
}

void SyntaxVisitor::Visit(Expression& expression) const {
  before_children(expression);
  if (expression->GetExpressionClass() == ExpressionClass::SUBQUERY) {
    Visit(*expression->Cast<duckdb::SubqueryExpression>().subquery);
  }
  duckdb::ParsedExpressionIterator::EnumerateChildren(*expression, [&](Expression& child) { Visit(child); });
  after_children(expression);
}

SyntaxVisitor::Expression* ParameterOfAny(duckdb::ParsedExpression& expression) {
  if (expression.GetExpressionClass() != ExpressionClass::SUBQUERY) return nullptr;
  auto& any = expression.Cast<duckdb::SubqueryExpression>();
  if (any.subquery_type != duckdb::SubqueryType::ANY) return nullptr;
  if (any.subquery->node->type != duckdb::QueryNodeType::SELECT_NODE) return nullptr;
  auto& select = any.subquery->node->Cast<duckdb::SelectNode>();
  const bool bare = select.select_list.size() == 1 &&
                    select.from_table->type == duckdb::TableReferenceType::EMPTY_FROM && !select.where_clause &&
                    !select.having && !select.qualify && !select.sample && select.modifiers.empty();
  if (!bare || select.select_list[0]->GetExpressionClass() != ExpressionClass::FUNCTION) return nullptr;
  auto& call = select.select_list[0]->Cast<duckdb::FunctionExpression>();
  if (!duckdb::StringUtil::CIEquals(call.function_name, "unnest") || call.children.size() != 1) return nullptr;
  return call.children[0]->GetExpressionClass() == ExpressionClass::PARAMETER ? call.children.data() : nullptr;
}

void ReplaceKeepingName(SyntaxVisitor::Expression& expression,
                        const std::function<SyntaxVisitor::Expression()>& make_replacement) {
  const std::string name = expression->GetName();
  expression = make_replacement();
  expression->SetAlias(name);
}

}  // namespace varve::sql
