#include "sql/dialect/numbers/faint_numbers.h"

#include <duckdb/planner/expression/list.hpp>

#include <cmath>

#include "sql/dialect/by_row.h"
#include "sql/dialect/lambdas.h"
#include "sql/dialect/numbers/companions.h"
#include "sql/dialect/numbers/lost_places.h"
#include "sql/dialect/numbers/names.h"
#include "sql/dialect/numbers/numeric_calls.h"
#include "sql/dialect/numbers/operands.h"
#include "sql/dialect/numbers/place_finder.h"

namespace varve::sql::dialect {
namespace {

using duckdb::BoundCaseExpression;
using duckdb::BoundFunctionExpression;
using duckdb::BoundWindowExpression;
using duckdb::Expression;
using duckdb::ExpressionClass;
using duckdb::ExpressionType;
using duckdb::LogicalOperator;
using duckdb::LogicalType;
using Operator = Companions::Operator;

// Under this, 20 places hold fewer than 12 digits.
constexpr double kSmall = 1e-8;
// The part of an estimate that its own rounding may have changed.
constexpr double kNoise = 1e-13;
// An estimate that is too small for a float becomes this, so that only a true zero has the estimate zero.
constexpr double kFloor = 1e-300;
constexpr double kNearFloor = 1e-280;
// It says that the decimal knows better, and passes through all arithmetic.
constexpr double kUnknown = std::numeric_limits<double>::quiet_NaN();

bool IsNearFloor(double estimate) { return estimate != 0 && std::abs(estimate) < kNearFloor; }

[[noreturn]] void ThrowFaint() {
  throw Error(sqlstate::kOutOfRange,
              "a NUMERIC power is too small to keep the digits that are needed here; round it, or cast its argument to "
              "DOUBLE PRECISION");
}

double NotZero(double estimate) { return std::abs(estimate) < kFloor ? std::copysign(kFloor, estimate) : estimate; }

// `size` is the sum of the terms' magnitudes. Where large terms cancel, a float has fewer digits than the decimal.
double Total(double sum, double size) {
  if (size < kSmall) return std::abs(sum) < kNoise * size ? 0 : sum;
  return std::abs(sum) < size / 1000 ? kUnknown : sum;
}

double Product(double left, double right) { return left == 0 || right == 0 ? 0 : NotZero(left * right); }

double Quotient(double dividend, double divisor) {
  if (IsNearFloor(divisor)) ThrowFaint();
  return divisor == 0 ? kUnknown : Product(dividend, 1 / divisor);
}

double RaisedTo(double base, double exponent) {
  if (IsNearFloor(base) && exponent < 1) ThrowFaint();
  const double power = std::pow(base, exponent);
  return !std::isfinite(power) ? kUnknown : base == 0 ? power : NotZero(power);
}

double Logarithm(double number) {
  if (IsNearFloor(number)) ThrowFaint();
  return number <= 0 || std::abs(number - 1) < 1e-3 ? kUnknown : std::log(number);
}

// How the estimate of a call follows from those of its first and last operands.
struct Step {
  std::string_view function;
  const char* name;
  double (*estimate)(double first, double last);
  bool magnifies = true;  // Whether the result may show digits that a faint operand lacks.
};

constexpr auto kSteps = std::to_array<Step>({
    {"+", "estimated_sum", [](double a, double b) { return Total(a + b, std::abs(a) + std::abs(b)); }, false},
    {"-", "estimated_difference", [](double a, double b) { return Total(a - b, std::abs(a) + std::abs(b)); }, false},
    {"numeric_exp", "estimated_exp", [](double a, double) { return NotZero(std::exp(a)); }, false},
    {kNumericMultiply, "estimated_product", Product},
    {kNumericDivide, "estimated_quotient", Quotient},
    {"numeric_power", "estimated_power", RaisedTo},
    {"numeric_sqrt", "estimated_sqrt", [](double a, double) { return RaisedTo(a, 0.5); }},
    {"numeric_ln", "estimated_ln", [](double a, double) { return Logarithm(a); }},
    {"numeric_log10", "estimated_log10", [](double a, double) { return Logarithm(a) / std::log(10); }},
    {"numeric_log", "estimated_log", [](double a, double b) { return Logarithm(b) / Logarithm(a); }},
});

// These take two floats. The second is the number itself, except in the first two.
constexpr const char* kTotal = "estimated_total";
constexpr const char* kSmallDifference = "small_difference";  // It is NULL unless both are small, and differ.
constexpr const char* kIsFaint = "is_faint";
constexpr const char* kSmallPart = "small_part";  // It is zero unless the number is small.
constexpr const char* kRefuseFaint = "refuse_faint";

// This alias keeps the float of a number itself from being replaced by its estimate.
constexpr const char* kMended = "__mended";

bool IsFaint(double estimate, double number) {
  return std::abs(estimate) < kSmall && std::abs(estimate - number) > kNoise * std::abs(estimate);
}

std::optional<double> SmallDifference(double left, double right) {
  if (IsNearFloor(left) && IsNearFloor(right)) ThrowFaint();
  const double size = std::abs(left) + std::abs(right);
  return size < kSmall && std::abs(left - right) > kNoise * size ? std::optional(left - right) : std::nullopt;
}

// Equal numbers must stay equal, so the noise is rounded away.
double SmallPart(double estimate, double number) {
  constexpr int kBits = 41;
  const double best = IsFaint(estimate, number) ? estimate : number;
  int exponent = 0;
  const double digits = std::round(std::ldexp(std::frexp(best, &exponent), kBits));
  return std::abs(best) < kSmall ? std::ldexp(digits, exponent - kBits) : 0;
}

const Step* StepOf(const Expression& number) {
  const auto* step = std::ranges::find(kSteps, NameOf(number), &Step::function);
  return step == kSteps.end() ? nullptr : step;
}

// A square or a cube is a product, which zero_tests.h guards.
bool MayFade(duckdb::ClientContext& connection, const Expression& number) {
  if (!Calls(number, {"numeric_exp", "numeric_power"}) || IsRandom(number)) return false;
  const Arguments& operands = number.Cast<BoundFunctionExpression>().children;
  const std::optional<Decimal> exponent =
      operands.size() == 2 ? ConstantDecimal(connection, operands[1]) : std::nullopt;
  return !exponent || exponent->digits < 0 || Rescale(*exponent, 0) > 3;
}

// The operands of which the number is one, or the negation or magnitude of one. Empty for any other number.
std::vector<Bound*> PassedOperands(Expression& number) {
  std::vector<Bound*> all;
  auto* call = dynamic_cast<BoundFunctionExpression*>(&number);
  if (auto* choice = dynamic_cast<BoundCaseExpression*>(&number)) {
    for (duckdb::BoundCaseCheck& check : choice->case_checks) all.push_back(&check.then_expr);
    all.push_back(&choice->else_expr);
  } else if (number.GetExpressionType() == ExpressionType::OPERATOR_COALESCE ||
             (number.GetExpressionClass() == ExpressionClass::BOUND_CAST && !IsWrittenCast(number)) ||
             Calls(number, {"least", "greatest", "abs"}) || (Calls(number, {"+", "-"}) && call->children.size() == 1)) {
    duckdb::ExpressionIterator::EnumerateChildren(number, [&](Bound& operand) { all.push_back(&operand); });
  }
  return all;
}

// Null unless it is an aggregate or a window function whose result has an estimate.
const Expression* InputOfRows(const Expression& call) {
  using enum ExpressionType;
  const auto* window = dynamic_cast<const BoundWindowExpression*>(&call);
  const bool picks = std::ranges::contains(std::array{WINDOW_LAG, WINDOW_LEAD, WINDOW_FIRST_VALUE, WINDOW_LAST_VALUE},
                                           call.GetExpressionType());
  if (!picks && !Calls(call, {"sum", kNumericAverage, "min", "max", "first", "last"})) return nullptr;
  if (window) return window->children[0].get();
  const auto* aggregate = dynamic_cast<const duckdb::BoundAggregateExpression*>(&call);
  return aggregate ? aggregate->children[0].get() : nullptr;
}

// A column's fact is 1 if it follows from a power that may fade.
class FadeFinder : public ColumnFacts<int> {
 public:
  explicit FadeFinder(duckdb::ClientContext& connection) : connection_(connection) {}

