#pragma once

#include <duckdb/parser/parsed_expression.hpp>
#include <duckdb/parser/sql_statement.hpp>
#include <duckdb/parser/statement/select_statement.hpp>
#include <duckdb/parser/tableref.hpp>

#include <functional>

namespace varve::sql {

// Visits the expressions and tables of a query or a write, also inside subqueries. It misses a few rare places, such
// as under DESCRIBE, so no answer may depend on it.
struct SyntaxVisitor {
  using Expression = duckdb::unique_ptr<duckdb::ParsedExpression>;

  void Visit(duckdb::SQLStatement& statement) const;
  void Visit(Expression& expression) const;

  std::function<void(Expression&)> before_children = [](Expression&) {};
  std::function<void(Expression&)> after_children = [](Expression&) {};
  std::function<void(duckdb::TableRef&)> table = [](duckdb::TableRef&) {};
  // The statement's own, those of a write, and those in expressions.
  std::function<void(duckdb::SelectStatement&)> query = [](duckdb::SelectStatement&) {};
};

using NodeVisitor = std::function<void(duckdb::QueryNode&)>;
// Of the statement's query, its WITH queries and its subqueries.
void VisitNodes(duckdb::SQLStatement& statement, const NodeVisitor& visit);

// A column without a name is called by its expression. This names those whose expression is about to change.
void KeepColumnNames(duckdb::SelectStatement& query,
                     const std::function<bool(SyntaxVisitor::Expression&)>& will_change);

// The parser reads x = ANY($n), with any comparison, as a subquery over unnest($n). Gives that parameter, or null.
SyntaxVisitor::Expression* ParameterOfAny(duckdb::ParsedExpression& expression);
// Makes x = $n of such a comparison.
void DropAny(SyntaxVisitor::Expression& expression);

// Keeps the name that it would give a result column.
void ReplaceKeepingName(SyntaxVisitor::Expression& expression,
                        const std::function<SyntaxVisitor::Expression()>& make_replacement);

}  // namespace varve::sql
