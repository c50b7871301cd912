#include "sql/row_rules/view_edges.h"

#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/parser/expression/constant_expression.hpp>
#include <duckdb/parser/expression/star_expression.hpp>
#include <duckdb/parser/query_node/select_node.hpp>
#include <duckdb/parser/tableref/subqueryref.hpp>
#include <duckdb/planner/column_binding_map.hpp>
#include <duckdb/planner/expression/bound_aggregate_expression.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/may_fail.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_cteref.hpp>
#include <duckdb/planner/operator/logical_join.hpp>
#include <duckdb/planner/operator/logical_limit.hpp>
#include <duckdb/planner/operator/logical_materialized_cte.hpp>
#include <duckdb/planner/operator/logical_projection.hpp>

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>

#include "base/metrics.h"
#include "embedded/row_check.h"
#include "sql/dialect/binding.h"
#include "sql/logical/column_replacement.h"
#include "sql/logical/expression_parts.h"
#include "sql/logical/open_conditions.h"
#include "sql/logical/statement_state.h"

namespace varve::sql {
namespace {

using duckdb::ClientContext;
using duckdb::Expression;
using duckdb::ExpressionClass;
using duckdb::JoinType;
using duckdb::LogicalOperator;
using duckdb::LogicalTypeId;
using enum duckdb::LogicalOperatorType;

// The edge is a projection of all the view's columns, over a filter whose only condition has this name.
constexpr const char* kMark = "varve view edge";

bool IsMark(const LogicalOperator& op) {
  return op.type == LOGICAL_FILTER && op.expressions.size() == 1 && op.expressions[0]->GetAlias() == kMark &&
         op.expressions[0]->GetExpressionClass() == ExpressionClass::BOUND_CONSTANT;
}

bool IsEdge(const LogicalOperator& op) { return op.type == LOGICAL_PROJECTION && IsMark(*op.children[0]); }

bool LeavesOutRows(LogicalOperator& op) {
  if (op.type == LOGICAL_PROJECTION || IsMark(op)) return LeavesOutRows(*op.children[0]);
  return AsTableScan(op) == nullptr;
}

// Comparisons with constants add such casts to a column.
bool IsHarmlessCast(const Expression& part) {
  if (part.GetExpressionClass() != ExpressionClass::BOUND_CAST) return false;
  const duckdb::LogicalType& from = part.Cast<duckdb::BoundCastExpression>().child->return_type;
  const duckdb::LogicalType& to = part.return_type;
  if (from == to) return true;
  // The other way fails for dates that no timestamp reaches.
  if (from.id() == LogicalTypeId::TIMESTAMP && to.id() == LogicalTypeId::DATE) return true;
  uint8_t width = 0;
  uint8_t scale = 0;
  if (!from.IsNumeric() || to.id() != LogicalTypeId::DECIMAL || !from.GetDecimalProperties(width, scale)) return false;
  return duckdb::DecimalType::GetWidth(to) - duckdb::DecimalType::GetScale(to) >= width - scale &&
         duckdb::DecimalType::GetScale(to) >= scale;
}

bool AggregateCanFail(const Expression& aggregate) {
  const auto& call = aggregate.Cast<duckdb::BoundAggregateExpression>();
  if (std::ranges::contains(std::array{"count", "count_star", "min", "max"}, call.function.name)) return false;
  if (call.function.name != "sum") return true;
  const duckdb::PhysicalType type = call.children.at(0)->return_type.InternalType();
  return !duckdb::TypeIsIntegral(type) || duckdb::GetTypeIdSize(type) > sizeof(int64_t);
}

// Finds whether a failure could depend on the rows that one view leaves out. It can in two ways. A condition may be
// moved into the view, with the expressions that give its columns. And those rows' bounds shape the plan, which decides
// what rows reach an expression under a join or a LIMIT.
class Risks {
 public:
  Risks(ClientContext& connection, const LogicalOperator& edge) : connection_(connection), edge_(edge) {}

  bool AreIn(LogicalOperator& plan) && {
    Visit(plan, {});
    return is_found_;
  }

 private:
  struct Place {
    bool is_inside = false;  // The view's own conditions are its maker's, and fail or not whoever reads it.
    bool may_be_skipped = false;
  };

  void Test(const Expression& condition) {
    is_found_ = is_found_ || CanFail(connection_, condition);
    tested_.insert_range(ColumnsUsedBy(condition));
  }

