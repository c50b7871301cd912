#include "exec/kernels/terms/time_functions.h"

#include <duckdb/common/enums/date_part_specifier.hpp>
#include <duckdb/planner/expression/list.hpp>

#include "exec/kernels/terms/calculator.h"
#include "exec/kernels/terms/granule.h"
#include "exec/kernels/terms/terms.h"
#include "exec/kernels/terms/zone_shift.h"
#include "sql/dialect/numbers/names.h"

namespace varve::exec::kernels {
namespace {

using duckdb::BoundFunctionExpression;
using duckdb::Expression;
using duckdb::ExpressionClass;
using duckdb::Interval;
using duckdb::LogicalTypeId;
using simd::Operation;
using simd::Rounding;
using Operands = std::span<const Integers>;

constexpr int64_t kDay = Interval::MICROS_PER_DAY;
constexpr int64_t kSecond = Interval::MICROS_PER_SEC;
// Far from the infinities, and from every overflow.
constexpr int64_t kMostDays = 3'000'000;

LogicalTypeId TypeOf(const Expression& expression) { return expression.return_type.id(); }

Integers Days(Calculator& c, const Integers& x) { return c.Within(x, -kMostDays, kMostDays); }
Integers Micros(Calculator& c, const Integers& x) { return c.Within(x, -kMostDays * kDay, kMostDays * kDay); }
Integers Elapsed(Calculator& c, Operands ends) { return c.Subtract(Micros(c, ends[0]), Micros(c, ends[1])); }

// The difference of two timestamps.
class IntervalTerm : public Term {
 public:
  IntervalTerm(Terms& terms, const BoundFunctionExpression& call)
      : Term(terms, call), later_(terms.Get(*call.children[0])), earlier_(terms.Get(*call.children[1])) {}

 private:
  duckdb::Vector* ComputeVector(const Batch& batch) override {
    const std::array ends = {*later_.AsIntegers(batch), *earlier_.AsIntegers(batch)};
    calculator_.Start(batch.size);
    const int64_t* micros = Elapsed(calculator_, ends).values;
    if (calculator_.failed()) return nullptr;
    duckdb::Vector& out = vector_room_.Fresh(type());
    auto* intervals = duckdb::FlatVector::GetData<duckdb::interval_t>(out);
    for (size_t i = 0; i < batch.size; ++i)
      intervals[i] = {0, static_cast<int32_t>(micros[i] / kDay), micros[i] % kDay};
    SetNulls(Either(ends[0].nulls, ends[1].nulls, batch.size, room_.nulls), batch.size, out);
    return &out;
  }

  Term& later_;
  Term& earlier_;
  Calculator calculator_;
};

class TimeTerms {
 public:
  TimeTerms(Terms& terms, const Expression& expression) : terms_(terms), expression_(expression) {}

  std::unique_ptr<Term> OfCast(const Expression& from) {
    if (TypeOf(from) == LogicalTypeId::DATE && HasEvenDays(expression_)) {
      return New({&from}, [](Calculator& c, Operands x) { return c.Scale(Days(c, x[0]), kDay); });
    }
    if (TimeChangingZone(expression_) && !IsInUtc(terms_.scan().context)) return NewZoneShift(terms_, expression_);
    if (!HasEvenDays(from)) return nullptr;
    if (HasEvenDays(expression_)) return New({&from}, [](Calculator& c, Operands x) { return Micros(c, x[0]); });
    if (TypeOf(expression_) == LogicalTypeId::DATE) {
      return New({&from}, [](Calculator& c, Operands x) { return c.Divide(Micros(c, x[0]), kDay, Rounding::kDown); });
    }
    if (TypeOf(expression_) != LogicalTypeId::TIME || TypeOf(from) != LogicalTypeId::TIMESTAMP) return nullptr;
    return New({&from}, [](Calculator& c, Operands x) { return c.Remainder(Micros(c, x[0]), kDay, Rounding::kDown); });
  }

