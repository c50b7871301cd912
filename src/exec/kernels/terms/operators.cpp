#include "exec/kernels/terms/operators.h"

#include "columns/integers.h"
#include "exec/kernels/terms/calculator.h"
#include "exec/kernels/terms/condition.h"
#include "exec/kernels/terms/number_functions.h"
#include "exec/kernels/terms/terms.h"
#include "sql/dialect/numbers/names.h"

namespace varve::exec::kernels {
namespace {

using columns::Int128;
using duckdb::Expression;
using duckdb::ExpressionClass;
using duckdb::ExpressionType;
using duckdb::LogicalType;
using simd::Operation;

// Empty unless `type` holds all of `extremes`.
std::optional<Integers> Bounded(const LogicalType& type, std::initializer_list<Int128> extremes) {
  const auto [min, max] = std::minmax(extremes);
  const simd::Bounds limits = LimitsOf(type);
  if (min < limits.min || max > limits.max) return std::nullopt;
  return Integers{.min = static_cast<int64_t>(min), .max = static_cast<int64_t>(max)};
}

bool AreFinite(const int64_t* reals, size_t count) {
  constexpr int64_t kExponent = int64_t{0x7ff} << 52;
  // Only the greatest exponent carries into the sign.
  uint64_t carries = 0;
  for (size_t i = 0; i < count; ++i) carries |= static_cast<uint64_t>(reals[i] & kExponent) + (uint64_t{1} << 52);
  return carries >> 63 == 0;
}

class Constant : public Term {
 public:
  Constant(Terms& terms, const duckdb::BoundConstantExpression& constant) : Term(terms, constant) {
    Int128 value = 0;
    if (!constant.value.IsNull()) {
      value = type().IsFloating() ? std::bit_cast<int64_t>(constant.value.GetValue<double>())
                                  : columns::ClampedInteger(constant.value);
    }
    if (value < INT64_MIN || value > INT64_MAX) return;
    const auto narrow = static_cast<int64_t>(value);
    repeated_ = {values_.Fill(narrow), constant.value.IsNull() ? Repeated<1>() : nullptr, narrow, narrow};
  }

 private:
  std::optional<Integers> ComputeIntegers(const Batch&) override { return repeated_; }

  Buffer values_;
  std::optional<Integers> repeated_;
};

class Binary : public Term {
 public:
  Binary(Terms& terms, const Expression& expression, Operation operation, const Expression& left,
         const Expression& right)
      : Term(terms, expression),
        operation_(operation),
        left_(terms.Get(left)),
        right_(terms.Get(right)),
        on_reals_(left.return_type.IsFloating()) {}

 private:
  std::optional<Integers> BoundsOf(const Integers& a, const Integers& b) const {
    if (type().IsFloating()) return Integers{.min = INT64_MIN, .max = INT64_MAX};
    const Int128 min = a.min;
    const Int128 max = a.max;
    if (operation_ == Operation::kAdd) return Bounded(type(), {min + b.min, max + b.max});
    if (operation_ == Operation::kSubtract) return Bounded(type(), {min - b.max, max - b.min});
    if (operation_ == Operation::kMultiply)
      return Bounded(type(), {min * b.min, min * b.max, max * b.min, max * b.max});
    return Integers{.max = 1};
  }

  std::optional<Integers> ComputeIntegers(const Batch& batch) override {
    const Integers* a = left_.AsIntegers(batch);
    const Integers* b = right_.AsIntegers(batch);
    std::optional<Integers> result = a != nullptr && b != nullptr ? BoundsOf(*a, *b) : std::nullopt;
    if (!result) return std::nullopt;
    int64_t* out = room_.values.get();
    if (on_reals_) {
      simd::ApplyToReals(operation_, a->values, b->values, batch.size, out);
    } else {
      simd::Apply(operation_, a->values, b->values, batch.size, out);
    }
    // A double has so many more digits that rounding twice does no harm.
    if (type().id() == duckdb::LogicalTypeId::FLOAT)
      simd::ApplyToReals(simd::RealFunction::kToFloat, out, batch.size, out);
    // DuckDB tells an overflow from an infinite operand.
    if (type().IsFloating() && !AreFinite(out, batch.size)) return std::nullopt;
    result->values = out;
    result->nulls = Either(a->nulls, b->nulls, batch.size, room_.nulls);
    return result;
  }