  int Of(const Expression& number) const override {
    if (number.return_type.id() != duckdb::LogicalTypeId::DECIMAL) return 0;
    if (const auto* column = dynamic_cast<const duckdb::BoundColumnRefExpression*>(&number))
      return OfColumn(column->binding).value_or(0);
    if (MayFade(connection_, number)) return 1;
    const Expression* input = InputOfRows(number);
    const bool follows = input || StepOf(number) || !PassedOperands(const_cast<Expression&>(number)).empty();
    // An estimate would draw a random number again.
    return follows && (input ? Of(*input) : AnyOperand(number, [&](auto& part) { return Of(part); })) &&
           !IsRandom(number);
  }

 private:
  int OfStored(const LogicalType&) const override { return 0; }
  int OfEither(int one, int other) const override { return one | other; }

  duckdb::ClientContext& connection_;
};

class Estimator {
 public:
  Estimator(duckdb::Binder& binder, Operator& plan, const FadeFinder& finder)
      : connection_(binder.context),
        finder_(finder),
        companions_(
            binder, plan, [this](const Expression& number) { return EstimateOf(number); }, LogicalType::DOUBLE) {}

  // Readers come before what they read, so that an estimate is made from an expression as it was written.
  void Visit(LogicalOperator& op) {
    MendKeys(op);
    std::vector<const Expression*> roots;
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(op, [&](Bound* root) { roots.push_back(root->get()); });
    for (const Expression* root : roots) {
      // In a recursion, the operator itself may gain columns meanwhile.
      Bound mended = root->Copy();
      if (!Mend(mended)) continue;
      duckdb::LogicalOperatorVisitor::EnumerateExpressions(op, [&](Bound* slot) {
        if (mended && slot->get() == root) *slot = std::move(mended);
      });
    }
    for (size_t i = op.children.size(); i-- > 0;) Visit(*op.children[i]);
  }