  std::unique_ptr<Term> OfCall(const BoundFunctionExpression& call) {
    const std::string& name = call.function.name;
    const auto& arguments = call.children;
    if (auto shift = NewZoneShift(terms_, call)) return shift;
    if (arguments.size() == 1) return OfEpoch(name, *arguments[0]);
    if (arguments.size() == 3 && (name == "date_diff" || name == "datediff")) return OfDateDiff(call);
    if (arguments.size() != 2 || (name != "+" && name != "-")) return nullptr;
    if (!EndsOf(call).empty()) return std::make_unique<IntervalTerm>(terms_, call);
    if (TypeOf(*arguments[0]) == LogicalTypeId::DATE &&
        (TypeOf(*arguments[1]) == LogicalTypeId::DATE || TypeOf(*arguments[1]) == LogicalTypeId::INTEGER)) {
      return New({arguments[0].get(), arguments[1].get()}, [adds = name == "+"](Calculator& c, Operands x) {
        return adds ? c.Add(Days(c, x[0]), Days(c, x[1])) : c.Subtract(Days(c, x[0]), Days(c, x[1]));
      });
    }
    return OfShift(*arguments[0], name == "+" ? 1 : -1, *arguments[1]);
  }

  std::unique_ptr<Term> OfComparison(const duckdb::BoundComparisonExpression& comparison) {
    const BoundFunctionExpression* normalized = AsCall(*comparison.left);
    if (normalized == nullptr || normalized->function.name != "normalized_interval") return nullptr;
    const std::vector<const Expression*> ends = EndsOf(*normalized->children[0]);
    const std::optional<int64_t> limit = MicrosOf(*comparison.right);
    const std::optional<Comparison> how = ComparisonOf(comparison.GetExpressionType());
    if (ends.empty() || !limit || !how) return nullptr;
    return New(ends, [=](Calculator& c, Operands x) {
      const std::array sides = {Elapsed(c, x), c.Constant(*limit)};
      return c.Compare(how->operation, sides[how->swaps ? 1 : 0], sides[how->swaps ? 0 : 1]);
    });
  }

 private:
  std::unique_ptr<Term> New(const std::vector<const Expression*>& operands, Formula formula) {
    return NewFormulaTerm(terms_, expression_, operands, std::move(formula));
  }

  // Whether it is a timestamp whose days all have 24 hours, and begin at their multiples.
  bool HasEvenDays(const Expression& expression) const {
    return TypeOf(expression) == LogicalTypeId::TIMESTAMP ||
           (TypeOf(expression) == LogicalTypeId::TIMESTAMP_TZ && IsInUtc(terms_.scan().context));
  }

  // The later and the earlier, if it is the difference of two such.
  std::vector<const Expression*> EndsOf(const Expression& expression) const {
    const BoundFunctionExpression* call = AsCall(expression);
    if (call == nullptr || call->function.name != "-" || call->children.size() != 2) return {};
    if (!HasEvenDays(*call->children[0]) || !HasEvenDays(*call->children[1])) return {};
    return {call->children[0].get(), call->children[1].get()};
  }

  // For a constant interval without months.
  static std::optional<int64_t> MicrosOf(const Expression& expression) {
    const duckdb::Value* value = ValueOf(expression);
    if (value == nullptr || TypeOf(expression) != LogicalTypeId::INTERVAL) return std::nullopt;
    const duckdb::interval_t span = duckdb::IntervalValue::Get(*value);
    const bool fits =
        span.months == 0 && std::abs(int64_t{span.days}) < kMostDays && std::abs(span.micros / kDay) < kMostDays;
    return fits ? std::optional(span.days * kDay + span.micros) : std::nullopt;
  }

  std::unique_ptr<Term> OfShift(const Expression& start, int64_t sign, const Expression& span) {
    const std::optional<int64_t> micros = MicrosOf(span);
    if (!micros) return nullptr;
    const int64_t shift = sign * *micros;
    if (TypeOf(start) == LogicalTypeId::DATE && TypeOf(expression_) == LogicalTypeId::TIMESTAMP) {
      return New({&start}, [=](Calculator& c, Operands x) { return c.Scale(Days(c, x[0]), kDay, shift); });
    }
    const bool has_days = duckdb::IntervalValue::Get(*ValueOf(span)).days != 0;
    if (has_days ? !HasEvenDays(start) : !IsTimestamp(start)) return nullptr;
    return New({&start}, [=](Calculator& c, Operands x) { return c.Scale(Micros(c, x[0]), 1, shift); });
  }

