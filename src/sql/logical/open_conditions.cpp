#include "sql/logical/open_conditions.h"

#include <duckdb/function/lambda_functions.hpp>
#include <duckdb/main/extension/extension_loader.hpp>
#include <duckdb/parser/expression/list.hpp>
#include <duckdb/parser/parsed_expression_iterator.hpp>
#include <duckdb/parser/query_node/select_node.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>

#include <algorithm>

#include "base/error.h"
#include "embedded/instance.h"
#include "sql/dialect/walk.h"
#include "sql/logical/expression_parts.h"
#include "sql/logical/plain_types.h"

namespace varve::sql {
namespace {

using dialect::Syntax;
using duckdb::ExpressionClass;
using duckdb::ExpressionType;
using duckdb::LogicalType;

// Their second argument is twice the condition's number, plus one if it is negated.
constexpr const char* kOpenEquality = "varve_open_equality";  // At most one value passes.
constexpr const char* kOpenCondition = "varve_open_condition";

thread_local ConditionOpener* current_opener = nullptr;

OpenUse UseOf(const Expressions& arguments) {
  const auto code = arguments[1]->Cast<duckdb::BoundConstantExpression>().value.GetValueUnsafe<uint64_t>();
  return {.number = code / 2, .is_negated = code % 2 == 1, .type = arguments[0]->return_type};
}

// A column, or a function of one date or time, as tools write their windows. Others might be dear to compute once for
// each constant. An operand is copied as it is, so it must have no open condition of its own.
bool MayBeOperand(const duckdb::Expression& operand) {
  if (HasPart(operand, [](const duckdb::Expression& part) { return AsOpenUse(part).has_value(); })) return false;
  bool has_only_times = ColumnsUsedBy(operand).size() == 1;
  duckdb::ExpressionIterator::VisitExpression<duckdb::BoundColumnRefExpression>(
      operand, [&](const duckdb::Expression& column) { has_only_times &= column.return_type.IsTemporal(); });
  return has_only_times || operand.GetExpressionClass() == ExpressionClass::BOUND_COLUMN_REF;
}

std::optional<size_t> NumberOfLastChild(duckdb::ParsedExpression& term) {
  const duckdb::ConstantExpression* last = nullptr;
  duckdb::ParsedExpressionIterator::EnumerateChildren(
      term, [&](Syntax& child) { last = dynamic_cast<duckdb::ConstantExpression*>(child.get()); });
  if (last == nullptr || last->value.IsNull() || last->value.type() != LogicalType::VARCHAR) return std::nullopt;
  return QueryShape::NumberIn(duckdb::StringValue::Get(last->value));
}

// The parser takes a NOT into the comparison after it.
bool IsNegated(const duckdb::ParsedExpression& term, std::string_view written) {
  if (term.GetExpressionClass() != ExpressionClass::COMPARISON) {
    return term.GetExpressionType() == ExpressionType::COMPARE_NOT_IN;
  }
  return term.GetExpressionType() != duckdb::OperatorToExpressionType(std::string(written));
}

void PutCall(Syntax& term, const QueryShape& shape) {
  Syntax* operand = OperandOf(*term);
  const std::optional<size_t> number = operand ? NumberOfLastChild(*term) : std::nullopt;
  if (!number) return;
  const std::string_view test = shape.conditions().at(*number).test;
  const ExpressionClass expected = test == "in"        ? ExpressionClass::OPERATOR
                                   : test == "between" ? ExpressionClass::BETWEEN
                                                       : ExpressionClass::COMPARISON;
  if (term->GetExpressionClass() != expected) return;
  const bool is_equality = term->GetExpressionType() == ExpressionType::COMPARE_EQUAL;
  const auto code = duckdb::Value::UBIGINT(2 * *number + IsNegated(*term, test));
  Syntax call =
      dialect::MakeCall(is_equality ? kOpenEquality : kOpenCondition, std::move(*operand), dialect::MakeConstant(code));
  call->SetAlias(term->GetAlias());
  term = std::move(call);
}

// Columns there are named by their text.
QueryShape::ConditionSet NumbersInNames(duckdb::SQLStatement& statement) {
  QueryShape::ConditionSet numbers;
  const auto in_table = [&](dialect::Table& table) {
    if (table->type == duckdb::TableReferenceType::PIVOT) numbers |= QueryShape::NumbersIn(table->ToString());
  };
  const auto in_query = [&](duckdb::QueryNode& query) {
    if (query.type != duckdb::QueryNodeType::SELECT_NODE) return;
    for (const Syntax& column : query.Cast<duckdb::SelectNode>().select_list) {
      if (!column->HasAlias()) numbers |= QueryShape::NumbersIn(column->ToString());
    }
  };
  dialect::Walk{.table = in_table, .query = in_query}.Over(statement);
  return numbers;
}

}  // namespace

Syntax* OperandOf(duckdb::ParsedExpression& term) {
  if (term.GetExpressionClass() == ExpressionClass::COMPARISON) return &term.Cast<duckdb::ComparisonExpression>().left;
  if (term.GetExpressionClass() == ExpressionClass::BETWEEN) return &term.Cast<duckdb::BetweenExpression>().input;
  const bool is_list = term.GetExpressionType() == ExpressionType::COMPARE_IN ||
                       term.GetExpressionType() == ExpressionType::COMPARE_NOT_IN;
  return is_list ? term.Cast<duckdb::OperatorExpression>().children.data() : nullptr;
}

std::optional<OpenUse> AsOpenUse(const duckdb::Expression& expression) {
  if (expression.GetExpressionClass() != ExpressionClass::BOUND_FUNCTION) return std::nullopt;
  const auto& call = expression.Cast<duckdb::BoundFunctionExpression>();
  if (call.function.name != kOpenEquality && call.function.name != kOpenCondition) return std::nullopt;
  return UseOf(call.children);
}

void RegisterOpenConditions(duckdb::ExtensionLoader& loader) {
  const auto bind = [](duckdb::ClientContext&, duckdb::ScalarFunction& function,
                       Expressions& arguments) -> duckdb::unique_ptr<duckdb::FunctionData> {
    const bool is_ours = current_opener != nullptr && arguments[1]->return_type == LogicalType::UBIGINT &&
                         arguments[1]->GetExpressionClass() == ExpressionClass::BOUND_CONSTANT;
    if (!is_ours) {
      embedded::ThrowThroughDuckDb(Error(sqlstate::kNotAllowed, "{} cannot be called by name", function.name));
    }
    const OpenUse use = UseOf(arguments);
    current_opener->unbound_.reset(use.number);
    if (!ComparesPlainly(use.type) || arguments[0]->IsFoldable()) current_opener->misfits_.set(use.number);
    if (!std::ranges::contains(current_opener->uses_, use)) current_opener->uses_.push_back(use);
    return nullptr;
  };
  // The optimiser tries a condition on NULL, to learn whether an outer join can be an inner one. If it has any other
  // constant for the column, it would gain by the condition's.
  const auto evaluate = [](duckdb::DataChunk& arguments, duckdb::ExpressionState& state, duckdb::Vector& result) {
    if (current_opener == nullptr) {
      embedded::ThrowThroughDuckDb(Error(sqlstate::kInternal, "a kept plan ran without one of its constants"));
    }
    if (!arguments.GetValue(0, 0).IsNull()) current_opener->misfits_.set(AsOpenUse(state.expr).value().number);
    result.Reference(duckdb::Value(LogicalType::BOOLEAN));
  };
  for (const char* name : {kOpenEquality, kOpenCondition}) {
    loader.RegisterFunction(
        duckdb::ScalarFunction(name, {LogicalType::ANY, LogicalType::UBIGINT}, LogicalType::BOOLEAN, evaluate, bind));
  }
}

ConditionOpener::ConditionOpener(const QueryShape& shape, QueryShape::ConditionSet closed,
                                 duckdb::SQLStatement& statement) {
  for (size_t number = 0; number < shape.conditions().size(); ++number) unbound_[number] = !closed[number];
  if (unbound_.any()) {
    misfits_ = NumbersInNames(statement);
    dialect::Walk{.expression = [&](Syntax& term) { PutCall(term, shape); }}.Over(statement);
    misfits_ |= QueryShape::NumbersIn(SerializeNode(*statement.Cast<duckdb::SelectStatement>().node));
  }
  VARVE_CHECK(std::exchange(current_opener, this) == nullptr);
}

ConditionOpener::~ConditionOpener() { current_opener = nullptr; }

// The binder finds a key of GROUP BY again by its constants, however they are spelled. If it misses one, that is
// computed from other keys, and so is NULL in other grouping sets.
void ConditionOpener::NoteBound(duckdb::LogicalOperator& plan) {
  const auto is_condition = [](const duckdb::Expression& part) {
    return part.return_type == LogicalType::BOOLEAN && part.GetExpressionClass() != ExpressionClass::BOUND_COLUMN_REF;
  };
  ForEachOperator(plan, [&](duckdb::LogicalOperator& op) {
    const auto* grouping = dynamic_cast<duckdb::LogicalAggregate*>(&op);
    if (grouping == nullptr || grouping->grouping_sets.size() <= 1) return;
    if (std::ranges::none_of(grouping->groups, [&](auto& key) { return HasPart(*key, is_condition); })) return;
    for (const OpenUse& use : uses_) misfits_.set(use.number);
  });
}

void ConditionOpener::NoteOptimized(duckdb::LogicalOperator& plan) {
  misfits_ |= unbound_;
  ForEachOperator(plan, [&](duckdb::LogicalOperator& op) {
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(op,
                                                         [&](ExpressionPtr* root) { NoteExpression(**root, false); });
  });
}

void ConditionOpener::NoteExpression(const duckdb::Expression& expression, bool is_in_lambda) {
  duckdb::ExpressionIterator::EnumerateChildren(
      expression, [&](const duckdb::Expression& part) { NoteExpression(part, is_in_lambda); });
  if (expression.GetExpressionClass() != ExpressionClass::BOUND_FUNCTION) return;
  const auto& call = expression.Cast<duckdb::BoundFunctionExpression>();
  if (const std::optional<OpenUse> use = AsOpenUse(call)) {
    if (is_in_lambda || !MayBeOperand(*call.children[0]) || !std::ranges::contains(uses_, *use))
      misfits_.set(use->number);
  } else if (call.function.bind_lambda && call.bind_info) {
    const ExpressionPtr& body = call.bind_info->Cast<duckdb::ListLambdaBindData>().lambda_expr;
    if (body) NoteExpression(*body, true);
  }
}

}  // namespace varve::sql
