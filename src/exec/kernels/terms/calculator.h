#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "exec/kernels/terms/term.h"

namespace varve::exec::kernels {

// Steps of arithmetic on one batch, which keep track of bounds. NULLs are computed like values. A step that cannot be
// sure of its result gives anything, and fails the whole calculation.
class Calculator {
 public:
  using Rounding = simd::Rounding;

  void Start(size_t count);
  bool failed() const { return failed_; }
  // Fails unless the bounds lie within these.
  Integers Within(const Integers& x, int64_t min, int64_t max);

  Integers Constant(int64_t value);
  Integers Scale(const Integers& x, int64_t factor, int64_t offset = 0);
  Integers Add(const Integers& x, const Integers& y);
  Integers Subtract(const Integers& x, const Integers& y);
  Integers Compare(simd::Operation comparison, const Integers& x, const Integers& y);
  Integers Abs(const Integers& x);
  // For a positive divisor, and any rounding but kHalfEven.
  Integers Divide(const Integers& x, int64_t divisor, Rounding rounding);
  Integers Remainder(const Integers& x, int64_t divisor, Rounding rounding);

  // These hold doubles as their bits.
  Integers ToReal(const Integers& x, double divisor = 1);
  Integers Real(double value);
  Integers Apply(simd::Operation operation, const Integers& x, const Integers& y);
  Integers Round(const Integers& x, Rounding rounding);
  Integers Apply(simd::RealFunction function, const Integers& x);
  // Fails unless all are finite and well within 64 bits.
  Integers ToInteger(const Integers& whole);
  // Fails unless all are from `min` to `max`.
  Integers RealsWithin(const Integers& x, double min, double max);

 private:
  int64_t* Room();
  Integers Bounded(const int64_t* values, __int128 one_end, __int128 other_end);
  Integers Floor(const Integers& x, int64_t divisor);

  size_t count_ = 0;
  bool failed_ = false;
  std::deque<Buffer> rooms_;
  size_t used_ = 0;
};

using Formula = std::function<Integers(Calculator&, std::span<const Integers> operands)>;

// A term that is NULL where an operand is. It declines a batch for which the formula fails or leaves the type's range.
std::unique_ptr<Term> NewFormulaTerm(Terms& terms, const duckdb::Expression& expression,
                                     const std::vector<const duckdb::Expression*>& operands, Formula formula);

struct Comparison {
  simd::Operation operation = simd::Operation::kEqual;
  bool swaps = false;  // Its operands.
};
std::optional<Comparison> ComparisonOf(duckdb::ExpressionType type);

// Null unless it is one.
const duckdb::BoundFunctionExpression* AsCall(const duckdb::Expression& expression);
// Null unless it is a constant other than NULL.
const duckdb::Value* ValueOf(const duckdb::Expression& expression);

}  // namespace varve::exec::kernels
