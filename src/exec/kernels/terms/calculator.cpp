#include "exec/kernels/terms/calculator.h"

#include "columns/integers.h"
#include "exec/kernels/terms/terms.h"

namespace varve::exec::kernels {
namespace {

using columns::Int128;
using simd::Operation;

constexpr int64_t kExactInDouble = int64_t{1} << 52;

Integers Reals(const int64_t* bits) { return {bits, nullptr, INT64_MIN, INT64_MAX}; }

int64_t FloorOf(int64_t value, int64_t divisor) { return value / divisor - (value % divisor < 0 ? 1 : 0); }

class FormulaTerm : public Term {
 public:
  FormulaTerm(Terms& terms, const duckdb::Expression& expression,
              const std::vector<const duckdb::Expression*>& operands, Formula formula)
      : Term(terms, expression), formula_(std::move(formula)) {
    for (const duckdb::Expression* operand : operands) operands_.push_back(&terms.Get(*operand));
    reads_reals_ = operands.size() == 1 && operands[0]->return_type.IsFloating();
    if (IsExact(type())) limits_ = LimitsOf(type());
  }

 private:
  std::optional<Integers> ComputeIntegers(const Batch& batch) override {
    const int64_t* nulls = nullptr;
    values_.clear();
    for (Term* term : operands_) {
      const Integers* operand = term->AsIntegers(batch);
      if (operand == nullptr) return std::nullopt;
      values_.push_back(*operand);
      nulls = Either(nulls, operand->nulls, batch.size, room_.nulls);
    }
    if (reads_reals_ && nulls != nullptr) {
      // A division by NULL leaves an infinity.
      simd::Apply(Operation::kAndNot, values_[0].values, nulls, batch.size, room_.values.get());
      values_[0].values = room_.values.get();
    }
    calculator_.Start(batch.size);
    Integers result = calculator_.Within(formula_(calculator_, values_), limits_.min, limits_.max);
    result.nulls = nulls;
    return calculator_.failed() ? std::nullopt : std::optional(result);
  }

