#include "sql/dialect/walk.h"

#include <duckdb/parser/expression/subquery_expression.hpp>
#include <duckdb/parser/parsed_expression_iterator.hpp>
#include <duckdb/parser/query_node/list.hpp>
#include <duckdb/parser/statement/delete_statement.hpp>
#include <duckdb/parser/statement/insert_statement.hpp>
#include <duckdb/parser/statement/merge_into_statement.hpp>
#include <duckdb/parser/statement/update_statement.hpp>
#include <duckdb/parser/tableref/list.hpp>

namespace varve::sql::dialect {
namespace {

using duckdb::ParsedExpressionIterator;

class Walker {
 public:
  explicit Walker(const Walk& walk) : walk_(walk) {}

  void Visit(duckdb::SQLStatement& statement) const {
    if (auto* select = dynamic_cast<duckdb::SelectStatement*>(&statement)) {
      Visit(select->node);
    } else if (auto* insert = dynamic_cast<duckdb::InsertStatement*>(&statement)) {
      All(insert->cte_map, insert->select_statement, insert->returning_list);
    } else if (auto* removal = dynamic_cast<duckdb::DeleteStatement*>(&statement)) {
      All(removal->cte_map, removal->using_clauses, removal->condition, removal->returning_list);
    } else if (auto* update = dynamic_cast<duckdb::UpdateStatement*>(&statement)) {
      All(update->cte_map, update->from_table, update->set_info, update->returning_list);
    } else if (auto* merge = dynamic_cast<duckdb::MergeIntoStatement*>(&statement)) {
      All(merge->cte_map, merge->source, merge->join_condition, merge->returning_list);
      for (auto& [match, actions] : merge->actions) Visit(actions);
    }
  }

  void All(auto&... parts) const { (Visit(parts), ...); }

 private:
  template <typename Part>
  void Visit(duckdb::vector<Part>& parts) const {
    for (Part& part : parts) Visit(part);
  }
  template <typename Part>
  void Visit(duckdb::unique_ptr<Part>& part) const {
    if (part) Visit(*part);
  }
  void Visit(duckdb::CommonTableExpressionMap& queries) const {
    for (auto& named : queries.map) Visit(named.second->query);
  }
  void Visit(duckdb::UpdateSetInfo& set) const { All(set.condition, set.expressions); }
  void Visit(duckdb::MergeIntoAction& action) const { All(action.condition, action.update_info, action.expressions); }
  void Visit(duckdb::AtClause& at) const { Visit(at.ExpressionMutable()); }
  void Visit(duckdb::PivotColumn& column) const { All(column.pivot_expressions, column.entries, column.subquery); }
  void Visit(duckdb::PivotColumnEntry& entry) const { Visit(entry.expr); }

  void VisitInside(duckdb::ParsedExpression& expression) const {
    if (expression.GetExpressionClass() == duckdb::ExpressionClass::SUBQUERY) {
      Visit(expression.Cast<duckdb::SubqueryExpression>().subquery);
    }
    ParsedExpressionIterator::EnumerateChildren(expression, [this](Syntax& child) { Visit(child); });
  }

  void Visit(Syntax& expression) const {
    if (!expression) return;
    VisitInside(*expression);
    walk_.expression(expression);
  }

  void Visit(Table& table) const {
    if (!table) return;
    if (auto* named = dynamic_cast<duckdb::BaseTableRef*>(table.get())) {
      Visit(named->at_clause);
    } else if (auto* join = dynamic_cast<duckdb::JoinRef*>(table.get())) {
      All(join->left, join->right, join->condition);
    } else if (auto* subquery = dynamic_cast<duckdb::SubqueryRef*>(table.get())) {
      Visit(subquery->subquery);
    } else if (auto* rows = dynamic_cast<duckdb::ExpressionListRef*>(table.get())) {
      Visit(rows->values);
    } else if (auto* call = dynamic_cast<duckdb::TableFunctionRef*>(table.get())) {
      VisitInside(*call->function);
      walk_.table_call(call->function);
    } else if (auto* pivot = dynamic_cast<duckdb::PivotRef*>(table.get())) {
      All(pivot->source, pivot->aggregates, pivot->pivots);
    } else if (auto* shown = dynamic_cast<duckdb::ShowRef*>(table.get())) {
      Visit(shown->query);
    }
    walk_.table(table);
  }

  void Visit(duckdb::QueryNode& node) const {
    Visit(node.cte_map);
    if (auto* select = dynamic_cast<duckdb::SelectNode*>(&node)) {
      All(select->from_table, select->select_list, select->where_clause, select->groups.group_expressions,
          select->having, select->qualify);
    } else if (auto* set = dynamic_cast<duckdb::SetOperationNode*>(&node)) {
      All(set->left, set->right);
    } else if (auto* recursive = dynamic_cast<duckdb::RecursiveCTENode*>(&node)) {
      All(recursive->left, recursive->right);
    } else if (auto* with = dynamic_cast<duckdb::CTENode*>(&node)) {
      All(with->query, with->child);
    }
    ParsedExpressionIterator::EnumerateQueryNodeModifiers(node, [this](Syntax& child) { Visit(child); });
    walk_.query(node);
  }

  const Walk& walk_;
};

}  // namespace

void Walk::Over(duckdb::SQLStatement& statement) const { Walker(*this).Visit(statement); }
void Walk::Over(duckdb::QueryNode& node) const { Walker(*this).All(node); }

}  // namespace varve::sql::dialect
