#include "sql/dialect/numbers/zero_tests.h"

#include <duckdb/planner/expression/list.hpp>

#include "sql/dialect/lambdas.h"
#include "sql/dialect/numbers/companions.h"
#include "sql/dialect/numbers/exact_column.h"
#include "sql/dialect/numbers/names.h"
#include "sql/dialect/numbers/numeric_calls.h"
#include "sql/dialect/numbers/place_finder.h"

namespace varve::sql::dialect {
namespace {

using duckdb::Expression;
using duckdb::ExpressionType;
using duckdb::LogicalOperator;

// A variance of a trillion numbers with no more places than this is zero or at least 1e-20.
constexpr int kSafePlacesOfVariance = 4;

void PassUnlessUnderflow(duckdb::DataChunk& operands, duckdb::ExpressionState&, duckdb::Vector& result) {
  const ExactColumn numbers(operands.data[0], operands.size());
  for (duckdb::idx_t row = 0; row < operands.size(); ++row) {
    if (numbers.IsNull(row) || numbers[row].digits != 0) continue;
    if (duckdb::Value::NotDistinctFrom(operands.GetValue(1, row), duckdb::Value::BOOLEAN(true)))
      ThrowUnderflow(numbers[row].places);
  }
  result.Reference(operands.data[0]);
}

Bound Differ(Bound one, Bound other) {
  return duckdb::make_uniq<duckdb::BoundComparisonExpression>(ExpressionType::COMPARE_NOTEQUAL, std::move(one),
                                                              std::move(other));
}

Bound IsNotZero(const Expression& number) {
  return Differ(number.Copy(), BindConstant(duckdb::Value::INTEGER(0).DefaultCastAs(number.return_type)));
}

class Guard {
 public:
  explicit Guard(duckdb::ClientContext& connection) : connection_(connection) {}

  void Visit(LogicalOperator& op) {
    for (const auto& child : op.children) {
      Visit(*child);
      if (const auto* with = dynamic_cast<duckdb::LogicalCTE*>(&op))
        with_queries_.emplace(with->table_index, child.get());
    }
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(op, [&](Bound* root) { FindTests(**root); });
    for (const duckdb::idx_t table : op.GetTableIndex()) sources_[table] = &op;
  }

 private:
  void FindTests(Expression& expression) {
    duckdb::ExpressionIterator::EnumerateChildren(expression, [&](Expression& operand) { FindTests(operand); });
    auto* test = dynamic_cast<duckdb::BoundComparisonExpression*>(&expression);
    if (test == nullptr || test->left->return_type.id() != duckdb::LogicalTypeId::DECIMAL) return;
    if (IsZero(*test->right)) Protect(test->left);
    if (IsZero(*test->left)) Protect(test->right);
  }

  void Protect(Bound& number) {
    if (auto* cast = dynamic_cast<duckdb::BoundCastExpression*>(number.get()); cast && !IsWrittenCast(*cast))
      return Protect(cast->child);
    Bound is_nonzero;
    if (const auto* column = dynamic_cast<duckdb::BoundColumnRefExpression*>(number.get())) {
      is_nonzero = FollowColumn(column->binding);
    } else if (auto* call = dynamic_cast<duckdb::BoundFunctionExpression*>(number.get()); call && !IsRandom(*call)) {
      if (Calls(*call, {"abs"})) return Protect(call->children[0]);
      is_nonzero = TestOfOperands(*call);
    }
    if (!is_nonzero) return;
    duckdb::ScalarFunction function = UnlessUnderflowFunction();
    const duckdb::LogicalType type = function.return_type = number->return_type;
    number = duckdb::make_uniq<duckdb::BoundFunctionExpression>(
        type, std::move(function), ArgumentsOf(std::move(number), std::move(is_nonzero)), nullptr);
  }

  // Null unless the call can round to zero.
  static Bound TestOfOperands(const duckdb::BoundFunctionExpression& call) {
    const Arguments& operands = call.children;
    if (Calls(call, {"numeric_power"})) return IsNotZero(*operands[0]);
    if (!Calls(call, {kNumericMultiply}) ||
        DigitsOf(operands[0]).places + DigitsOf(operands[1]).places <= DigitsOf(call.return_type).places) {
      return nullptr;
    }
    return duckdb::make_uniq<duckdb::BoundConjunctionExpression>(ExpressionType::CONJUNCTION_AND,
                                                                 IsNotZero(*operands[0]), IsNotZero(*operands[1]));
  }

  // Protects a projection's column where it is computed. For a variance, it gives the test to its reader.
  Bound FollowColumn(duckdb::ColumnBinding column) {
    if (!sources_.contains(column.table_index)) return nullptr;
    LogicalOperator& source = *sources_.at(column.table_index);
    if (source.type == duckdb::LogicalOperatorType::LOGICAL_PROJECTION)
      Protect(source.expressions[column.column_index]);
    if (const auto* reader = dynamic_cast<duckdb::LogicalCTERef*>(&source);
        reader && with_queries_.contains(reader->cte_index))
      FollowColumn(with_queries_.at(reader->cte_index)->GetColumnBindings().at(column.column_index));
    const auto* grouping = dynamic_cast<duckdb::LogicalAggregate*>(&source);
    if (grouping == nullptr || column.table_index != grouping->aggregate_index) return nullptr;
    const auto& call = source.expressions[column.column_index]->Cast<duckdb::BoundAggregateExpression>();
    if (!IsVariance(call) || IsRandom(call) || DigitsOf(call.children[0]).places <= kSafePlacesOfVariance)
      return nullptr;
    const auto extreme = [&](const char* name) {
      return BindAggregate(connection_, name, ArgumentsOf(call.children[0]->Copy()),
                           call.filter ? call.filter->Copy() : nullptr);
    };
    return AppendCalls(column.table_index, source.expressions, Differ(extreme("min"), extreme("max")));
  }

  duckdb::ClientContext& connection_;
  std::map<duckdb::idx_t, LogicalOperator*> sources_;  // By table index.
  std::map<duckdb::idx_t, LogicalOperator*> with_queries_;
};

}  // namespace

duckdb::ScalarFunction UnlessUnderflowFunction() { return DefineForPlans(kUnlessUnderflow, 2, PassUnlessUnderflow); }

void GuardZeroTests(duckdb::Binder& binder, LogicalOperator& plan) { Guard(binder.context).Visit(plan); }

}  // namespace varve::sql::dialect