  void Finish() { companions_.Finish(); }

 private:
  template <typename... Operand>
  Bound Call(const std::string& name, Operand... operands) const {
    return BindCall(connection_, name, std::move(operands)...);
  }
  Bound AsFloat(const Expression& number) {
    Bound mended = number.Copy();
    Mend(mended);
    mended = BindCast(connection_, std::move(mended), LogicalType::DOUBLE);
    mended->SetAlias(kMended);
    return mended;
  }
  static Bound Compare(ExpressionType test, Bound estimate, double bound) {
    return duckdb::make_uniq<duckdb::BoundComparisonExpression>(test, std::move(estimate),
                                                                BindConstant(duckdb::Value::DOUBLE(bound)));
  }
  static Bound Connect(ExpressionType connective, Bound one, Bound other) {
    if (!one) return other;
    return duckdb::make_uniq<duckdb::BoundConjunctionExpression>(connective, std::move(one), std::move(other));
  }
  static void Override(Bound& value, Bound test, Bound instead) {
    const std::string alias = value->GetAlias();
    value = duckdb::make_uniq<BoundCaseExpression>(std::move(test), std::move(instead), std::move(value));
    value->SetAlias(alias);
  }

  // Notes the columns that have none, and those whose companion is made from such a column.
  Bound CompanionOf(duckdb::ColumnBinding column) {
    const size_t earlier = reads_of_lost_;
    Bound companion = companions_.Of(column);
    if (!companion || reads_of_lost_ > earlier) lost_.insert(column);
    if (lost_.contains(column)) ++reads_of_lost_;
    return companion;
  }

  Bound EstimateOf(const Expression& number) {
    if (!finder_.Of(number)) return IsRandom(number) ? BindConstant(duckdb::Value::DOUBLE(kUnknown)) : AsFloat(number);
    if (const auto* column = dynamic_cast<const duckdb::BoundColumnRefExpression*>(&number)) {
      Bound companion = CompanionOf(column->binding);
      if (!companion) return AsFloat(number);
      // An outer join or a grouping set can leave a companion beside NULL.
      Override(companion, BindTest(ExpressionType::OPERATOR_IS_NULL, number.Copy()),
               BindConstant(duckdb::Value(LogicalType::DOUBLE)));
      return companion;
    }
    if (InputOfRows(number)) return EstimateOfRows(number);
    Bound estimate = number.Copy();
    auto* call = dynamic_cast<BoundFunctionExpression*>(estimate.get());
    const std::vector<Bound*> passed = PassedOperands(*estimate);
    if (passed.empty())
      return Call(StepOf(number)->name, EstimateOf(*call->children.front()), EstimateOf(*call->children.back()));
    for (Bound* operand : passed) *operand = EstimateOf(**operand);
    if (call) return BindCall(connection_, call->function.name, std::move(call->children));
    if (number.GetExpressionClass() == ExpressionClass::BOUND_CAST) return std::move(*passed[0]);
    if (auto* choice = dynamic_cast<BoundCaseExpression*>(estimate.get())) {
      for (duckdb::BoundCaseCheck& check : choice->case_checks) Mend(check.when_expr);
    }
    estimate->return_type = LogicalType::DOUBLE;
    return estimate;
  }

