#include "sql/parameters/text_read_as_bytes.h"

#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/logical_operator_visitor.hpp>
#include <duckdb/planner/operator/list.hpp>

#include <map>
#include <vector>

namespace varve::sql {
namespace {

using duckdb::Expression;
using duckdb::ExpressionClass;
using duckdb::idx_t;
using duckdb::LogicalOperator;
using duckdb::LogicalTypeId;
using Kind = duckdb::LogicalOperatorType;

class Finder {
 public:
  TextReadAsBytes Find(LogicalOperator& plan) && {
    Survey(plan);
    found_.any = !pending_.empty();
    for (std::set<std::pair<idx_t, idx_t>> seen; !pending_.empty();) {
      const duckdb::ColumnBinding column = pending_.back();
      pending_.pop_back();
      if (seen.emplace(column.table_index, column.column_index).second) Follow(column);
    }
    return std::move(found_);
  }

 private:
  void Survey(LogicalOperator& node) {
    for (const idx_t table : node.GetTableIndex()) makers_[table] = &node;
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(node, [&](auto* expression) { Survey(**expression); });
    for (const auto& child : node.children) Survey(*child);
  }

  void Survey(const Expression& expression) {
    if (expression.GetExpressionClass() == ExpressionClass::BOUND_CAST) {
      const Expression& source = *expression.Cast<duckdb::BoundCastExpression>().child;
      const LogicalTypeId from = source.return_type.id();
      if (from == LogicalTypeId::BLOB && expression.return_type.id() != from) ++found_.casts_from_bytes;
      if (expression.return_type.id() == LogicalTypeId::BLOB && from == LogicalTypeId::VARCHAR) {
        Follow(source, false);
      }
    }
    duckdb::ExpressionIterator::EnumerateChildren(expression, [&](const Expression& child) { Survey(child); });
  }

  void Follow(const Expression& value, bool takes_constant = true) {
    if (value.GetExpressionClass() == ExpressionClass::BOUND_COLUMN_REF) {
      pending_.push_back(value.Cast<duckdb::BoundColumnRefExpression>().binding);
    } else if (value.GetExpressionClass() == ExpressionClass::BOUND_CONSTANT && takes_constant) {
      found_.constants.insert(value.Cast<duckdb::BoundConstantExpression>().value.ToString());
    } else if (value.GetExpressionClass() == ExpressionClass::BOUND_CAST) {
      const Expression& source = *value.Cast<duckdb::BoundCastExpression>().child;
      if (source.return_type == value.return_type) Follow(source, takes_constant);
    } else if (value.GetExpressionClass() == ExpressionClass::BOUND_CASE) {
      const auto& choice = value.Cast<duckdb::BoundCaseExpression>();
      for (const auto& check : choice.case_checks) Follow(*check.then_expr, takes_constant);
      Follow(*choice.else_expr, takes_constant);
    } else if (value.GetExpressionClass() == ExpressionClass::BOUND_AGGREGATE) {
      // A scalar subquery is planned as the first of its rows.
      const auto& call = value.Cast<duckdb::BoundAggregateExpression>();
      if (call.function.name == "first") Follow(*call.children.front());
    }
  }

  void Follow(duckdb::ColumnBinding column) {
    const auto maker = makers_.find(column.table_index);
    if (maker == makers_.end()) return;
    LogicalOperator& node = *maker->second;
    const idx_t place = column.column_index;
    if (node.type == Kind::LOGICAL_PROJECTION) {
      Follow(*node.expressions[place]);
    } else if (node.type == Kind::LOGICAL_EXPRESSION_GET) {
      for (const auto& row : node.Cast<duckdb::LogicalExpressionGet>().expressions) Follow(*row[place]);
    } else if (node.type == Kind::LOGICAL_AGGREGATE_AND_GROUP_BY) {
      if (column.table_index == node.Cast<duckdb::LogicalAggregate>().aggregate_index) Follow(*node.expressions[place]);
    } else if (node.type == Kind::LOGICAL_UNION) {
      for (const auto& branch : node.children) pending_.push_back(branch->GetColumnBindings()[place]);
    } else if (node.type == Kind::LOGICAL_CTE_REF) {
      const auto table = makers_.find(node.Cast<duckdb::LogicalCTERef>().cte_index);
      if (table == makers_.end()) return;
      const auto columns = table->second->children.front()->GetColumnBindings();
      if (place < columns.size()) pending_.push_back(columns[place]);
    }
  }

  TextReadAsBytes found_;
  std::map<idx_t, LogicalOperator*> makers_;  // By table index.
  std::vector<duckdb::ColumnBinding> pending_;
};

}  // namespace

TextReadAsBytes FindTextReadAsBytes(LogicalOperator& plan) { return Finder().Find(plan); }

}  // namespace varve::sql
