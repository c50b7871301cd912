#include "sql/aggregates/mobility.h"

#include <duckdb/function/lambda_functions.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/logical_operator_visitor.hpp>
#include <duckdb/planner/operator/list.hpp>

#include <algorithm>
#include <array>
#include <string_view>

#include "pgtypes/object_reference.h"
#include "sql/aggregates/aggregate_export.h"
#include "sql/aggregates/round_trip.h"
#include "sql/aggregates/set_functions.h"
#include "sql/dialect/numbers/names.h"
#include "sql/dialect/syntax.h"
#include "sql/kernels/pipeline.h"

namespace varve::sql {
namespace {

using duckdb::BoundAggregateExpression;
using duckdb::ClientContext;
using duckdb::Expression;
using duckdb::ExpressionClass;
using duckdb::LogicalOperator;
using duckdb::LogicalOperatorType;
using duckdb::LogicalType;

constexpr auto kRandomFunctions = std::to_array<std::string_view>({"random", "uuid", "gen_random_uuid", "uuidv4"});

// With arguments and results of fixed size, these keep no pointers in their states. The flag tells whether the result
// is the same for every order of the rows, provided that they are not floating-point numbers.
struct PlainAggregate {
  std::string_view name;
  bool exact = false;
};
constexpr auto kPlainAggregates = std::to_array<PlainAggregate>({
    {"count", true},
    {"count_star", true},
    {"count_if", true},
    {"countif", true},
    {"sum_no_overflow", true},
    {"sum", true},
    {"avg", true},
    {"mean", true},
    {dialect::kNumericAverage, true},
    {"pg_sum_of_pairs", true},
    {"pg_count_of_pairs", true},
    {"min", true},
    {"max", true},
    {"bool_and", true},
    {"bool_or", true},
    {"bit_and", true},
    {"bit_or", true},
    {"bit_xor", true},
    {"favg"},
    {"fsum"},
    {"kahan_sum"},
    {"sumkahan"},
    {"product"},
    {"stddev", true},
    {"stddev_pop", true},
    {"stddev_samp", true},
    {"variance", true},
    {"var_pop", true},
    {"var_samp", true},
    {dialect::kPlacesOfSampleVariance, true},
    {dialect::kPlacesOfPopulationVariance, true},
    {"sem"},
    {"covar_pop"},
    {"covar_samp"},
    {"corr"},
    {"regr_avgx"},
    {"regr_avgy"},
    {"regr_count"},
    {"regr_r2"},
    {"regr_intercept"},
    {"regr_slope"},
    {"regr_sxx"},
    {"regr_sxy"},
    {"regr_syy"},
    {"skewness"},
    {"kurtosis"},
    {"kurtosis_pop"},
    {"first"},
    {"last"},
    {"any_value"},
    {"arbitrary"},
    {"arg_min"},
    {"arg_max"},
    {"min_by"},
    {"max_by"},
    {"argmin"},
    {"argmax"},
    {"arg_min_null"},
    {"arg_max_null"},
});

const PlainAggregate* FindPlainAggregate(std::string_view name) {
  const auto* found = std::ranges::find(kPlainAggregates, dialect::WrittenName(name), &PlainAggregate::name);
  return found == kPlainAggregates.end() ? nullptr : found;
}

bool IsFixedSize(const LogicalType& type) { return duckdb::TypeIsConstantSize(type.InternalType()); }

Mobility MobilityOfCall(const duckdb::ScalarFunction& function) {
  // error() is only marked volatile so that it is not folded.
  if (function.stability == duckdb::FunctionStability::CONSISTENT || function.name == "error") {
    return Mobility::kRepeatable;
  }
  return std::ranges::contains(kRandomFunctions, function.name) ? Mobility::kOncePerRow : Mobility::kCoordinatorOnly;
}

Mobility MobilityOfTree(const Expression& expression, bool& has_call) {
  Mobility mobility = Mobility::kRepeatable;
  if (pgtypes::HasObjectReference(expression.return_type))
    return Mobility::kCoordinatorOnly;  // Workers have no catalog.
  has_call |= expression.GetExpressionClass() == ExpressionClass::BOUND_AGGREGATE ||
              expression.GetExpressionClass() == ExpressionClass::BOUND_WINDOW;
  if (expression.GetExpressionClass() == ExpressionClass::BOUND_FUNCTION) {
    const auto& call = expression.Cast<duckdb::BoundFunctionExpression>();
    has_call = true;
    mobility = MobilityOfCall(call.function);
    if (call.function.bind_lambda && call.bind_info) {
      const ExpressionPtr& lambda = call.bind_info->Cast<duckdb::ListLambdaBindData>().lambda_expr;
      if (lambda) mobility = std::min(mobility, MobilityOfTree(*lambda, has_call));
    }
  }
  duckdb::ExpressionIterator::EnumerateChildren(
      expression, [&](const Expression& child) { mobility = std::min(mobility, MobilityOfTree(child, has_call)); });
  return mobility;
}

// Deserialising binds each function again, and a few refuse that or come out as something else.
bool SurvivesSerialization(ClientContext& context, const Expression& expression) {
  try {
    const auto copy = AfterRoundTrip(context, expression);
    return copy->return_type == expression.return_type && copy->IsAggregate() == expression.IsAggregate() &&
           (!expression.IsAggregate() || copy->GetExpressionClass() == ExpressionClass::BOUND_AGGREGATE);
  } catch (const duckdb::Exception&) {
    return false;
  }
}

bool IgnoresOrder(const ExpressionPtr& expression) {
  const auto* half = dynamic_cast<const AggregateHalf*>(expression.get());
  const auto& aggregate = (half ? half->plain : expression)->Cast<BoundAggregateExpression>();
  if (aggregate.function.name == kDistinctSet || aggregate.function.name == kCountMembers) return true;
  const PlainAggregate* plain = FindPlainAggregate(aggregate.function.name);
  return plain && plain->exact && std::ranges::none_of(aggregate.children, [](const ExpressionPtr& argument) {
           return argument->return_type.IsFloating();
         });
}

}  // namespace

bool IsRepeatableStep(LogicalOperator& op) {
  // Which of several lookalikes stands for the others depends on their order.
  using kernels::HasLookalikes;
  switch (op.type) {
    case LogicalOperatorType::LOGICAL_GET:
      return AsTableScan(op) != nullptr;
    case LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY:
      return std::ranges::all_of(op.expressions, IgnoresOrder) &&
             std::ranges::none_of(op.Cast<duckdb::LogicalAggregate>().groups, HasLookalikes, &Expression::return_type);
    case LogicalOperatorType::LOGICAL_DISTINCT:
      // Under a collation the targets are calls, and any one of the equal strings is kept.
      return op.Cast<duckdb::LogicalDistinct>().distinct_type == duckdb::DistinctType::DISTINCT &&
             op.Cast<duckdb::LogicalDistinct>().distinct_targets.size() == op.GetColumnBindings().size() &&
             std::ranges::all_of(op.Cast<duckdb::LogicalDistinct>().distinct_targets, [](const ExpressionPtr& target) {
               return target->GetExpressionClass() == ExpressionClass::BOUND_COLUMN_REF &&
                      !HasLookalikes(target->return_type);
             });
    case LogicalOperatorType::LOGICAL_UNION:
      return op.Cast<duckdb::LogicalSetOperation>().setop_all;
    case LogicalOperatorType::LOGICAL_PROJECTION:
    case LogicalOperatorType::LOGICAL_FILTER:
    case LogicalOperatorType::LOGICAL_UNNEST:
    case LogicalOperatorType::LOGICAL_ORDER_BY:
    case LogicalOperatorType::LOGICAL_COMPARISON_JOIN:
    case LogicalOperatorType::LOGICAL_ANY_JOIN:
    case LogicalOperatorType::LOGICAL_CROSS_PRODUCT:
    case LogicalOperatorType::LOGICAL_CHUNK_GET:
    case LogicalOperatorType::LOGICAL_EXPRESSION_GET:
    case LogicalOperatorType::LOGICAL_DUMMY_SCAN:
    case LogicalOperatorType::LOGICAL_EMPTY_RESULT:
      return true;
    default:
      return false;
  }
}

namespace {

bool IsFirstHalf(const ExpressionPtr& expression) {
  const auto* half = dynamic_cast<const AggregateHalf*>(expression.get());
  return half && !half->merged_column;
}

bool StepAgrees(LogicalOperator& op) {
  Mobility mobility = Mobility::kRepeatable;
  bool has_call = false;
  duckdb::LogicalOperatorVisitor::EnumerateExpressions(
      op, [&](ExpressionPtr* expression) { mobility = std::min(mobility, MobilityOfTree(**expression, has_call)); });
  if (mobility != Mobility::kRepeatable) return false;
  switch (op.type) {
    case LogicalOperatorType::LOGICAL_EXTENSION_OPERATOR:
      return true;
    case LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY:
      return (!op.expressions.empty() && std::ranges::all_of(op.expressions, IsFirstHalf)) || IsRepeatableStep(op);
    default:
      return IsRepeatableStep(op);
  }
}

}  // namespace

bool AttemptsAgree(LogicalOperator& fragment) {
  return StepAgrees(fragment) &&
         std::ranges::all_of(fragment.children, [](OperatorPtr& child) { return AttemptsAgree(*child); });
}

Mobility MobilityOf(ClientContext& context, const Expression& expression) {
  bool has_call = false;
  const Mobility mobility = MobilityOfTree(expression, has_call);
  if (mobility == Mobility::kCoordinatorOnly || !has_call) return mobility;
  return SurvivesSerialization(context, expression) ? mobility : Mobility::kCoordinatorOnly;
}

Mobility MobilityOf(ClientContext& context, LogicalOperator& op) {
  Mobility mobility = Mobility::kRepeatable;
  duckdb::LogicalOperatorVisitor::EnumerateExpressions(
      op, [&](ExpressionPtr* expression) { mobility = std::min(mobility, MobilityOf(context, **expression)); });
  return mobility;
}

bool HasPlainState(const BoundAggregateExpression& aggregate) {
  const std::string& name = aggregate.function.name;
  if (!FindPlainAggregate(name) || aggregate.function.destructor || !IsFixedSize(aggregate.return_type)) return false;
  const bool keeps_no_values = name == "count" || name.ends_with("_of_pairs");
  return keeps_no_values || std::ranges::all_of(aggregate.children, IsFixedSize, &Expression::return_type);
}

bool IsRepeatable(ClientContext& context, LogicalOperator& plan) {
  return IsRepeatableStep(plan) &&
         std::ranges::all_of(plan.children, [&](OperatorPtr& child) { return IsRepeatable(context, *child); }) &&
         MobilityOf(context, plan) == Mobility::kRepeatable;
}

}  // namespace varve::sql