  const Operation operation_;
  Term& left_;
  Term& right_;
  const bool on_reals_;
};

// IS DISTINCT FROM and its negation, for values that compare as integers.
class Distinction : public Term {
 public:
  Distinction(Terms& terms, const duckdb::BoundComparisonExpression& comparison)
      : Term(terms, comparison),
        operation_(comparison.type == ExpressionType::COMPARE_DISTINCT_FROM ? Operation::kUnequal : Operation::kEqual),
        left_(terms.Get(*comparison.left)),
        right_(terms.Get(*comparison.right)) {}

 private:
  std::optional<Integers> ComputeIntegers(const Batch& batch) override {
    const Integers* a = left_.AsIntegers(batch);
    const Integers* b = right_.AsIntegers(batch);
    if (a == nullptr || b == nullptr) return std::nullopt;
    int64_t* out = room_.values.get();
    simd::Apply(operation_, a->values, b->values, batch.size, out);
    if (const int64_t* has_null = Either(a->nulls, b->nulls, batch.size, room_.nulls)) {
      const auto or_none = [](const int64_t* nulls) { return nulls != nullptr ? nulls : Repeated<0>(); };
      simd::Apply(operation_, or_none(a->nulls), or_none(b->nulls), batch.size, by_nulls_.get());
      simd::Choose(has_null, by_nulls_.get(), out, batch.size, out);
    }
    return Integers{out, nullptr, 0, 1};
  }

  const Operation operation_;
  Term& left_;
  Term& right_;
  Buffer by_nulls_;
};

// AND and OR. A row is NULL if an operand is and no other decides it.
class Logic : public Term {
 public:
  Logic(Terms& terms, const Expression& expression, bool is_and, const std::vector<const Expression*>& operands)
      : Term(terms, expression), is_and_(is_and) {
    for (const Expression* operand : operands) operands_.push_back(&terms.Get(*operand));
  }

 private:
  std::optional<Integers> ComputeIntegers(const Batch& batch) override {
    const size_t count = batch.size;
    int64_t* out = room_.values.get();
    const int64_t* values = nullptr;
    const int64_t* nulls = nullptr;
    for (Term* term : operands_) {
      const Integers& operand = *term->AsIntegers(batch);
      const int64_t* deciding = operand.values;
      if (operand.nulls != nullptr) {
        int64_t* room = values == nullptr ? out : scratch_.get();
        simd::Apply(is_and_ ? Operation::kOr : Operation::kAndNot, operand.values, operand.nulls, count, room);
        deciding = room;
      }
      if (values != nullptr) simd::Apply(is_and_ ? Operation::kAnd : Operation::kOr, values, deciding, count, out);
      values = values == nullptr ? deciding : out;
      nulls = Either(nulls, operand.nulls, count, room_.nulls);
    }
    if (nulls == nullptr) return Integers{values, nullptr, 0, 1};
    simd::Apply(is_and_ ? Operation::kAnd : Operation::kAndNot, nulls, values, count, room_.nulls.get());
    return Integers{values, room_.nulls.get(), 0, 1};
  }

  const bool is_and_;
  std::vector<Term*> operands_;
  Buffer scratch_;
};

// NOT, IS NULL and IS NOT NULL.
class Test : public Term {
 public:
  Test(Terms& terms, const duckdb::BoundOperatorExpression& test)
      : Term(terms, test), operand_(terms.Get(*test.children[0])) {}

 private:
  std::optional<Integers> ComputeIntegers(const Batch& batch) override {
    Integers result{.max = 1};
    if (expression_.GetExpressionType() == ExpressionType::OPERATOR_NOT) {
      const Integers& operand = *operand_.AsIntegers(batch);
      result.values = operand.values;
      result.nulls = operand.nulls;
    } else {
      result.values = operand_.Nulls(batch);
      if (result.values == nullptr) result.values = Repeated<0>();
      if (expression_.GetExpressionType() == ExpressionType::OPERATOR_IS_NULL) return result;
    }
    simd::Apply(Operation::kAndNot, Repeated<1>(), result.values, batch.size, room_.values.get());
    result.values = room_.values.get();
    return result;
  }