  Bound EstimateOfRows(const Expression& call) {
    const Bound input = EstimateOf(*InputOfRows(call));
    const auto over_rows = [&](std::string_view name, Bound value) {
      return OverSameRows(connection_, call, name, ArgumentsOf(std::move(value)));
    };
    if (Calls(call, {"sum", kNumericAverage})) {
      const char* name = Calls(call, {"sum"}) ? "sum" : "avg";
      return Call(kTotal, over_rows(name, input->Copy()), over_rows(name, Call("abs", input->Copy())));
    }
    if (!NameOf(call).empty()) return over_rows(NameOf(call), input->Copy());
    Bound copy = call.Copy();
    auto& window = copy->Cast<BoundWindowExpression>();
    window.return_type = LogicalType::DOUBLE;
    window.children[0] = input->Copy();
    if (window.default_expr) window.default_expr = EstimateOf(*window.default_expr);
    return copy;
  }

  bool IsMendedInside(const Expression& number) const {
    const Step* step = StepOf(number);
    return AnyOperand(number, [&](const Expression& operand) {
      return (step && step->magnifies && finder_.Of(operand)) || IsMendedInside(operand);
    });
  }

  // The decimal takes long to compute, and so is asked only if the estimate is small. One that is itself mended is not
  // asked at all, or each step of a chain would double the plan.
  Bound TestOfFaintness(const Expression& number) {
    const Bound estimate = EstimateOf(number);
    if (IsMendedInside(number)) return Call(kIsFaint, estimate->Copy(), BindConstant(duckdb::Value::DOUBLE(0)));
    return Connect(ExpressionType::CONJUNCTION_AND,
                   Compare(ExpressionType::COMPARE_LESSTHAN, Call("abs", estimate->Copy()), kSmall),
                   Call(kIsFaint, estimate->Copy(), AsFloat(number)));
  }

  bool IsLargeConstant(const Bound& number) const {
    const std::optional<duckdb::Value> value = ValueOf(connection_, *number);
    return value && (value->IsNull() || std::abs(value->GetValue<double>()) >= kSmall);
  }

  // A table or an outer query may hold a power that was rounded, and gives no estimate of it.
  bool LacksEstimate(const Expression& number) { return !finder_.Of(number) || ReadsLostEstimate(number); }

  bool ReadsLostEstimate(const Expression& number) {
    if (const auto* column = dynamic_cast<const duckdb::BoundColumnRefExpression*>(&number))
      return finder_.Of(number) && (!CompanionOf(column->binding) || lost_.contains(column->binding));
    return AnyOperand(number, [&](const Expression& operand) { return ReadsLostEstimate(operand); });
  }

  // A power must equal its own rounded copy. So estimates decide only if each side is a constant or is faint.
  // Null if they never do.
  Bound TestOfSides(const duckdb::BoundComparisonExpression& comparison) {
    Bound test;
    for (const Bound* side : {&comparison.left, &comparison.right}) {
      if ((*side)->IsFoldable() && !finder_.Of(**side)) continue;
      if (LacksEstimate(**side)) return nullptr;
      test = Connect(ExpressionType::CONJUNCTION_AND, std::move(test), TestOfFaintness(**side));
    }
    return test;
  }

