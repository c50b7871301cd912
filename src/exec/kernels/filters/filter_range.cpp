#include "exec/kernels/filters/filter_range.h"

#include <duckdb/planner/expression/list.hpp>

#include <cmath>

#include "columns/integers.h"
#include "exec/kernels/terms/calculator.h"
#include "sql/kernels/pipeline.h"

namespace varve::exec::kernels {
namespace {

using duckdb::Expression;
using duckdb::ExpressionClass;

struct Limit {
  const duckdb::Value* value = nullptr;  // Null if there is none.
  bool is_inclusive = true;
};

struct Limits {
  Limit lower, upper;
  int64_t factor = 1;  // They are limits of the column times this.
};

// For a column, or a cast of one that loses nothing: what that multiplies the digits by. Otherwise 0.
int64_t FactorOf(const Expression& expression) {
  if (expression.GetExpressionClass() != ExpressionClass::BOUND_CAST) return sql::kernels::IsSlot(expression) ? 1 : 0;
  const Expression& column = *expression.Cast<duckdb::BoundCastExpression>().child;
  const duckdb::LogicalType& from = column.return_type;
  const duckdb::LogicalType& to = expression.return_type;
  if (!sql::kernels::IsSlot(column)) return 0;
  if (from.IsFloating() && IsReal(to)) return 1;
  if (from.id() != duckdb::LogicalTypeId::DECIMAL || to.id() != from.id()) return 0;
  constexpr int kMostPlaces = 18;
  const int places = ScaleOf(to) - ScaleOf(from);
  const int digits = duckdb::DecimalType::GetWidth(to) - duckdb::DecimalType::GetWidth(from);
  return places >= 0 && places <= std::min(digits, kMostPlaces) ? PowerOfTen(places) : 0;
}

std::optional<Limits> LimitsOf(const Expression& filter) {
  const auto value_for = [](const Expression& column, const Expression& constant) {
    return FactorOf(column) != 0 && column.return_type == constant.return_type ? ValueOf(constant) : nullptr;
  };
  if (filter.GetExpressionClass() == ExpressionClass::BOUND_BETWEEN) {
    const auto& between = filter.Cast<duckdb::BoundBetweenExpression>();
    const Limits limits = {{value_for(*between.input, *between.lower), between.lower_inclusive},
                           {value_for(*between.input, *between.upper), between.upper_inclusive},
                           FactorOf(*between.input)};
    return limits.lower.value != nullptr && limits.upper.value != nullptr ? std::optional(limits) : std::nullopt;
  }
  const std::optional<Comparison> how = ComparisonOf(filter.GetExpressionType());
  if (!how || how->operation == simd::Operation::kUnequal) return std::nullopt;
  const auto& comparison = filter.Cast<duckdb::BoundComparisonExpression>();
  const Limit limit = {value_for(*comparison.left, *comparison.right), how->operation != simd::Operation::kLess};
  if (limit.value == nullptr) return std::nullopt;
  const int64_t factor = FactorOf(*comparison.left);
  if (how->operation == simd::Operation::kEqual) return Limits{limit, limit, factor};
  return how->swaps ? Limits{limit, {}, factor} : Limits{{}, limit, factor};
}

}  // namespace

std::optional<simd::Bounds> IntegersPassing(const Expression& filter) {
  const std::optional<Limits> limits = LimitsOf(filter);
  if (!limits) return std::nullopt;
  simd::Bounds range{INT64_MIN, INT64_MAX};
  const auto narrow = [factor = limits->factor](const Limit& limit, int step, int64_t& end) {
    if (limit.value == nullptr) return true;
    const columns::Int128 value = columns::ClampedInteger(*limit.value);
    if (value <= INT64_MIN || value >= INT64_MAX) return false;
    const int64_t first = static_cast<int64_t>(value) + (limit.is_inclusive ? 0 : step);
    end = first / factor + (first % factor * step > 0 ? step : 0);
    return true;
  };
  return narrow(limits->lower, 1, range.min) && narrow(limits->upper, -1, range.max) ? std::optional(range)
                                                                                     : std::nullopt;
}

std::optional<simd::RealRange> RealsPassing(const Expression& filter) {
  const std::optional<Limits> limits = LimitsOf(filter);
  if (!limits) return std::nullopt;
  simd::RealRange range{-INFINITY, INFINITY, limits->upper.value == nullptr};
  const auto narrow = [](const Limit& limit, double inwards, double& end) {
    if (limit.value == nullptr) return true;
    const auto value = limit.value->GetValue<double>();
    end = limit.is_inclusive ? value : std::nextafter(value, inwards);
    return std::isfinite(value);
  };
  const bool fits = narrow(limits->lower, INFINITY, range.low) && narrow(limits->upper, -INFINITY, range.high);
  return fits ? std::optional(range) : std::nullopt;
}

}  // namespace varve::exec::kernels