  // Seconds are added up as DuckDB does it for each type, so that they round alike.
  std::unique_ptr<Term> OfEpoch(const std::string& name, const Expression& of) {
    const std::vector<const Expression*> ends = EndsOf(of);
    if (!ends.empty() && name == sql::dialect::kIntervalMicros) return New(ends, Elapsed);
    if (!ends.empty() && name == "epoch") {
      return New(ends, [](Calculator& c, Operands x) {
        const Integers micros = Elapsed(c, x);
        const Integers days = c.Divide(micros, kDay, Rounding::kToZero);
        return c.Apply(Operation::kAdd, c.ToReal(c.Scale(days, Interval::SECS_PER_DAY)),
                       c.ToReal(c.Subtract(micros, c.Scale(days, kDay)), kSecond));
      });
    }
    if (!IsTimestamp(of)) return nullptr;
    if (name == "epoch_us") return New({&of}, [](Calculator& c, Operands x) { return Micros(c, x[0]); });
    if (name == "epoch_ms") {
      return New({&of}, [](Calculator& c, Operands x) {
        return c.Divide(Micros(c, x[0]), Interval::MICROS_PER_MSEC, Rounding::kDown);
      });
    }
    if (name != "epoch") return nullptr;
    if (TypeOf(of) == LogicalTypeId::TIMESTAMP) {
      return New({&of}, [](Calculator& c, Operands x) { return c.ToReal(Micros(c, x[0]), kSecond); });
    }
    return New({&of}, [](Calculator& c, Operands x) {
      const Integers millis = c.Divide(Micros(c, x[0]), Interval::MICROS_PER_MSEC, Rounding::kDown);
      return c.Apply(Operation::kAdd, c.ToReal(millis, Interval::MSECS_PER_SEC),
                     c.ToReal(c.Subtract(x[0], c.Scale(millis, Interval::MICROS_PER_MSEC)), kSecond));
    });
  }

  std::unique_ptr<Term> OfDateDiff(const BoundFunctionExpression& call) {
    using enum duckdb::DatePartSpecifier;
    const duckdb::Value* name = ValueOf(*call.children[0]);
    duckdb::DatePartSpecifier part{};
    if (name == nullptr || !duckdb::TryGetDatePartSpecifier(duckdb::StringValue::Get(*name), part)) return nullptr;
    const std::vector<const Expression*> ends = {call.children[2].get(), call.children[1].get()};
    const bool has_dates = TypeOf(*ends[0]) == LogicalTypeId::DATE;
    if (has_dates && part == DAY) {
      return New(ends, [](Calculator& c, Operands x) { return c.Subtract(Days(c, x[0]), Days(c, x[1])); });
    }
    static const std::map<duckdb::DatePartSpecifier, int64_t> kUnits = {{MILLISECONDS, Interval::MICROS_PER_MSEC},
                                                                        {SECOND, kSecond},
                                                                        {MINUTE, Interval::MICROS_PER_MINUTE},
                                                                        {HOUR, Interval::MICROS_PER_HOUR},
                                                                        {DAY, kDay}};
    if (HasEvenDays(*ends[0]) && kUnits.contains(part)) {
      return New(ends, [unit = kUnits.at(part)](Calculator& c, Operands x) {
        return c.Subtract(c.Divide(Micros(c, x[0]), unit, Rounding::kDown),
                          c.Divide(Micros(c, x[1]), unit, Rounding::kDown));
      });
    }
    const bool counts_boundaries = part == DAY || part == MONTH || part == QUARTER || part == YEAR;
    if (!counts_boundaries || ValueOf(*ends[0]) != nullptr || ValueOf(*ends[1]) != nullptr) return nullptr;
    if (!has_dates && !IsTimestamp(*ends[0])) return nullptr;
    // Each end is counted from 1970 by itself, which can be remembered by its day.
    const auto since_1970 = [&](const Expression& end) {
      sql::ExpressionPtr copy = call.Copy();
      auto& arguments = copy->Cast<BoundFunctionExpression>().children;
      arguments[1] = duckdb::make_uniq<duckdb::BoundConstantExpression>(duckdb::Value::Numeric(end.return_type, 0));
      arguments[2] = end.Copy();
      return &terms_.Keep(std::move(copy));
    };
    return New({since_1970(*ends[0]), since_1970(*ends[1])},
               [](Calculator& c, Operands x) { return c.Subtract(x[0], x[1]); });
  }

  Terms& terms_;
  const Expression& expression_;
};

}  // namespace

std::unique_ptr<Term> NewTimeTerm(Terms& terms, const Expression& expression) {
  TimeTerms times(terms, expression);
  switch (expression.GetExpressionClass()) {
    case ExpressionClass::BOUND_CAST:
      return times.OfCast(*expression.Cast<duckdb::BoundCastExpression>().child);
    case ExpressionClass::BOUND_FUNCTION:
      return times.OfCall(expression.Cast<BoundFunctionExpression>());
    case ExpressionClass::BOUND_COMPARISON:
      return times.OfComparison(expression.Cast<duckdb::BoundComparisonExpression>());
    default:
      return nullptr;
  }
}

}  // namespace varve::exec::kernels
