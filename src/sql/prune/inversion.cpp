#include "sql/prune/inversion.h"

#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/planner/expression/list.hpp>

#include "base/fallback.h"
#include "base/text.h"
#include "embedded/instance.h"
#include "embedded/integers.h"
#include "embedded/order_key.h"
#include "sql/dialect/numbers/names.h"
#include "sql/logical/clock.h"
#include "sql/logical/expression_parts.h"
#include "sql/prune/cast_bounds.h"

namespace varve::sql {
namespace {

using duckdb::Expression;
using duckdb::ExpressionClass;
using duckdb::LogicalType;
using duckdb::LogicalTypeId;
using duckdb::Value;
using Names = std::initializer_list<std::string_view>;

constexpr int64_t kDay = duckdb::Interval::MICROS_PER_DAY;
constexpr Domain kFourDigitDays = {-354'000, 2'932'000};
constexpr int64_t kFarthestNumber = int64_t{1} << 61;
constexpr int64_t kProbesAtOnce = 32;

bool IsColumn(const Expression& expression) {
  return expression.GetExpressionClass() == ExpressionClass::BOUND_REF ||
         expression.GetExpressionClass() == ExpressionClass::BOUND_COLUMN_REF;
}

// An expression as a function of the integer that its column is underneath.
class Trial {
 public:
  Trial(duckdb::ClientContext& connection, const Expression& expression)
      : type_(OnlyColumnOf(expression)->return_type), expression_(expression.Copy()), executor_(connection) {
    Rebind(expression_);
    executor_.AddExpression(*expression_);
  }

  Value At(int64_t value) { return Evaluate(value, 0, 1).GetValue(0); }

  // Of a condition, for `count` values a `step` apart. Empty where it is NULL.
  std::vector<std::optional<bool>> Of(int64_t first, int64_t step, size_t count) {
    duckdb::Vector truths = Evaluate(first, step, count);
    std::vector<std::optional<bool>> outcomes(count);
    for (size_t i = 0; i < count; ++i) {
      if (!duckdb::FlatVector::IsNull(truths, i)) outcomes[i] = duckdb::FlatVector::GetData<bool>(truths)[i];
    }
    return outcomes;
  }

 private:
  duckdb::Vector Evaluate(int64_t first, int64_t step, size_t count) {
    duckdb::DataChunk values;
    values.Initialize(duckdb::Allocator::DefaultAllocator(), {type_}, count);
    embedded::WithIntegerType(type_, [&]<typename T>(T) {
      auto* out = reinterpret_cast<T*>(values.data[0].GetData());
      for (size_t i = 0; i < count; ++i, first += step) out[i] = static_cast<T>(first);
    });
    values.SetCardinality(count);
    duckdb::Vector results(expression_->return_type);
    executor_.ExecuteExpression(values, results);
    results.Flatten(count);
    return results;
  }

  void Rebind(ExpressionPtr& part) {
    if (IsColumn(*part)) part = duckdb::make_uniq<duckdb::BoundReferenceExpression>(type_, 0);
    duckdb::ExpressionIterator::EnumerateChildren(*part, [&](ExpressionPtr& child) { Rebind(child); });
  }

  const LogicalType type_;
  ExpressionPtr expression_;
  duckdb::ExpressionExecutor executor_;
};

bool IsTime(const LogicalType& type) {
  return type == LogicalType::DATE || type == LogicalType::TIMESTAMP || type == LogicalType::TIMESTAMP_TZ;
}

bool IsAmong(const Value& text, Names names) { return std::ranges::contains(names, Lowercase(text.ToString())); }

// Whether a call rises with its argument at `place`, zones aside. The others are `constants`.
bool Rises(const duckdb::BoundFunctionExpression& call, size_t place, const std::vector<Value>& constants) {
  const auto is = [&](Names names) { return std::ranges::contains(names, call.function.name); };
  const LogicalType& type = call.children[place]->return_type;
  if (constants.size() > 1 || !(type.IsNumeric() || IsTime(type))) return false;
  if (constants.empty()) {
    return type.IsNumeric() ? is({"floor", "ceil", "round", "trunc", "to_timestamp", "epoch_ms", "make_timestamp"})
                            : is({"year", "isoyear", "yearweek", "epoch", "epoch_ms", "epoch_us", "last_day"});
  }
  const Value& other = constants[0];
  const bool shifts = is({"+"}) || (is({"-"}) && place == 0);
  if (other.type().IsNumeric()) {
    const bool divides = place == 0 && is({"/", "//", dialect::kCheckedDivide, dialect::kCheckedIntegerDivide});
    const auto number = other.GetValue<double>();
    return std::isfinite(number) && (shifts || ((is({"*"}) || divides) && number > 0));
  }
  if (!IsTime(type)) return false;
  if (other.type() == LogicalType::INTERVAL) {
    // Months take several days to the same last one, where their times then begin again.
    return shifts ? duckdb::IntervalValue::Get(other).months == 0 : is({"time_bucket"});
  }
  if (is({"date_part", "datepart"})) return IsAmong(other, {"year", "isoyear", "epoch"});
  if (is({"strftime"}) && IsColumn(*call.children[place]))
    return std::ranges::contains(Names{"%Y", "%Y-%m", "%Y-%m-%d", "%Y%m", "%Y%m%d"}, other.ToString());
  return is({"date_trunc", "datetrunc", "timezone"}) && IsTime(call.return_type);
}

// The optimiser drops a check for overflow if other conditions keep the rows from it, but a search tries values that
// those exclude. This computes a step of integers or decimals again, on their unscaled digits. It throws past 128 bits.
bool WrapsAround(duckdb::ClientContext& connection, const Expression& step, int64_t at) {
  const LogicalType& type = step.return_type;
  if (!IsCallOf(step, Names{"+", "-", "*"}) || !type.IsNumeric() || type.IsFloating()) return false;
  const auto digits = [&](const Expression& part) {
    const Value value = part.IsFoldable() ? duckdb::ExpressionExecutor::EvaluateScalar(connection, part)
                                          : Trial(connection, part).At(at);
    return value.IsNull() ? std::nullopt : std::optional(CountOf(value));
  };
  const auto& call = step.Cast<duckdb::BoundFunctionExpression>();
  const auto left = digits(*call.children.at(0));
  const auto right = digits(*call.children.at(1));
  if (!left || !right) return true;
  const std::string& name = call.function.name;
  return digits(step) != (name == "*" ? *left * *right : name == "+" ? *left + *right : *left - *right);
}

// No zone has ever set its clocks by more than a day.
int64_t SlackOfZone(const Value& zone) { return IsAmong(zone, {"utc", "etc/utc"}) ? 0 : kDay; }

}  // namespace

const Expression* OnlyColumnOf(const Expression& expression) {
  const Expression* column = nullptr;
  const bool has_more = HasPart(expression, [&](const Expression& part) {
    if (IsColumn(part) && column == nullptr) column = &part;
    if (part.GetExpressionClass() != ExpressionClass::BOUND_FUNCTION) return IsColumn(part) && !part.Equals(*column);
    return part.Cast<duckdb::BoundFunctionExpression>().function.bind_lambda != nullptr;
  });
  return has_more || !expression.IsConsistent() || ReadsClock(expression) ? nullptr : column;
}

std::optional<embedded::IntegerSet> TryEachValue(duckdb::ClientContext& connection, const Expression& condition,
                                                 Domain domain) try {
  Trial trial(connection, condition);
  embedded::IntegerSet passing;
  for (int64_t value = domain.low; value <= domain.high;) {
    if (connection.interrupted) return std::nullopt;
    for (const auto outcome : trial.Of(value, 1, std::min<int64_t>(domain.high - value + 1, STANDARD_VECTOR_SIZE))) {
      if (outcome == true) passing.Add({value, value});
      ++value;
    }
  }
  return passing;
} catch (const duckdb::Exception&) {
  NoteFallback("trying a condition", embedded::CurrentDuckDbError(), Expected::kFaultsAndRefusals);
  return std::nullopt;
}

std::optional<int64_t> SlackOfRise(duckdb::ClientContext& connection, const Expression& expression) {
  if (IsColumn(expression)) return 0;
  const LogicalType& type = expression.return_type;
  const Expression* operand = nullptr;
  Value zone;
  if (expression.GetExpressionClass() == ExpressionClass::BOUND_CAST) {
    operand = expression.Cast<duckdb::BoundCastExpression>().child.get();
    const LogicalType& from = operand->return_type;
    if (expression.Cast<duckdb::BoundCastExpression>().try_cast) return std::nullopt;
    if (!(IsTime(from) && IsTime(type)) && !(from.IsIntegral() && type.IsNumeric())) return std::nullopt;
  } else if (expression.GetExpressionClass() == ExpressionClass::BOUND_FUNCTION) {
    const auto& call = expression.Cast<duckdb::BoundFunctionExpression>();
    std::vector<Value> constants;
    size_t place = 0;
    for (const auto [position, argument] : std::views::enumerate(call.children)) {
      const auto* constant = dynamic_cast<const duckdb::BoundConstantExpression*>(argument.get());
      if (constant != nullptr && !constant->value.IsNull()) {
        constants.push_back(constant->value);
      } else {
        place = position;
      }
    }
    if (constants.size() + 1 != call.children.size() || !Rises(call, place, constants)) return std::nullopt;
    operand = call.children[place].get();
    if (call.function.name == "timezone") zone = constants[0];
    if (IsCallOf(call, Names{"to_timestamp", "epoch", "epoch_ms", "epoch_us"})) zone = "UTC";
  } else {
    return std::nullopt;
  }
  const std::optional<int64_t> slack = SlackOfRise(connection, *operand);
  if (!slack || (type != LogicalType::TIMESTAMP_TZ && operand->return_type != LogicalType::TIMESTAMP_TZ)) return slack;
  if (zone.IsNull()) connection.TryGetCurrentSetting("TimeZone", zone);
  if (SlackOfZone(zone) == 0) return slack;
  // The slack is in the column's own unit, so nothing before this step may have scaled or rounded that.
  const bool is_in_micros = !HasPart(*operand, [](const Expression& part) {
    if (part.GetExpressionClass() == ExpressionClass::BOUND_CONSTANT) return false;
    const bool is_call = part.GetExpressionClass() == ExpressionClass::BOUND_FUNCTION;
    return !IsTime(part.return_type) || part.return_type == LogicalType::DATE ||
           (is_call && !IsCallOf(part, Names{"timezone", "+", "-"}));
  });
  return is_in_micros ? std::optional(*slack + kDay) : std::nullopt;
}

std::optional<Domain> FindTurn(duckdb::ClientContext& connection, const Expression& condition, Domain domain,
                               int64_t slack) try {
  // Each step rises, so one that fits its type at both ends does so between them.
  const auto wraps = [&](const Expression& step) {
    return WrapsAround(connection, step, domain.low - slack) || WrapsAround(connection, step, domain.high + slack);
  };
  if (HasPart(condition, wraps)) return std::nullopt;
  Trial trial(connection, condition);
  int64_t failing = domain.low - 1;
  int64_t passing = domain.high + 1;
  while (passing - failing > 1 + slack / kProbesAtOnce) {
    const int64_t step = (passing - failing - 1) / kProbesAtOnce + 1;
    for (const auto outcome : trial.Of(failing + step, step, (passing - failing - 1) / step)) {
      if (!outcome) return std::nullopt;
      (*outcome ? passing : failing) = failing + step;
      if (*outcome) break;
    }
  }
  return Domain{failing + 1 - slack, passing + slack};
} catch (const duckdb::Exception&) {
  NoteFallback("trying a condition", embedded::CurrentDuckDbError(), Expected::kFaultsAndRefusals);
  return std::nullopt;
}

std::optional<Domain> DomainOf(const catalog::pb::ColumnStats& summary, const LogicalType& type) {
  const auto number = [](std::string_view key) {
    return embedded::FromOrderKey(key, LogicalType::BIGINT).transform(duckdb::BigIntValue::Get);
  };
  const auto min = summary.has_min() ? number(summary.min()) : std::nullopt;
  const auto max = summary.has_max() ? number(summary.max()) : std::nullopt;
  if (!IsTime(type) && (!min || !max)) return std::nullopt;
  const int64_t unit = type.id() == LogicalTypeId::DATE ? 1 : kDay;
  const Domain safe = IsTime(type) ? Domain{kFourDigitDays.low * unit, kFourDigitDays.high * unit}
                                   : Domain{-kFarthestNumber, kFarthestNumber};
  const Domain domain = {std::max(min.value_or(INT64_MIN), safe.low), std::min(max.value_or(INT64_MAX), safe.high)};
  return domain.low <= domain.high ? std::optional(domain) : std::nullopt;
}

}  // namespace varve::sql