  void Follow(const Expressions& columns, duckdb::idx_t table) {
    for (size_t i = 0; i < columns.size(); ++i) {
      if (tested_.contains({table, i})) Test(*columns[i]);
    }
  }

  void Follow(const Bindings& given, const Bindings& taken) {
    for (const auto& [output, input] : std::views::zip(given, taken)) {
      if (tested_.contains(output)) tested_.insert(input);
    }
  }

  bool CanFailItself(LogicalOperator& op) const {
    bool can = op.type == LOGICAL_WINDOW || (op.type == LOGICAL_GET && !op.children.empty());
    if (op.type == LOGICAL_AGGREGATE_AND_GROUP_BY)
      can = std::ranges::any_of(op.expressions, [](const ExpressionPtr& call) { return AggregateCanFail(*call); });
    if (const auto* join = dynamic_cast<duckdb::LogicalJoin*>(&op)) can = join->join_type == JoinType::SINGLE;
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(
        op, [&](ExpressionPtr* root) { can = can || CanFail(connection_, **root); });
    return can;
  }

  void VisitWith(duckdb::LogicalMaterializedCTE& with, Place place) {
    Visit(*with.children[1], place);
    const Bindings columns = with.children[0]->GetColumnBindings();
    for (auto [reader, end] = readers_.equal_range(with.table_index); reader != end; ++reader) {
      Follow(reader->second.first, columns);
      place.may_be_skipped |= reader->second.second;
    }
    Visit(*with.children[0], place);
  }

  void Visit(LogicalOperator& op, Place place) {
    place.is_inside |= &op == &edge_;
    is_found_ = is_found_ || (place.may_be_skipped && !place.is_inside && CanFailItself(op));
    if (is_found_) return;
    const auto test_all = [&] {
      if (place.is_inside) return;
      duckdb::LogicalOperatorVisitor::EnumerateExpressions(op, [&](ExpressionPtr* root) { Test(**root); });
    };
    switch (op.type) {
      case LOGICAL_PROJECTION:
        Follow(op.expressions, op.Cast<duckdb::LogicalProjection>().table_index);
        break;
      case LOGICAL_AGGREGATE_AND_GROUP_BY:
        Follow(op.Cast<duckdb::LogicalAggregate>().groups, op.Cast<duckdb::LogicalAggregate>().group_index);
        break;
      case LOGICAL_UNION:
        for (const OperatorPtr& child : op.children) Follow(op.GetColumnBindings(), child->GetColumnBindings());
        break;
      case LOGICAL_MATERIALIZED_CTE:
        return VisitWith(op.Cast<duckdb::LogicalMaterializedCTE>(), place);
      case LOGICAL_CTE_REF:
        readers_.emplace(op.Cast<duckdb::LogicalCTERef>().cte_index,
                         std::pair(op.GetColumnBindings(), place.may_be_skipped));
        break;
      case LOGICAL_LIMIT:
        place.may_be_skipped = true;
        break;
      case LOGICAL_DISTINCT:
      case LOGICAL_ORDER_BY:
      case LOGICAL_WINDOW:
        break;
      case LOGICAL_FILTER:
        test_all();
        break;
      case LOGICAL_ANY_JOIN:
      case LOGICAL_COMPARISON_JOIN:
      case LOGICAL_CROSS_PRODUCT:
      case LOGICAL_DELIM_JOIN:
        test_all();
        place.may_be_skipped = true;
        break;
      default:
        test_all();
        is_found_ = is_found_ || (!place.is_inside && CanFailItself(op));
        for (const OperatorPtr& child : op.children) tested_.insert_range(child->GetColumnBindings());
        place.may_be_skipped = true;
    }
    for (const OperatorPtr& child : op.children) Visit(*child, place);
  }

  ClientContext& connection_;
  const LogicalOperator& edge_;
  duckdb::column_binding_set_t tested_;  // Conditions read these.
  // For each WITH table, the columns of each of its readers, and whether its rows may be skipped.
  std::multimap<duckdb::idx_t, std::pair<Bindings, bool>> readers_;
  bool is_found_ = false;
};

class Settler {
 public:
  Settler(ClientContext& connection, std::set<const LogicalOperator*> to_fence)
      : connection_(connection), to_fence_(std::move(to_fence)) {}

  void Visit(LogicalOperator& op) {
    if (IsMark(op)) throw Error(sqlstate::kNotSupported, "a view that lends its maker's grants cannot be read so");
    if (IsEdge(op)) op.children[0] = OperatorPtr(std::move(op.children[0]->children[0]));
    for (const OperatorPtr& child : op.children) Visit(*child);
    if (to_fence_.contains(&op)) Fence(op);
  }