  Term& operand_;
};

// CASE, and COALESCE, whose branches have no condition.
class Choice : public Term {
 public:
  struct Branch {
    std::unique_ptr<Condition> condition;
    Term* result = nullptr;
  };

  Choice(Terms& terms, const Expression& expression, std::vector<Branch> branches, const Expression& otherwise)
      : Term(terms, expression), branches_(std::move(branches)), otherwise_(terms.Get(otherwise)) {}

 private:
  std::optional<Integers> ComputeIntegers(const Batch& batch) override {
    const auto always = [](bool truth) {
      return [truth](const Branch& branch) { return branch.condition && branch.condition->OfWholeUnit() == truth; };
    };
    const auto certain = std::ranges::find_if(branches_, always(true));
    const Integers* last = (certain != branches_.end() ? *certain->result : otherwise_).AsIntegers(batch);
    if (last == nullptr) return std::nullopt;
    const auto or_none = [](const int64_t* nulls) { return nulls != nullptr ? nulls : Repeated<0>(); };
    Integers rest = *last;
    for (const Branch& branch : std::span(branches_.begin(), certain) | std::views::reverse) {
      if (always(false)(branch)) continue;
      const Integers* result = branch.result->AsIntegers(batch);
      if (result == nullptr) return std::nullopt;
      const int64_t* chosen = scratch_.get();
      const int64_t* nulls = nullptr;
      if (branch.condition != nullptr) {
        chosen = branch.condition->Truth(batch);
        nulls = result->nulls;
      } else {
        simd::Apply(Operation::kAndNot, Repeated<1>(), or_none(result->nulls), batch.size, scratch_.get());
      }
      simd::Choose(chosen, result->values, rest.values, batch.size, room_.values.get());
      const bool has_nulls = nulls != nullptr || rest.nulls != nullptr;
      if (has_nulls) simd::Choose(chosen, or_none(nulls), or_none(rest.nulls), batch.size, room_.nulls.get());
      rest = {room_.values.get(), has_nulls ? room_.nulls.get() : nullptr, std::min(rest.min, result->min),
              std::max(rest.max, result->max)};
    }
    return rest;
  }

  const std::vector<Branch> branches_;
  Term& otherwise_;
  Buffer scratch_;
};

// LEAST and GREATEST, which pass over NULLs.
class Extreme : public Term {
 public:
  Extreme(Terms& terms, const duckdb::BoundFunctionExpression& call)
      : Term(terms, call), is_least_(call.function.name == "least") {
    for (const sql::ExpressionPtr& operand : call.children) operands_.push_back(&terms.Get(*operand));
  }

 private:
  std::optional<Integers> ComputeIntegers(const Batch& batch) override {
    std::optional<Integers> best;
    for (Term* term : operands_) {
      const Integers* next = term->AsIntegers(batch);
      if (next == nullptr) return std::nullopt;
      best = best ? Better(*best, *next, batch.size) : *next;
    }
    return best;
  }

  Integers Better(const Integers& best, const Integers& next, size_t count) {
    int64_t* wins = wins_.get();
    const auto [lower, upper] = is_least_ ? std::pair(next.values, best.values) : std::pair(best.values, next.values);
    if (type().IsFloating()) {
      simd::ApplyToReals(Operation::kLess, lower, upper, count, wins);
    } else {
      simd::Apply(Operation::kLess, lower, upper, count, wins);
    }
    if (best.nulls != nullptr) simd::Apply(Operation::kOr, wins, best.nulls, count, wins);
    if (next.nulls != nullptr) simd::Apply(Operation::kAndNot, wins, next.nulls, count, wins);
    simd::Choose(wins, next.values, best.values, count, room_.values.get());
    const bool has_nulls = best.nulls != nullptr && next.nulls != nullptr;
    if (has_nulls) simd::Apply(Operation::kAnd, best.nulls, next.nulls, count, room_.nulls.get());
    return {room_.values.get(), has_nulls ? room_.nulls.get() : nullptr, std::min(best.min, next.min),
            std::max(best.max, next.max)};
  }

