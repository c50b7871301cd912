#include "sql/dialect/numbers/companions.h"

#include <duckdb/optimizer/column_binding_replacer.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/list.hpp>

#include "sql/dialect/numbers/inner_places.h"

namespace varve::sql::dialect {
namespace {

using duckdb::BoundWindowExpression;
using duckdb::ColumnBinding;
using duckdb::Expression;
using duckdb::idx_t;
using duckdb::LogicalOperator;
using duckdb::LogicalType;
using Operator = Companions::Operator;
using enum duckdb::LogicalOperatorType;

Bound Column(idx_t table, idx_t index, const LogicalType& type = LogicalType::INTEGER) {
  return duckdb::make_uniq<duckdb::BoundColumnRefExpression>(type, ColumnBinding(table, index));
}

Bound Append(idx_t table, Arguments& columns, Bound column) {
  columns.push_back(std::move(column));
  return Column(table, columns.size() - 1, columns.back()->return_type);
}

bool RemovesDuplicates(const LogicalOperator& op) {
  const auto* sides = dynamic_cast<const duckdb::LogicalSetOperation*>(&op);
  return op.type == LOGICAL_DISTINCT || (sides && !sides->setop_all);
}

Bound OverEqualRows(duckdb::ClientContext& connection, const char* name, Bound value, const Arguments& keys) {
  Bound call = BindAggregate(connection, name, ArgumentsOf(std::move(value)));
  auto& aggregate = call->Cast<duckdb::BoundAggregateExpression>();
  auto window = duckdb::make_uniq<duckdb::BoundWindowExpression>(
      duckdb::ExpressionType::WINDOW_AGGREGATE, aggregate.return_type,
      duckdb::make_uniq<duckdb::AggregateFunction>(aggregate.function), std::move(aggregate.bind_info));
  window->children = std::move(aggregate.children);
  window->start = duckdb::WindowBoundary::UNBOUNDED_PRECEDING;
  window->end = duckdb::WindowBoundary::UNBOUNDED_FOLLOWING;
  for (const Bound& key : keys) window->partitions.push_back(key->Copy());
  return window;
}

}  // namespace

Companions::Companions(duckdb::Binder& binder, Operator& plan, Describe describe, Read read)
    : binder_(binder), plan_(plan), describe_(std::move(describe)), read_(read), passed_(*plan) {
  Index(*plan, nullptr);
}

Companions::Companions(duckdb::Binder& binder, Operator& plan, Describe describe, LogicalType type)
    : Companions(binder, plan, std::move(describe), nullptr) {
  type_ = std::move(type);
}

LogicalType Companions::TypeBeside(const LogicalType& column) const { return type_ ? *type_ : TypeOfPlaces(column); }

void Companions::Index(LogicalOperator& op, duckdb::LogicalComparisonJoin* of_subquery) {
  for (const auto& child : op.children) {
    const bool is_subquery = op.type == LOGICAL_DELIM_JOIN && child == op.children.back();
    Index(*child, is_subquery ? &op.Cast<duckdb::LogicalComparisonJoin>() : of_subquery);
  }
  if (op.type == LOGICAL_DELIM_GET && of_subquery) outer_queries_[op.GetTableIndex()[0]] = of_subquery;
  for (const idx_t table : op.GetTableIndex()) sources_[table] = &op;
  if (const auto* with = dynamic_cast<duckdb::LogicalCTE*>(&op)) sources_[with->table_index] = &op;
  if (RemovesDuplicates(op)) first_widths_[&op] = op.GetColumnBindings().size();
}

Bound Companions::Of(ColumnBinding column) {
  if (!added_.contains(column)) {
    Bound companion = Add(*sources_.at(column.table_index), column);
    if (!companion) return nullptr;
    added_[column] = std::move(companion);
  }
  return added_.at(column)->Copy();
}

Bound Companions::Add(LogicalOperator& source, ColumnBinding column) {
  const auto [table, index] = column;
  if (type_ && (source.type == LOGICAL_GET || source.type == LOGICAL_UNNEST || source.type == LOGICAL_DELIM_GET))
    return nullptr;
  switch (source.type) {
    case LOGICAL_AGGREGATE_AND_GROUP_BY:
      if (auto& grouping = source.Cast<duckdb::LogicalAggregate>(); table == grouping.group_index) {
        return AppendCalls(grouping.aggregate_index, source.expressions,
                           BindAggregate(binder_.context, "max", ArgumentsOf(describe_(*grouping.groups[index]))));
      }
      [[fallthrough]];
    case LOGICAL_WINDOW:
      return AppendCalls(table, source.expressions, describe_(*source.expressions[index]));
    case LOGICAL_GET:
      return source.children.empty() ? read_(source.Cast<duckdb::LogicalGet>(), index)
                                     : AddToUnnestInFrom(source.Cast<duckdb::LogicalGet>(), index);
    case LOGICAL_UNNEST:
    case LOGICAL_PROJECTION:
      return Append(table, source.expressions, describe_(*source.expressions[index]));
    case LOGICAL_EXPRESSION_GET: {
      auto& values = source.Cast<duckdb::LogicalExpressionGet>();
      Arguments described;
      for (Arguments& row : values.expressions) described.push_back(describe_(*row[index]));
      for (auto [row, companion] : std::views::zip(values.expressions, described)) row.push_back(std::move(companion));
      values.expr_types.push_back(TypeBeside(values.expr_types[index]));
      return Column(table, values.expr_types.size() - 1, values.expr_types.back());
    }
    case LOGICAL_UNION:
      return AddToInputs(source, source.children.size(), column,
                         source.Cast<duckdb::LogicalSetOperation>().column_count);
    case LOGICAL_EXCEPT:
    case LOGICAL_INTERSECT: {
      auto& sides = source.Cast<duckdb::LogicalSetOperation>();
      return sides.setop_all ? nullptr : AddToInputs(source, 1, column, sides.column_count);
    }
    case LOGICAL_DELIM_GET:
      return outer_queries_.contains(table) ? AddFromOuterQuery(*outer_queries_.at(table), column) : nullptr;
    case LOGICAL_MATERIALIZED_CTE:
    case LOGICAL_RECURSIVE_CTE: {
      auto& with = source.Cast<duckdb::LogicalCTE>();
      const auto* recursion = dynamic_cast<duckdb::LogicalRecursiveCTE*>(&source);
      if (!with.correlated_columns.empty() || (recursion && (!recursion->union_all || !recursion->key_targets.empty())))
        return nullptr;
      for (const auto& [_, op] : sources_) {
        auto* reader = dynamic_cast<duckdb::LogicalCTERef*>(op);
        if (reader == nullptr || reader->cte_index != table) continue;
        reader->chunk_types.push_back(TypeBeside(reader->chunk_types[index]));
        reader->bound_columns.emplace_back("companion");
      }
      // Without a recursion, the binder has counted the columns of the main query.
      with.column_count = with.children[0]->GetColumnBindings().size();
      return AddToInputs(source, recursion ? 2 : 1, column, with.column_count);
    }
    case LOGICAL_CTE_REF: {
      Bound companion = Of({source.Cast<duckdb::LogicalCTERef>().cte_index, index});
      if (companion) companion->Cast<duckdb::BoundColumnRefExpression>().binding.table_index = table;
      return companion;
    }
    default:
      return nullptr;
  }
}

// These operators take columns by position, so each input gets a projection that no other companion widens. A
// recursion asks for its own companion, so that has its place before it is described.
Bound Companions::AddToInputs(LogicalOperator& op, size_t inputs, ColumnBinding column, idx_t& width) {
  for (Operator& input : std::span(op.children).first(inputs)) {
    if (input->type != LOGICAL_PROJECTION || sources_.contains(input->GetTableIndex()[0])) {
      Arguments columns = ColumnsOf(*input);
      columns.resize(width);
      auto projection = duckdb::make_uniq<duckdb::LogicalProjection>(binder_.GenerateTableIndex(), std::move(columns));
      projection->AddChild(std::move(input));
      input = std::move(projection);
    }
    const LogicalType type = TypeBeside(input->expressions[column.column_index]->return_type);
    input->expressions.push_back(BindConstant(duckdb::Value(type)));
  }
  const idx_t place = width++;
  added_[column] = Column(column.table_index, place, op.children[0]->expressions[place]->return_type);
  for (const Operator& input : std::span(op.children).first(inputs)) {
    Bound described = describe_(*input->expressions[column.column_index]);
    input->expressions[place] = std::move(described);
  }
  return added_.at(column)->Copy();
}

// It takes only one array, but passes other columns on. So the array's least places go with each element.
Bound Companions::AddToUnnestInFrom(duckdb::LogicalGet& function, size_t place) {
  LogicalOperator& input = *function.children[0];
  if (function.function.name != "unnest" || input.type != LOGICAL_PROJECTION) return nullptr;
  Bound described = describe_(*input.expressions[0]);
  Bound least = Append(input.GetTableIndex()[0], input.expressions,
                       BindLeastPlaces(input.expressions[0]->Copy(), std::move(described)));
  function.projected_input.push_back(input.expressions.size() - 1);
  return BindPlacesFromLeast(std::move(ColumnsOf(function)[place]), std::move(least));
}

// A subquery runs once for all outer rows with equal values, so their companion is unknown unless they share one.
Bound Companions::AddFromOuterQuery(duckdb::LogicalComparisonJoin& join, ColumnBinding column) {
  Arguments& passed = join.duplicate_eliminated_columns;
  const Bound described = describe_(*passed[column.column_index]);
  const LogicalType& type = described->return_type;
  auto ranges = duckdb::make_uniq<duckdb::LogicalWindow>(binder_.GenerateTableIndex());
  const idx_t first = passed.size();
  for (const char* extreme : {"min", "max"})
    ranges->expressions.push_back(OverEqualRows(binder_.context, extreme, described->Copy(), passed));
  for (idx_t place = 0; place < ranges->expressions.size(); ++place) {
    passed.push_back(Column(ranges->window_index, place, type));
    for (const auto& [table, owner] : outer_queries_) {
      if (owner == &join) sources_.at(table)->Cast<duckdb::LogicalDelimGet>().chunk_types.push_back(type);
    }
  }
  ranges->AddChild(std::move(join.children[0]));
  join.children[0] = std::move(ranges);
  const idx_t table = column.table_index;
  Bound differ = duckdb::make_uniq<duckdb::BoundComparisonExpression>(
      duckdb::ExpressionType::COMPARE_DISTINCT_FROM, Column(table, first, type), Column(table, first + 1, type));
  Bound unknown = BindUnknownPlaces(Column(table, column.column_index, passed[column.column_index]->return_type));
  return duckdb::make_uniq<duckdb::BoundCaseExpression>(std::move(differ), std::move(unknown),
                                                        Column(table, first, type));
}

// Rows that differ only in their companions are still duplicates.
void Companions::KeepDuplicatesOut(Operator& op) {
  for (Operator& child : op->children) KeepDuplicatesOut(child);
  if (!RemovesDuplicates(*op) || op->GetColumnBindings().size() == first_widths_.at(op.get())) return;
  if (op->type == LOGICAL_DISTINCT) {
    op->Cast<duckdb::LogicalDistinct>().distinct_type = duckdb::DistinctType::DISTINCT_ON;
    return;
  }
  CompareByKeys(op, [compared = first_widths_.at(op.get())](Arguments columns) {
    columns.resize(compared);
    return columns;
  });
}

Bound OverSameRows(duckdb::ClientContext& connection, const Expression& call, std::string_view name,
                   Arguments arguments) {
  Bound result = BindAggregate(connection, std::string(name), std::move(arguments));
  auto& aggregate = result->Cast<duckdb::BoundAggregateExpression>();
  Bound copy = call.Copy();
  if (auto* window = dynamic_cast<BoundWindowExpression*>(copy.get())) {
    window->return_type = aggregate.return_type;
    *window->aggregate = aggregate.function;
    window->bind_info = std::move(aggregate.bind_info);
    window->children = std::move(aggregate.children);
    return copy;
  }
  auto& model = copy->Cast<duckdb::BoundAggregateExpression>();
  aggregate.aggr_type = model.aggr_type;
  aggregate.filter = std::move(model.filter);
  aggregate.order_bys = std::move(model.order_bys);
  return result;
}

void ForEachOperator(Operator& op, const std::function<void(Operator&)>& visit) {
  for (Operator& child : op->children) ForEachOperator(child, visit);
  visit(op);
}

duckdb::LogicalOperator& ProjectAbove(duckdb::Binder& binder, Operator& slot, Operator& plan) {
  auto projection = duckdb::make_uniq<duckdb::LogicalProjection>(binder.GenerateTableIndex(), ColumnsOf(*slot));
  duckdb::ColumnBindingReplacer replacer;
  for (const auto [old, fresh] : std::views::zip(projection->expressions, projection->GetColumnBindings()))
    replacer.replacement_bindings.emplace_back(old->Cast<duckdb::BoundColumnRefExpression>().binding, fresh);
  replacer.stop_operator = projection.get();
  projection->AddChild(std::move(slot));
  slot = std::move(projection);
  replacer.VisitOperator(*plan);
  return *slot;
}

bool HasExpression(LogicalOperator& plan, const std::function<bool(const Expression&)>& test) {
  bool found = false;
  duckdb::LogicalOperatorVisitor::EnumerateExpressions(plan, [&](Bound* root) {
    duckdb::ExpressionIterator::EnumerateExpression(*root, [&](Expression& part) { found = found || test(part); });
  });
  return found ||
         std::ranges::any_of(plan.children, [&](const Operator& child) { return HasExpression(*child, test); });
}

Bound AppendCalls(idx_t table, Arguments& calls, Bound expression) {
  if (expression->GetExpressionClass() == duckdb::ExpressionClass::BOUND_AGGREGATE ||
      expression->GetExpressionClass() == duckdb::ExpressionClass::BOUND_WINDOW) {
    return Append(table, calls, std::move(expression));
  }
  duckdb::ExpressionIterator::EnumerateChildren(
      *expression, [&](Bound& operand) { operand = AppendCalls(table, calls, std::move(operand)); });
  return expression;
}

}  // namespace varve::sql::dialect
