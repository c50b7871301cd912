#include "sql/syntax/syntax_tree.h"

#include <duckdb/parser/expression/comparison_expression.hpp>
#include <duckdb/parser/expression/function_expression.hpp>
#include <duckdb/parser/expression/star_expression.hpp>
#include <duckdb/parser/expression/subquery_expression.hpp>
#include <duckdb/parser/parsed_expression_iterator.hpp>
#include <duckdb/parser/query_node/list.hpp>
#include <duckdb/parser/statement/delete_statement.hpp>
#include <duckdb/parser/statement/insert_statement.hpp>
#include <duckdb/parser/statement/merge_into_statement.hpp>
#include <duckdb/parser/statement/select_statement.hpp>
#include <duckdb/parser/statement/update_statement.hpp>
#include <duckdb/parser/tableref/pivotref.hpp>
#include <duckdb/parser/tableref/subqueryref.hpp>

namespace varve::sql {

using duckdb::ExpressionClass;
using duckdb::QueryNode;
using duckdb::StatementType;
using duckdb::TableReferenceType;

namespace {

// The parts of the statements that write. Those that may be missing are skipped.
struct WriteVisitor {
  void Visit(duckdb::CommonTableExpressionMap& queries) const {
    for (auto& named : queries.map) visitor.Visit(*named.second->query);
  }
  void Visit(SyntaxVisitor::Expression& expression) const {
    if (expression) visitor.Visit(expression);
  }
  void Visit(duckdb::unique_ptr<duckdb::TableRef>& table) const {
    if (!table) return;
    duckdb::ParsedExpressionIterator::EnumerateTableRefChildren(
        *table, [&](SyntaxVisitor::Expression& expression) { Visit(expression); }, visitor.table);
  }
  void Visit(duckdb::unique_ptr<duckdb::SelectStatement>& query) const {
    if (query) visitor.Visit(*query);
  }
  void Visit(duckdb::unique_ptr<duckdb::UpdateSetInfo>& set) const {
    if (set) VisitAll(set->condition, set->expressions);
  }
  void Visit(duckdb::unique_ptr<duckdb::MergeIntoAction>& action) const {
    VisitAll(action->condition, action->update_info, action->expressions);
  }
  template <typename Part>
  void Visit(duckdb::vector<Part>& parts) const {
    for (Part& part : parts) Visit(part);
  }
  void VisitAll(auto&... parts) const { (Visit(parts), ...); }

  const SyntaxVisitor& visitor;
};

// An expression over COLUMNS(...) gives a result for each column, under that one's name.
bool IsNamedByStar(const duckdb::ParsedExpression& expression) {
  if (expression.GetExpressionType() == duckdb::ExpressionType::OPERATOR_UNPACK) return false;
  bool found = duckdb::StarExpression::IsColumns(expression);
  duckdb::ParsedExpressionIterator::EnumerateChildren(
      expression, [&](const duckdb::ParsedExpression& child) { found = found || IsNamedByStar(child); });
  return found;
}

void VisitParts(QueryNode& node, const NodeVisitor& visit) {
  visit(node);
  for (auto& named : node.cte_map.map) VisitParts(*named.second->query->node, visit);
  const auto both = [&](auto& left, auto& right) {
    VisitParts(*left, visit);
    VisitParts(*right, visit);
  };
  if (auto* set = dynamic_cast<duckdb::SetOperationNode*>(&node)) both(set->left, set->right);
  if (auto* recursive = dynamic_cast<duckdb::RecursiveCTENode*>(&node)) both(recursive->left, recursive->right);
  if (auto* with = dynamic_cast<duckdb::CTENode*>(&node)) both(with->query, with->child);
}

}  // namespace

void SyntaxVisitor::Visit(duckdb::SQLStatement& statement) const {
  if (statement.type == duckdb::StatementType::SELECT_STATEMENT) {
    query(statement.Cast<duckdb::SelectStatement>());
    duckdb::ParsedExpressionIterator::EnumerateQueryNodeChildren(
        *statement.Cast<duckdb::SelectStatement>().node, [&](Expression& expression) { Visit(expression); }, table);
    return;
  }
  const WriteVisitor parts{*this};
  if (statement.type == StatementType::INSERT_STATEMENT) {
    auto& insert = statement.Cast<duckdb::InsertStatement>();
    parts.VisitAll(insert.cte_map, insert.select_statement);
  } else if (statement.type == StatementType::DELETE_STATEMENT) {
    auto& removal = statement.Cast<duckdb::DeleteStatement>();
    parts.VisitAll(removal.cte_map, removal.using_clauses, removal.condition);
  } else if (statement.type == StatementType::UPDATE_STATEMENT) {
    auto& update = statement.Cast<duckdb::UpdateStatement>();
    parts.VisitAll(update.cte_map, update.from_table, update.set_info);
  } else {
    auto& merge = statement.Cast<duckdb::MergeIntoStatement>();
    parts.VisitAll(merge.cte_map, merge.source, merge.join_condition);
    for (auto& [match, actions] : merge.actions) parts.Visit(actions);
  }
}

void SyntaxVisitor::Visit(Expression& expression) const {
  before_children(expression);
  if (expression->GetExpressionClass() == ExpressionClass::SUBQUERY) {
    Visit(*expression->Cast<duckdb::SubqueryExpression>().subquery);
  }
  duckdb::ParsedExpressionIterator::EnumerateChildren(*expression, [&](Expression& child) { Visit(child); });
  after_children(expression);
}

void VisitNodes(duckdb::SQLStatement& statement, const NodeVisitor& visit) {
  const auto in_query = [&](duckdb::SelectStatement& query) { VisitParts(*query.node, visit); };
  const auto in_table = [&](duckdb::TableRef& table) {
    if (table.type == TableReferenceType::SUBQUERY)
      VisitParts(*table.Cast<duckdb::SubqueryRef>().subquery->node, visit);
  };
  SyntaxVisitor{.table = in_table, .query = in_query}.Visit(statement);
}

void KeepColumnNames(duckdb::SelectStatement& query,
                     const std::function<bool(SyntaxVisitor::Expression&)>& will_change) {
  VisitNodes(query, [&](QueryNode& node) {
    if (node.type != duckdb::QueryNodeType::SELECT_NODE) return;
    for (SyntaxVisitor::Expression& column : node.Cast<duckdb::SelectNode>().select_list) {
      if (will_change(column) && !IsNamedByStar(*column)) column->SetAlias(column->GetName());
    }
  });
  // Only several aggregates give a pivot's columns their names.
  const auto in_table = [&](duckdb::TableRef& table) {
    auto* pivot = dynamic_cast<duckdb::PivotRef*>(&table);
    if (!pivot || pivot->aggregates.size() < 2) return;
    for (SyntaxVisitor::Expression& aggregate : pivot->aggregates) {
      if (will_change(aggregate)) aggregate->SetAlias(aggregate->GetName());
    }
  };
  SyntaxVisitor{.table = in_table}.Visit(query);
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

void DropAny(SyntaxVisitor::Expression& expression) {
  auto& any = expression->Cast<duckdb::SubqueryExpression>();
  ReplaceKeepingName(expression, [&] {
    return duckdb::make_uniq<duckdb::ComparisonExpression>(any.comparison_type, std::move(any.child),
                                                           std::move(*ParameterOfAny(any)));
  });
}

void ReplaceKeepingName(SyntaxVisitor::Expression& expression,
                        const std::function<SyntaxVisitor::Expression()>& make_replacement) {
  const std::string name = expression->GetName();
  expression = make_replacement();
  expression->SetAlias(name);
}

}  // namespace varve::sql