  const bool is_least_;
  std::vector<Term*> operands_;
  Buffer wins_;
};

bool IsComparable(const LogicalType& type) { return ComparesAsInteger(type) || type.IsFloating(); }

// `integer >> constant`
class ShiftDown : public Term {
 public:
  static std::optional<int> BitsOf(const duckdb::BoundFunctionExpression& call) {
    if (call.function.name != ">>" || !call.return_type.IsIntegral()) return std::nullopt;
    if (call.children[1]->GetExpressionClass() != ExpressionClass::BOUND_CONSTANT) return std::nullopt;
    const duckdb::Value& bits = call.children[1]->Cast<duckdb::BoundConstantExpression>().value;
    const Int128 limit = std::min<Int128>(8 * GetTypeIdSize(call.return_type.InternalType()), 32);
    if (bits.IsNull() || columns::ClampedInteger(bits) < 0 || columns::ClampedInteger(bits) >= limit)
      return std::nullopt;
    return bits.GetValue<int>();
  }

  ShiftDown(Terms& terms, const duckdb::BoundFunctionExpression& call, int bits)
      : Term(terms, call), operand_(terms.Get(*call.children[0])), bits_(bits) {}

 private:
  std::optional<Integers> ComputeIntegers(const Batch& batch) override {
    const Integers* from = operand_.AsIntegers(batch);
    if (from == nullptr) return std::nullopt;
    simd::ShiftDown(from->values, bits_, batch.size, room_.values.get());
    return Integers{room_.values.get(), from->nulls, from->min >> bits_, from->max >> bits_};
  }