  // If both sides take the same step, and only one could be mended, equal numbers would come apart.
  bool MustStayAsWritten(const duckdb::BoundComparisonExpression& comparison) {
    const Expression& left = *comparison.left;
    const Expression& right = *comparison.right;
    if (StepOf(left) == nullptr || StepOf(left) != StepOf(right)) return false;
    const bool shares_operand = AnyOperand(left, [&](const Expression& one) {
      return AnyOperand(right, [&](const Expression& other) { return one.Equals(other); });
    });
    return ReadsLostEstimate(left) != ReadsLostEstimate(right) ||
           (shares_operand && LacksEstimate(left) != LacksEstimate(right));
  }

  // Returns whether it has changed.
  bool Mend(Bound& value) {
    if (value->GetAlias() == kMended) return false;
    Bound test;
    Bound instead;
    const Step* step = StepOf(*value);
    const auto* comparison = dynamic_cast<duckdb::BoundComparisonExpression*>(value.get());
    const bool reads_fading = AnyOperand(*value, [&](const Expression& operand) { return finder_.Of(operand); });
    if (reads_fading && step && step->magnifies && finder_.Of(*value)) {
      for (const Bound& operand : value->Cast<BoundFunctionExpression>().children) {
        if (finder_.Of(*operand))
          test = Connect(ExpressionType::CONJUNCTION_OR, std::move(test), TestOfFaintness(*operand));
      }
      test = Connect(ExpressionType::CONJUNCTION_AND, std::move(test), Call("isfinite", EstimateOf(*value)));
      instead = Call(kAnyPlaces, BindNumericOfFloat(EstimateOf(*value), DigitsOf(value->return_type).places));
    } else if (reads_fading && value->GetExpressionClass() == ExpressionClass::BOUND_CAST &&
               value->return_type.IsFloating()) {
      const Expression& number = *value->Cast<duckdb::BoundCastExpression>().child;
      test = TestOfFaintness(number);
      instead = BindCast(connection_, EstimateOf(number), value->return_type);
    } else if (reads_fading && comparison && !IsLargeConstant(comparison->left) &&
               !IsLargeConstant(comparison->right)) {
      if (MustStayAsWritten(*comparison)) return false;
      test = TestOfSides(*comparison);
      if (test) {
        Bound difference = Call(kSmallDifference, EstimateOf(*comparison->left), EstimateOf(*comparison->right));
        test = Connect(ExpressionType::CONJUNCTION_AND, std::move(test),
                       BindTest(ExpressionType::OPERATOR_IS_NOT_NULL, difference->Copy()));
        instead = Compare(value->GetExpressionType(), std::move(difference), 0);
      }
    }
    bool has_changed = test != nullptr;
    duckdb::ExpressionIterator::EnumerateChildren(*value, [&](Bound& operand) { has_changed |= Mend(operand); });
    if (test) Override(value, std::move(test), std::move(instead));
    return MendKeysOfCall(*value) || has_changed;
  }

  bool RefuseFaint(Bound& key) {
    if (!finder_.Of(*key)) return false;
    Override(key, Call(kRefuseFaint, TestOfFaintness(*key)), BindConstant(duckdb::Value(key->return_type)));
    return true;
  }

  bool RefuseFaint(Arguments& keys) {
    return std::ranges::count_if(keys, [&](Bound& key) { return RefuseFaint(key); }) > 0;
  }

  // A further key tells apart the small numbers that are rounded alike. Returns the places of the keys that gained one.
  std::vector<size_t> SplitByEstimates(Arguments& keys) {
    std::vector<size_t> split;
    for (size_t i = 0, count = keys.size(); i < count; ++i) {
      if (LacksEstimate(*keys[i])) continue;
      keys.push_back(Call(kSmallPart, EstimateOf(*keys[i]), AsFloat(*keys[i])));
      split.push_back(i);
    }
    return split;
  }

  void SplitGroups(duckdb::LogicalAggregate& grouping) {
    size_t added = grouping.groups.size();
    for (const size_t key : SplitByEstimates(grouping.groups)) {
      for (duckdb::GroupingSet& set : grouping.grouping_sets) {
        if (set.contains(key)) set.insert(added);
      }
      ++added;
    }
  }

