#include "exec/kernels/terms/granule.h"

#include <duckdb/common/enums/date_part_specifier.hpp>
#include <duckdb/planner/expression_iterator.hpp>

#include <numeric>
#include <optional>

#include "exec/kernels/terms/calculator.h"
#include "sql/dialect/kernel_names.h"

namespace varve::exec::kernels {
namespace {

using duckdb::Expression;
using duckdb::ExpressionClass;
using duckdb::Interval;
using duckdb::LogicalTypeId;

constexpr int64_t kDay = Interval::MICROS_PER_DAY;
// Since then, every time zone's offsets and transitions have been whole minutes.
constexpr int64_t kYear1973 = 1096 * kDay;
constexpr int64_t kLongestShiftDays = 800;
constexpr int64_t kYear1900 = -25567 * kDay;

int64_t GranuleOfPart(const std::string& name) {
  using enum duckdb::DatePartSpecifier;
  if (name == "monthname" || name == "dayname" || name == "last_day" || name == sql::dialect::kRequireFields)
    return kDay;
  duckdb::DatePartSpecifier part{};
  if (!duckdb::TryGetDatePartSpecifier(name, part)) return 1;
  if (part == HOUR) return Interval::MICROS_PER_HOUR;
  if (part == MINUTE) return Interval::MICROS_PER_MINUTE;
  constexpr std::array kOfDay = {YEAR, MONTH, DAY, DECADE, CENTURY, QUARTER, DOW, ISODOW, WEEK, ISOYEAR, DOY, YEARWEEK};
  return std::ranges::contains(kOfDay, part) ? kDay : 1;
}

int64_t GranuleOfFormat(std::string_view format) {
  int64_t granule = kDay;
  for (size_t at = format.find('%'); at != std::string_view::npos; at = format.find('%', at + 1)) {
    at = format.find_first_not_of('-', at + 1);
    if (at == std::string_view::npos || !std::string_view("aAwudbBmyYjUWVGHIpM").contains(format[at])) return 1;
    if (std::string_view("HIp").contains(format[at])) granule = std::min(granule, Interval::MICROS_PER_HOUR);
    if (format[at] == 'M') granule = Interval::MICROS_PER_MINUTE;
  }
  return granule;
}

std::optional<duckdb::Value> ConstantOf(const Expression& expression, LogicalTypeId type) {
  if (expression.GetExpressionClass() != ExpressionClass::BOUND_CONSTANT) return std::nullopt;
  const duckdb::Value& value = expression.Cast<duckdb::BoundConstantExpression>().value;
  return value.IsNull() || value.type().id() != type ? std::nullopt : std::optional(value);
}

// For a call that has the column among its arguments.
int64_t GranuleOfCall(const duckdb::BoundFunctionExpression& call) {
  const std::string& name = call.function.name;
  if (call.children.size() == 1) return GranuleOfPart(name);
  if (call.children.size() == 3 && (name == "date_diff" || name == "datediff")) {
    const auto part = ConstantOf(*call.children[0], LogicalTypeId::VARCHAR);
    return part ? GranuleOfPart(duckdb::StringValue::Get(*part)) : 1;
  }
  if (call.children.size() != 2) return 1;
  if (name == "date_trunc" || name == "datetrunc" || name == "date_part" || name == "datepart") {
    const auto part = ConstantOf(*call.children[0], LogicalTypeId::VARCHAR);
    return part ? GranuleOfPart(duckdb::StringValue::Get(*part)) : 1;
  }
  if (name == "strftime") {
    const auto format = ConstantOf(*call.children[1], LogicalTypeId::VARCHAR);
    return format ? GranuleOfFormat(duckdb::StringValue::Get(*format)) : 1;
  }
  const auto width = name == "time_bucket" ? ConstantOf(*call.children[0], LogicalTypeId::INTERVAL) : std::nullopt;
  // Buckets count from a midnight.
  return width ? std::gcd(duckdb::IntervalValue::Get(*width).micros % kDay, kDay) : 1;
}

std::string Setting(duckdb::ClientContext& context, const char* name) {
  duckdb::Value value;
  return context.TryGetCurrentSetting(name, value) ? value.ToString() : "";
}

bool IsUtc(const std::string& zone) { return zone == "UTC" || zone == "Etc/UTC"; }
bool IsGregorian(duckdb::ClientContext& context) { return Setting(context, "Calendar") == "gregorian"; }

// What all of a zone's offsets since 1973 are multiples of. A name with many digits may give seconds.
int64_t StepOfOffsets(duckdb::ClientContext& context, const std::string& zone) {
  if (IsUtc(zone) && IsGregorian(context)) return kDay;
  const bool has_many_digits = std::ranges::count_if(zone, duckdb::StringUtil::CharacterIsDigit) > 2;
  return has_many_digits ? Interval::MICROS_PER_SEC : Interval::MICROS_PER_MINUTE;
}

// The column under a shift by a constant and any changes of zone, or null. Those leave only `step`'s multiples in
// place. The session's zone is left to the caller.
const Expression* ColumnUnder(duckdb::ClientContext& context, const Expression& expression, int64_t& step) {
  if (sql::kernels::IsSlot(expression)) return &expression;
  const duckdb::BoundFunctionExpression* call = AsCall(expression);
  if (const Expression* time = TimeChangingZone(expression)) {
    if (call != nullptr) step = std::gcd(step, StepOfOffsets(context, ValueOf(*call->children[0])->ToString()));
    return ColumnUnder(context, *time, step);
  }
  if (call == nullptr || call->children.size() != 2 || (call->function.name != "+" && call->function.name != "-"))
    return nullptr;
  const auto shift = ConstantOf(*call->children[1], LogicalTypeId::INTERVAL);
  // A long way back there may be other zones, whose offsets have seconds.
  const duckdb::interval_t span = shift ? duckdb::IntervalValue::Get(*shift) : duckdb::interval_t{};
  if (!shift || std::abs(int64_t{span.months}) * 31 + std::abs(int64_t{span.days}) + std::abs(span.micros / kDay) >
                    kLongestShiftDays) {
    return nullptr;
  }
  step = std::gcd(step, span.micros % kDay);
  return sql::kernels::IsSlot(*call->children[0]) ? call->children[0].get() : nullptr;
}

// Whether the column is a TIMESTAMPTZ, or becomes one on the way up.
bool MeetsZone(const Expression& time) {
  return time.return_type.id() == LogicalTypeId::TIMESTAMP_TZ || TimeChangingZone(time) != nullptr;
}

// 0 if it does not read the column.
int64_t MicrosOf(duckdb::ClientContext& context, const Expression& expression, sql::kernels::Slot slot,
                 bool& meets_zone) {
  int64_t granule = 0;
  duckdb::ExpressionIterator::EnumerateChildren(expression, [&](const Expression& child) {
    int64_t step = kDay;
    const Expression* column = ColumnUnder(context, child, step);
    if (column == nullptr) {
      granule = std::gcd(granule, MicrosOf(context, child, slot, meets_zone));
      return;
    }
    if (sql::kernels::Slot::Of(*column) != slot) return;
    if (!IsTimestamp(*column)) step = 1;
    meets_zone |= MeetsZone(child);
    int64_t micros = 1;
    if (expression.GetExpressionClass() == ExpressionClass::BOUND_CAST) {
      micros = expression.return_type.id() == LogicalTypeId::DATE ? kDay : 1;
    } else if (expression.GetExpressionClass() == ExpressionClass::BOUND_FUNCTION) {
      micros = GranuleOfCall(expression.Cast<duckdb::BoundFunctionExpression>());
    }
    granule = std::gcd(granule, std::gcd(micros, step));
  });
  return granule;
}

}  // namespace

bool IsTimestamp(const Expression& expression) {
  const LogicalTypeId type = expression.return_type.id();
  return type == LogicalTypeId::TIMESTAMP || type == LogicalTypeId::TIMESTAMP_TZ;
}

const Expression* TimeChangingZone(const Expression& expression) {
  const Expression* time = nullptr;
  if (expression.GetExpressionClass() == ExpressionClass::BOUND_CAST) {
    time = expression.Cast<duckdb::BoundCastExpression>().child.get();
  } else if (const auto* call = AsCall(expression); call != nullptr && call->function.name == "timezone") {
    if (call->children.size() == 2 && ConstantOf(*call->children[0], LogicalTypeId::VARCHAR))
      time = call->children[1].get();
  }
  const bool fits = time != nullptr && IsTimestamp(expression) && IsTimestamp(*time) &&
                    time->return_type.id() != expression.return_type.id();
  return fits ? time : nullptr;
}

bool IsInUtc(duckdb::ClientContext& context) { return IsUtc(Setting(context, "TimeZone")) && IsGregorian(context); }

Granule GranuleOf(duckdb::ClientContext& context, const Expression& expression, sql::kernels::Slot slot) {
  bool meets_zone = false;
  const int64_t micros = MicrosOf(context, expression, slot, meets_zone);
  if (micros <= 1) return {};
  if (!meets_zone) return {micros, kYear1900};
  return {std::gcd(micros, StepOfOffsets(context, Setting(context, "TimeZone"))), kYear1973 + kLongestShiftDays * kDay};
}

}  // namespace varve::exec::kernels