 private:
  // The optimiser moves no condition up or down across a LIMIT. Later steps see through no volatile function.
  void Fence(LogicalOperator& edge) {
    static metrics::Counter fenced("views_fenced_total", "Lending views that were planned apart from their queries");
    fenced.Add();
    OperatorPtr& rows = edge.children[0];
    PutAbove(rows, duckdb::make_uniq<duckdb::LogicalLimit>(duckdb::BoundLimitNode(), duckdb::BoundLimitNode()));
    for (ExpressionPtr& column : edge.expressions) {
      const std::string name = column->GetAlias();
      column = dialect::BindCall(connection_, embedded::kFenceFunction, std::move(column));
      column->SetAlias(name);
    }
    edge.ResolveOperatorTypes();
  }

  ClientContext& connection_;
  const std::set<const LogicalOperator*> to_fence_;
};

// Makes the statement a subquery of its new self.
duckdb::SelectNode& SelectAllFrom(duckdb::SelectStatement& statement) {
  auto inner = duckdb::make_uniq<duckdb::SelectStatement>();
  inner->node = std::exchange(statement.node, duckdb::make_uniq<duckdb::SelectNode>());
  auto& outer = statement.node->Cast<duckdb::SelectNode>();
  outer.select_list.push_back(duckdb::make_uniq<duckdb::StarExpression>());
  outer.from_table = duckdb::make_uniq<duckdb::SubqueryRef>(std::move(inner));
  return outer;
}

}  // namespace

bool CanFail(ClientContext& connection, const Expression& expression) {
  return HasPart(expression, [&](const Expression& part) {
    const ExpressionClass kind = part.GetExpressionClass();
    if (kind != ExpressionClass::BOUND_FUNCTION && kind != ExpressionClass::BOUND_CAST) return false;
    if (AsOpenUse(part) || IsHarmlessCast(part)) return false;
    if (!part.IsScalar()) return duckdb::MayFailOnSomeRows(part);
    // In a branch of CASE, a constant such as 1 / 0 fails for just the rows that get there.
    duckdb::Value value;
    return !part.IsFoldable() || !duckdb::ExpressionExecutor::TryEvaluateScalar(connection, part, value);
  });
}

void MarkEdge(duckdb::SelectStatement& view) {
  auto& condition = SelectAllFrom(view).where_clause;
  condition = duckdb::make_uniq<duckdb::ConstantExpression>(duckdb::Value::BOOLEAN(true));
  condition->SetAlias(kMark);
  // A correlated subquery is joined to its outer rows below the view's topmost projection, which would split the edge.
  SelectAllFrom(view);
}

bool SettleEdges(ClientContext& connection, OperatorPtr& plan) {
  const StatementState& state = *StatementState::Find(connection);
  if (!state.has_view_edges) return false;
  std::set<const LogicalOperator*> to_fence;
  ForEachOperator(*plan, [&](LogicalOperator& op) {
    if (state.borrows && IsEdge(op) && LeavesOutRows(op) && Risks(connection, op).AreIn(*plan)) to_fence.insert(&op);
  });
  const bool has_fences = !to_fence.empty();
  Settler(connection, std::move(to_fence)).Visit(*plan);
  return has_fences;
}

// Or all the view's rows would be gathered on the coordinator.
void FinishFences(OperatorPtr& plan) {
  for (OperatorPtr& child : plan->children) FinishFences(child);
  if (plan->type != LOGICAL_LIMIT) return;
  const auto& limit = plan->Cast<duckdb::LogicalLimit>();
  if (limit.limit_val.Type() == duckdb::LimitNodeType::UNSET && limit.offset_val.Type() == duckdb::LimitNodeType::UNSET)
    plan = OperatorPtr(std::move(plan->children[0]));
}

Error WithoutValues(const Error& error) {
  // These tell of connections, constraints, transactions, rights, resources and files, and never quote a row.
  constexpr std::array kHarmless{"08", "23", "25", "28", "40", "42501", "53", "57", "58", "72", "XX001"};
  if (std::ranges::any_of(kHarmless, [&](const char* start) { return error.code().starts_with(start); })) return error;
  return error.Reworded(
      "the query failed with error {}; the details are hidden, since it reads a view that lends its maker's grants",
      error.code());
}

}  // namespace varve::sql