  // The small numbers tie in the first key, and a second one orders them.
  bool OrderByEstimates(duckdb::vector<duckdb::BoundOrderByNode>& keys) {
    const size_t count = keys.size();
    for (size_t i = count; i-- > 0;) {
      Bound& number = keys[i].expression;
      if (!finder_.Of(*number)) continue;
      Bound small = Call(kSmallPart, EstimateOf(*number), AsFloat(*number));
      Override(number, Compare(ExpressionType::COMPARE_NOTEQUAL, small->Copy(), 0),
               BindConstant(duckdb::Value::INTEGER(0).DefaultCastAs(number->return_type)));
      keys.emplace(keys.begin() + static_cast<ptrdiff_t>(i) + 1, keys[i].type, keys[i].null_order, std::move(small));
    }
    return keys.size() > count;
  }

  bool MendKeysOfCall(Expression& call) {
    if (auto* aggregate = dynamic_cast<duckdb::BoundAggregateExpression*>(&call)) {
      if (aggregate->IsDistinct()) return RefuseFaint(aggregate->children);
      return aggregate->order_bys && OrderByEstimates(aggregate->order_bys->orders);
    }
    auto* window = dynamic_cast<BoundWindowExpression*>(&call);
    if (window == nullptr) return false;
    using enum duckdb::WindowBoundary;
    const auto is_offset = [](auto bound) { return bound == EXPR_PRECEDING_RANGE || bound == EXPR_FOLLOWING_RANGE; };
    const bool has_one_key = is_offset(window->start) || is_offset(window->end);
    const bool has_changed = has_one_key ? RefuseFaint(window->orders[0].expression) : OrderByEstimates(window->orders);
    return !SplitByEstimates(window->partitions).empty() || has_changed;
  }

  void MendKeys(LogicalOperator& op) {
    if (auto* sort = dynamic_cast<duckdb::LogicalOrder*>(&op)) OrderByEstimates(sort->orders);
    if (auto* grouping = dynamic_cast<duckdb::LogicalAggregate*>(&op)) SplitGroups(*grouping);
    if (auto* distinct = dynamic_cast<duckdb::LogicalDistinct*>(&op)) {
      if (!SplitByEstimates(distinct->distinct_targets).empty())
        distinct->distinct_type = duckdb::DistinctType::DISTINCT_ON;
      if (distinct->order_by) OrderByEstimates(distinct->order_by->orders);
    }
  }

  duckdb::ClientContext& connection_;
  const FadeFinder& finder_;
  Companions companions_;
  duckdb::column_binding_set_t lost_;
  size_t reads_of_lost_ = 0;
};

}  // namespace

void EstimateFaintNumbers(duckdb::Binder& binder, Operator& plan) {
  if (!HasExpression(*plan, [&](const Expression& part) { return MayFade(binder.context, part); })) return;
  plan->ResolveOperatorTypes();
  // These pass all columns on, and whoever takes them by position must not get the estimates.
  ForEachOperator(plan, [&](Operator& op) {
    using enum duckdb::LogicalOperatorType;
    if (op->type != LOGICAL_ORDER_BY && op->type != LOGICAL_DISTINCT) return;
    ProjectAbove(binder, op, plan);
    plan->ResolveOperatorTypes();
  });
  FadeFinder finder(binder.context);
  finder.Visit(*plan);
  Estimator estimator(binder, plan, finder);
  estimator.Visit(*plan);
  estimator.Finish();
  plan->ResolveOperatorTypes();
}

void AddFaintNumbers(Rules& rules) {
  const auto add = [&](const char* name, const LogicalType& type, auto compute) {
    rules.Add(ByRow(name, {LogicalType::DOUBLE, LogicalType::DOUBLE}, type,
                    [=](Row row) { return compute(row.Get<double>(0), row.Get<double>(1)); }));
  };
  for (const Step& step : kSteps) add(step.name, LogicalType::DOUBLE, step.estimate);
  add(kTotal, LogicalType::DOUBLE, &Total);
  add(kSmallDifference, LogicalType::DOUBLE, &SmallDifference);
  add(kIsFaint, LogicalType::BOOLEAN, &IsFaint);
  add(kSmallPart, LogicalType::DOUBLE, &SmallPart);
  rules.Add(ByRow(kRefuseFaint, {LogicalType::BOOLEAN}, LogicalType::BOOLEAN, [](Row row) {
    if (row.Get<bool>(0)) ThrowFaint();
    return false;
  }));
}

}  // namespace varve::sql::dialect