  Term& operand_;
  const int bits_;
};

std::unique_ptr<Term> NewArithmetic(Terms& terms, const duckdb::BoundFunctionExpression& call) {
  if (const std::optional<int> bits = ShiftDown::BitsOf(call)) return std::make_unique<ShiftDown>(terms, call, *bits);
  if (std::unique_ptr<Term> term = NewNumberFunction(terms, call)) return term;
  const auto has_own_type = [&](const sql::ExpressionPtr& operand) { return operand->return_type == call.return_type; };
  if ((call.function.name == "least" || call.function.name == "greatest") && IsComparable(call.return_type) &&
      std::ranges::all_of(call.children, has_own_type)) {
    return std::make_unique<Extreme>(terms, call);
  }
  static const std::map<std::string, Operation> operations = {{"+", Operation::kAdd},
                                                              {"-", Operation::kSubtract},
                                                              {"*", Operation::kMultiply},
                                                              {"/", Operation::kDivide},
                                                              {sql::dialect::kNumericMultiply, Operation::kMultiply},
                                                              {sql::dialect::kCheckedDivide, Operation::kDivide}};
  const auto named = operations.find(call.function.name);
  if (named == operations.end() || call.children.size() != 2) return nullptr;
  const Operation operation = named->second;
  const Expression& left = *call.children[0];
  const Expression& right = *call.children[1];
  const std::array types = {&call.return_type, &left.return_type, &right.return_type};
  if (!call.return_type.IsFloating() || !std::ranges::all_of(call.children, has_own_type)) {
    if (!std::ranges::all_of(types, [](const LogicalType* type) { return IsExact(*type); })) return nullptr;
    const int scale = ScaleOf(call.return_type);
    const bool keeps_scales = operation == Operation::kMultiply
                                  ? scale == ScaleOf(left.return_type) + ScaleOf(right.return_type)
                                  : scale == ScaleOf(left.return_type) && scale == ScaleOf(right.return_type);
    if (operation == Operation::kDivide || !keeps_scales) return nullptr;
  }
  return std::make_unique<Binary>(terms, call, operation, left, right);
}

bool AreComparable(const Expression& a, const Expression& b) {
  return a.return_type == b.return_type && IsComparable(a.return_type);
}

std::unique_ptr<Term> NewComparison(Terms& terms, const duckdb::BoundComparisonExpression& comparison) {
  if (comparison.type == ExpressionType::COMPARE_DISTINCT_FROM ||
      comparison.type == ExpressionType::COMPARE_NOT_DISTINCT_FROM) {
    const bool has_kernel =
        AreComparable(*comparison.left, *comparison.right) && ComparesAsInteger(comparison.left->return_type);
    return has_kernel ? std::make_unique<Distinction>(terms, comparison) : nullptr;
  }
  const std::optional<Comparison> how = ComparisonOf(comparison.GetExpressionType());
  if (!how || !AreComparable(*comparison.left, *comparison.right)) return nullptr;
  return std::make_unique<Binary>(terms, comparison, how->operation, how->swaps ? *comparison.right : *comparison.left,
                                  how->swaps ? *comparison.left : *comparison.right);
}

std::unique_ptr<Term> NewBetween(Terms& terms, const duckdb::BoundBetweenExpression& between) {
  if (!AreComparable(*between.input, *between.lower) || !AreComparable(*between.input, *between.upper)) return nullptr;
  const auto compare = [&](bool inclusive, const Expression& left, const Expression& right) {
    const auto type = inclusive ? ExpressionType::COMPARE_LESSTHANOREQUALTO : ExpressionType::COMPARE_LESSTHAN;
    return &terms.Keep(duckdb::make_uniq<duckdb::BoundComparisonExpression>(type, left.Copy(), right.Copy()));
  };
  return std::make_unique<Logic>(terms, between, true,
                                 std::vector{compare(between.lower_inclusive, *between.lower, *between.input),
                                             compare(between.upper_inclusive, *between.input, *between.upper)});
}

std::unique_ptr<Term> NewOperator(Terms& terms, const duckdb::BoundOperatorExpression& op) {
  switch (op.GetExpressionType()) {
    case ExpressionType::OPERATOR_NOT:
    case ExpressionType::OPERATOR_IS_NULL:
    case ExpressionType::OPERATOR_IS_NOT_NULL:
      return std::make_unique<Test>(terms, op);
    case ExpressionType::OPERATOR_COALESCE: {
      std::vector<Choice::Branch> branches;
      for (size_t i = 0; i + 1 < op.children.size(); ++i) branches.push_back({.result = &terms.Get(*op.children[i])});
      return std::make_unique<Choice>(terms, op, std::move(branches), *op.children.back());
    }
    default:
      return nullptr;
  }
}

}  // namespace

std::unique_ptr<Term> NewOperatorTerm(Terms& terms, const Expression& expression) {
  if (!MayFitIntegers(expression.return_type)) return nullptr;
  switch (expression.GetExpressionClass()) {
    case ExpressionClass::BOUND_CONSTANT:
      return std::make_unique<Constant>(terms, expression.Cast<duckdb::BoundConstantExpression>());
    case ExpressionClass::BOUND_CAST:
      return NewNumberCast(terms, expression.Cast<duckdb::BoundCastExpression>());
    case ExpressionClass::BOUND_FUNCTION:
      return NewArithmetic(terms, expression.Cast<duckdb::BoundFunctionExpression>());
    case ExpressionClass::BOUND_COMPARISON:
      return NewComparison(terms, expression.Cast<duckdb::BoundComparisonExpression>());
    case ExpressionClass::BOUND_BETWEEN:
      return NewBetween(terms, expression.Cast<duckdb::BoundBetweenExpression>());
    case ExpressionClass::BOUND_OPERATOR:
      return NewOperator(terms, expression.Cast<duckdb::BoundOperatorExpression>());
    case ExpressionClass::BOUND_CONJUNCTION: {
      std::vector<const Expression*> operands;
      for (const auto& child : expression.Cast<duckdb::BoundConjunctionExpression>().children) {
        operands.push_back(child.get());
      }
      const bool is_and = expression.GetExpressionType() == ExpressionType::CONJUNCTION_AND;
      return std::make_unique<Logic>(terms, expression, is_and, operands);
    }
    case ExpressionClass::BOUND_CASE: {
      const auto& choice = expression.Cast<duckdb::BoundCaseExpression>();
      std::vector<Choice::Branch> branches;
      for (const duckdb::BoundCaseCheck& check : choice.case_checks) {
        branches.push_back({std::make_unique<Condition>(terms, *check.when_expr), &terms.Get(*check.then_expr)});
      }
      return std::make_unique<Choice>(terms, expression, std::move(branches), *choice.else_expr);
    }
    default:
      return nullptr;
  }
}

}  // namespace varve::exec::kernels
