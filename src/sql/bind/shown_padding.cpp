#include "sql/bind/shown_padding.h"

#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/operator/list.hpp>

#include <ranges>

#include "base/error.h"
#include "sql/dialect/binding.h"
#include "sql/dialect/lambdas.h"
#include "sql/dialect/numbers/place_finder.h"
#include "sql/dialect/typed_text.h"

namespace varve::sql {
namespace {

using dialect::BindCall;
using dialect::BindConstant;
using dialect::BindFit;
using duckdb::Expression;
using duckdb::ExpressionType;
using duckdb::LogicalOperator;
using duckdb::LogicalOperatorType;
using duckdb::Value;
using embedded::TextLength;

ExpressionPtr TextColumn(duckdb::ColumnBinding column) {
  return duckdb::make_uniq<duckdb::BoundColumnRefExpression>(duckdb::LogicalType::VARCHAR, column);
}

// The first of the padded texts that is `held` but for its trailing spaces. NULL if none is.
ExpressionPtr FirstAlike(duckdb::ClientContext& connection, const Expression& held, Expressions padded) {
  auto cases = duckdb::make_uniq<duckdb::BoundCaseExpression>(duckdb::LogicalType::VARCHAR);
  for (ExpressionPtr& text : padded) {
    auto is_alike = duckdb::make_uniq<duckdb::BoundComparisonExpression>(ExpressionType::COMPARE_EQUAL, held.Copy(),
                                                                         BindFit(connection, text->Copy(), kBpchar));
    cases->case_checks.push_back({std::move(is_alike), std::move(text)});
  }
  cases->else_expr = BindConstant(Value(duckdb::LogicalType::VARCHAR));
  return cases;
}

void AddTextToReaders(LogicalOperator& op, duckdb::idx_t with_query) {
  for (const OperatorPtr& child : op.children) AddTextToReaders(*child, with_query);
  if (auto* reader = dynamic_cast<duckdb::LogicalCTERef*>(&op); reader && reader->cte_index == with_query) {
    reader->chunk_types.emplace_back(duckdb::LogicalType::VARCHAR);
    reader->bound_columns.emplace_back("padded");
  }
}

}  // namespace

void RefusePadding() {
  throw Error(sqlstate::kNotSupported,
              "the padding of char values of several lengths is not kept here; cast them to text or to one char(n)");
}

ExpressionPtr AddTextColumn(Expressions& columns, duckdb::idx_t table, ExpressionPtr text) {
  columns.push_back(std::move(text));
  return TextColumn({table, columns.size() - 1});
}

ExpressionPtr ShownPadding::Shown(LogicalOperator& op, duckdb::ColumnBinding column) {
  if (known_.columns[column].length != kBpchar) return Padded(op, TextColumn(column));
  if (!shown_.contains(column)) {
    shown_.emplace(column, CarryPadding(op, column));
    known_.passed_columns.PassNewOnes();
  }
  return shown_.at(column)->Copy();
}

LogicalOperator* ShownPadding::InputWith(LogicalOperator& op, duckdb::ColumnBinding column) {
  for (const OperatorPtr& input : op.children) {
    if (std::ranges::contains(input->GetColumnBindings(), column)) return input.get();
  }
  return nullptr;
}

ExpressionPtr ShownPadding::CarryPadding(LogicalOperator& op, duckdb::ColumnBinding column) {
  const auto [table, place] = column;
  if (LogicalOperator* input = InputWith(op, column)) {
    // The further column must not tell rows apart.
    if (auto* distinct = dynamic_cast<duckdb::LogicalDistinct*>(&op)) {
      distinct->distinct_type = duckdb::DistinctType::DISTINCT_ON;
    }
    return Shown(*input, column);
  }
  if (auto* grouping = dynamic_cast<duckdb::LogicalAggregate*>(&op); grouping && table == grouping->group_index) {
    // Any row's padding will do, as in PostgreSQL. A grouping set without the key has NULL.
    auto any = dialect::BindAggregate(connection_, "min", ListOf(PaddedCopy(op, *grouping->groups[place])));
    any = AddTextColumn(op.expressions, grouping->aggregate_index, std::move(any));
    return FirstAlike(connection_, *TextColumn(column), ListOf(std::move(any)));
  }
  if (auto* values = dynamic_cast<duckdb::LogicalExpressionGet*>(&op)) {
    for (auto& row : values->expressions) row.push_back(PaddedCopy(op, *row[place]));
    values->expr_types.emplace_back(duckdb::LogicalType::VARCHAR);
  } else if (auto* sides = dynamic_cast<duckdb::LogicalSetOperation*>(&op)) {
    const bool is_union = op.type == LogicalOperatorType::LOGICAL_UNION;
    if (sides->setop_all && !is_union) RefusePadding();
    if (!sides->setop_all) known_.keyed_sets.try_emplace(&op, sides->column_count);
    for (OperatorPtr& side : std::span(op.children).first(is_union ? op.children.size() : 1)) AppendShown(side, place);
    ++sides->column_count;
  } else if (const auto* reader = dynamic_cast<duckdb::LogicalCTERef*>(&op)) {
    duckdb::LogicalCTE& with = *known_.with_queries.at(reader->cte_index);
    if (with.type != LogicalOperatorType::LOGICAL_MATERIALIZED_CTE) RefusePadding();
    AppendShown(with.children[0], place);
    AddTextToReaders(with, with.table_index);
  } else {
    if (place >= op.expressions.size()) RefusePadding();
    return AddTextColumn(op.expressions, table, PaddedCopy(op, *op.expressions[place]));
  }
  return TextColumn(op.GetColumnBindings().back());
}

// Gives the rows exactly one more column.
void ShownPadding::AppendShown(OperatorPtr& rows, size_t place) {
  known_.AddProjection(rows);
  rows->expressions.push_back(PaddedCopy(*rows, *rows->expressions[place]));
}

ExpressionPtr ShownPadding::Padded(LogicalOperator& op, ExpressionPtr text) {
  const TextLength length = known_.LengthOf(*text);
  if (!length.is_padded) return text;
  if (length != kBpchar) {
    return BindCall(connection_, "rpad", std::move(text), BindConstant(static_cast<int32_t>(length.characters)),
                    BindConstant(" "));
  }
  if (auto* fit = AsCall(*text, {embedded::kFitTextFunction})) {
    ExpressionPtr& fitted = fit->children[0];
    return AsCall(*fitted, {embedded::kFitTextFunction}) ? Padded(op, std::move(fitted)) : std::move(fitted);
  }
  if (const auto* column = dynamic_cast<duckdb::BoundColumnRefExpression*>(text.get())) {
    LogicalOperator* input = InputWith(op, column->binding);
    if (!input) RefusePadding();
    return Shown(*input, column->binding);
  }
  if (IsReference(*text)) RefusePadding();
  if (AsCall(*text, {"least", "greatest"})) {
    Expressions padded;
    for (const ExpressionPtr* choice : ChoicesOf(*text)) padded.push_back(PaddedCopy(op, **choice));
    return FirstAlike(connection_, *text, std::move(padded));
  }
  if (auto* call = dynamic_cast<duckdb::BoundAggregateExpression*>(text.get())) return PaddedExtreme(op, *call);
  const auto* window = dynamic_cast<duckdb::BoundWindowExpression*>(text.get());
  if (window && window->aggregate) RefusePadding();
  for (ExpressionPtr* choice : ChoicesOf(*text)) Pad(op, *choice);
  return text;
}

ExpressionPtr ShownPadding::PaddedExtreme(LogicalOperator& op, duckdb::BoundAggregateExpression& call) {
  if (!dialect::Calls(call, {"min", "max", "first", "any_value"}) || call.order_bys) RefusePadding();
  Expressions operands = ListOf(PaddedCopy(op, *call.children[0]));
  const bool compares = dialect::Calls(call, {"min", "max"});
  if (compares) operands.push_back(std::move(call.children[0]));
  return dialect::BindAggregate(connection_, (compares ? "arg_" : "") + call.function.name, std::move(operands),
                                std::move(call.filter));
}

// Computed twice, a volatile value would not agree with itself.
ExpressionPtr ShownPadding::PaddedCopy(LogicalOperator& op, const Expression& text) {
  if (dialect::IsRandom(text)) RefusePadding();
  return Padded(op, text.Copy());
}

void ShownPadding::Pad(LogicalOperator& op, ExpressionPtr& text) { text = Padded(op, std::move(text)); }

}  // namespace varve::sql