  const Formula formula_;
  simd::Bounds limits_{INT64_MIN, INT64_MAX};
  bool reads_reals_ = false;
  std::vector<Term*> operands_;
  std::vector<Integers> values_;
  Calculator calculator_;
};

}  // namespace

void Calculator::Start(size_t count) {
  count_ = count;
  failed_ = false;
  used_ = 0;
}

int64_t* Calculator::Room() {
  if (used_ == rooms_.size()) rooms_.emplace_back();
  return rooms_[used_++].get();
}

Integers Calculator::Bounded(const int64_t* values, Int128 one_end, Int128 other_end) {
  const auto [min, max] = std::minmax(one_end, other_end);
  failed_ |= min < -INT64_MAX || max > INT64_MAX;
  return failed_ ? Integers{Repeated<0>()}
                 : Integers{values, nullptr, static_cast<int64_t>(min), static_cast<int64_t>(max)};
}

Integers Calculator::Within(const Integers& x, int64_t min, int64_t max) {
  failed_ |= x.min < min || x.max > max;
  return x;
}

Integers Calculator::Constant(int64_t value) {
  int64_t* out = Room();
  simd::Fill(value, count_, out);
  return {out, nullptr, value, value};
}

Integers Calculator::Scale(const Integers& x, int64_t factor, int64_t offset) {
  if (factor == 1 && offset == 0) return x;
  int64_t* out = Room();
  simd::Scale(x.values, factor, offset, count_, out);
  return Bounded(out, Int128{x.min} * factor + offset, Int128{x.max} * factor + offset);
}

Integers Calculator::Add(const Integers& x, const Integers& y) {
  int64_t* out = Room();
  simd::Apply(Operation::kAdd, x.values, y.values, count_, out);
  return Bounded(out, Int128{x.min} + y.min, Int128{x.max} + y.max);
}

Integers Calculator::Subtract(const Integers& x, const Integers& y) {
  int64_t* out = Room();
  simd::Apply(Operation::kSubtract, x.values, y.values, count_, out);
  return Bounded(out, Int128{x.min} - y.max, Int128{x.max} - y.min);
}

Integers Calculator::Compare(Operation comparison, const Integers& x, const Integers& y) {
  int64_t* out = Room();
  simd::Apply(comparison, x.values, y.values, count_, out);
  return {out, nullptr, 0, 1};
}

Integers Calculator::Abs(const Integers& x) {
  if (x.min >= 0) return x;
  int64_t* out = Room();
  simd::Apply(Operation::kTimesSign, x.values, x.values, count_, out);
  return Bounded(out, 0, std::max(-Int128{x.min}, Int128{x.max}));
}

Integers Calculator::Floor(const Integers& x, int64_t divisor) {
  const int64_t first = FloorOf(x.min, divisor);
  const int64_t last = FloorOf(x.max, divisor);
  if (first == last) return Constant(first);
  const Int128 origin = Int128{first} * divisor;
  failed_ |= origin < INT64_MIN || x.max - origin >= kExactInDouble;
  int64_t* out = Room();
  if (!failed_) simd::Divide(x.values, static_cast<int64_t>(origin), divisor, first, count_, out);
  return Bounded(out, first, last);
}

Integers Calculator::Divide(const Integers& x, int64_t divisor, Rounding rounding) {
  if (divisor == 1) return x;
  if (rounding == Rounding::kDown) return Floor(x, divisor);
  if (rounding == Rounding::kUp) return Floor(Scale(x, 1, divisor - 1), divisor);
  const Integers size = Floor(Scale(Abs(x), 1, rounding == Rounding::kHalfAway ? divisor / 2 : 0), divisor);
  if (x.min >= 0) return size;
  int64_t* out = Room();
  simd::Apply(Operation::kTimesSign, size.values, x.values, count_, out);
  return Bounded(out, -size.max, size.max);
}

Integers Calculator::Remainder(const Integers& x, int64_t divisor, Rounding rounding) {
  const Integers rest = Subtract(x, Scale(Divide(x, divisor, rounding), divisor));
  return Bounded(rest.values, x.min >= 0 || rounding == Rounding::kDown ? 0 : 1 - divisor, divisor - 1);
}

Integers Calculator::ToReal(const Integers& x, double divisor) {
  int64_t* out = Room();
  simd::ToReals(x.values, divisor, count_, out);
  return Reals(out);
}

Integers Calculator::Real(double value) { return Reals(Constant(std::bit_cast<int64_t>(value)).values); }

Integers Calculator::Apply(Operation operation, const Integers& x, const Integers& y) {
  int64_t* out = Room();
  simd::ApplyToReals(operation, x.values, y.values, count_, out);
  return Reals(out);
}

Integers Calculator::Round(const Integers& x, Rounding rounding) {
  int64_t* out = Room();
  simd::RoundReals(rounding, x.values, count_, out);
  return Reals(out);
}

Integers Calculator::Apply(simd::RealFunction function, const Integers& x) {
  int64_t* out = Room();
  simd::ApplyToReals(function, x.values, count_, out);
  return Reals(out);
}

Integers Calculator::RealsWithin(const Integers& x, double min, double max) {
  failed_ |= !simd::RealsLieWithin(x.values, min, max, count_);
  return x;
}

Integers Calculator::ToInteger(const Integers& whole) {
  RealsWithin(whole, -kExactInDouble, kExactInDouble);
  int64_t* out = Room();
  simd::ApplyToReals(simd::RealFunction::kToInteger, whole.values, count_, out);
  const simd::Bounds bounds = simd::FindBounds(out, count_);
  return Bounded(out, bounds.min, bounds.max);
}

std::unique_ptr<Term> NewFormulaTerm(Terms& terms, const duckdb::Expression& expression,
                                     const std::vector<const duckdb::Expression*>& operands, Formula formula) {
  return std::make_unique<FormulaTerm>(terms, expression, operands, std::move(formula));
}

std::optional<Comparison> ComparisonOf(duckdb::ExpressionType type) {
  using enum duckdb::ExpressionType;
  if (type == COMPARE_EQUAL) return Comparison{Operation::kEqual};
  if (type == COMPARE_NOTEQUAL) return Comparison{Operation::kUnequal};
  if (type == COMPARE_LESSTHAN || type == COMPARE_GREATERTHAN) {
    return Comparison{Operation::kLess, type == COMPARE_GREATERTHAN};
  }
  if (type != COMPARE_LESSTHANOREQUALTO && type != COMPARE_GREATERTHANOREQUALTO) return std::nullopt;
  return Comparison{Operation::kAtMost, type == COMPARE_GREATERTHANOREQUALTO};
}

const duckdb::BoundFunctionExpression* AsCall(const duckdb::Expression& expression) {
  const bool is_call = expression.GetExpressionClass() == duckdb::ExpressionClass::BOUND_FUNCTION;
  return is_call ? &expression.Cast<duckdb::BoundFunctionExpression>() : nullptr;
}

const duckdb::Value* ValueOf(const duckdb::Expression& expression) {
  if (expression.GetExpressionClass() != duckdb::ExpressionClass::BOUND_CONSTANT) return nullptr;
  const duckdb::Value& value = expression.Cast<duckdb::BoundConstantExpression>().value;
  return value.IsNull() ? nullptr : &value;
}

}  // namespace varve::exec::kernels
