#include "sql/summary/time_grain.h"

#include <duckdb/common/enums/date_part_specifier.hpp>
#include <duckdb/planner/column_binding_map.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/operator/logical_cte.hpp>
#include <duckdb/planner/operator/logical_projection.hpp>
#include <duckdb/planner/operator/logical_set_operation.hpp>

#include <algorithm>
#include <array>
#include <ranges>

#include "embedded/key_set_filter.h"
#include "embedded/order_key.h"
#include "sql/kernels/zone_clock.h"
#include "sql/logical/expression_parts.h"
#include "sql/logical/open_conditions.h"
#include "sql/logical/statement_state.h"
#include "sql/summary/expression_text.h"
#include "sql/summary/sign_grain.h"
#include "sql/summary/star.h"
#include "sql/watched_table.h"

namespace varve::sql {
namespace {

using duckdb::Expression;
using duckdb::ExpressionClass;
using duckdb::ExpressionType;
using duckdb::LogicalType;

constexpr uint32_t kMinute = 60;
constexpr uint32_t kHour = 60 * kMinute;
constexpr uint32_t kDay = 24 * kHour;

bool IsTimestamp(const LogicalType& type) {
  return type == LogicalType::TIMESTAMP || type == LogicalType::TIMESTAMP_TZ;
}

bool IsInUtc(duckdb::ClientContext& connection) {
  return StatementState::Find(connection)->context.Setting(kTimeZoneSetting).value_or("UTC") == "UTC";
}

// In UTC, a cast between the two kinds of timestamp keeps the number.
std::optional<duckdb::ColumnBinding> TimestampColumn(duckdb::ClientContext& connection, const Expression& operand) {
  if (!IsTimestamp(operand.return_type)) return std::nullopt;
  const bool is_cast = operand.GetExpressionClass() == ExpressionClass::BOUND_CAST;
  return is_cast && IsInUtc(connection)
             ? TimestampColumn(connection, *operand.Cast<duckdb::BoundCastExpression>().child)
             : BindingOf(operand);
}

std::optional<duckdb::Value> ValueOf(duckdb::ClientContext& connection, const Expression& expression) {
  std::optional<duckdb::Value> value = ConstantOf(connection, expression);
  return value && !value->IsNull() ? value : std::nullopt;
}

// The instant of `x AT TIME ZONE 'a constant'`, or of a cast to the session's local time. Otherwise null.
const Expression* InstantUnder(duckdb::ClientContext& connection, const Expression& local) {
  if (local.return_type != LogicalType::TIMESTAMP) return nullptr;
  const Expression* instant = nullptr;
  if (local.GetExpressionClass() == ExpressionClass::BOUND_CAST && !IsInUtc(connection)) {
    instant = local.Cast<duckdb::BoundCastExpression>().child.get();
  } else if (IsCallOf(local, std::array{"timezone"})) {
    const Expressions& arguments = local.Cast<duckdb::BoundFunctionExpression>().children;
    if (arguments.size() == 2 && ValueOf(connection, *arguments[0])) instant = arguments[1].get();
  }
  return instant != nullptr && instant->return_type == LogicalType::TIMESTAMP_TZ ? instant : nullptr;
}

// Adds the cuts that the starts of `length`, and the `bounds`, make in a local time, among the instants of `range`.
// False if the clocks change within one of those hours, or nothing is known of it.
bool AddLocalCuts(kernels::ZoneClock clock, int64_t length, std::span<const int64_t> bounds,
                  embedded::IntegerSet::Range range, std::vector<int64_t>& cuts) {
  constexpr int64_t kMicrosOfHour = duckdb::Interval::MICROS_PER_HOUR;
  constexpr int64_t kMostHours = 20 * 365 * 24;
  if (range.low < 0 || range.high / kMicrosOfHour - range.low / kMicrosOfHour > kMostHours) return false;
  for (int64_t hour = range.low / kMicrosOfHour; hour <= range.high / kMicrosOfHour; ++hour) {
    const int32_t seconds = clock.ShiftOf(hour);
    if (seconds == kernels::ZoneClock::kUneven || seconds % int32_t{kMinute} != 0) return false;
    const int64_t shift = seconds * duckdb::Interval::MICROS_PER_SEC;
    const int64_t first = hour * kMicrosOfHour + shift;
    const auto cut_at = [&](int64_t local) {
      if (local > first && local < first + kMicrosOfHour) cuts.push_back(local - shift);
    };
    std::ranges::for_each(bounds, cut_at);
    // Minutes begin where UTC's do.
    if (length >= kMicrosOfHour) cut_at(first - (first % length + length) % length + length);
  }
  return true;
}

// Tools shift a local time to let weeks begin on Sunday, or days at four. Gives what is shifted, and refines `use`.
const Expression* Unshifted(duckdb::ClientContext& connection, const Expression& time, TimeUse& use) {
  if (!IsCallOf(time, std::array{"+", "-"})) return &time;
  const Expressions& terms = time.Cast<duckdb::BoundFunctionExpression>().children;
  const auto shift =
      terms[0]->return_type == LogicalType::TIMESTAMP ? ValueOf(connection, *terms.back()) : std::nullopt;
  if (!shift || shift->type() != LogicalType::INTERVAL) return &time;
  for (const uint32_t grain : {kDay, kHour, kMinute}) {
    if (duckdb::IntervalValue::Get(*shift).micros % (grain * duckdb::Interval::MICROS_PER_SEC) != 0) continue;
    use = {.grain = std::min(use.grain, grain)};
    return terms[0].get();
  }
  return &time;
}

// Without its column. The grain is 0 if the unit has none.
TimeUse UseOfUnit(const std::string& unit, bool truncates) {
  using enum duckdb::DatePartSpecifier;
  constexpr std::array kOfDates{YEAR,   MONTH, DAY,     DECADE,  CENTURY, MILLENNIUM, DOW,
                                ISODOW, WEEK,  ISOYEAR, QUARTER, DOY,     YEARWEEK};
  duckdb::DatePartSpecifier part = INVALID;
  duckdb::TryGetDatePartSpecifier(unit, part);
  if (part == MINUTE || part == HOUR) return {.grain = part == HOUR ? kHour : kMinute, .names_class = truncates};
  return {.grain = std::ranges::contains(kOfDates, part) ? kDay : 0, .names_class = truncates && part == DAY};
}

// `operand test bound`, for each bound.
struct Comparison {
  const Expression* operand = nullptr;
  std::vector<std::pair<ExpressionType, const Expression*>> bounds;
};

Comparison AsComparison(const Expression& expression) {
  if (expression.GetExpressionClass() == ExpressionClass::BOUND_BETWEEN) {
    const auto& range = expression.Cast<duckdb::BoundBetweenExpression>();
    return {
        range.input.get(),
        {{range.lower_inclusive ? ExpressionType::COMPARE_GREATERTHANOREQUALTO : ExpressionType::COMPARE_GREATERTHAN,
          range.lower.get()},
         {range.upper_inclusive ? ExpressionType::COMPARE_LESSTHANOREQUALTO : ExpressionType::COMPARE_LESSTHAN,
          range.upper.get()}}};
  }
  if (expression.GetExpressionClass() != ExpressionClass::BOUND_COMPARISON) return {};
  const auto& test = expression.Cast<duckdb::BoundComparisonExpression>();
  if (test.right->IsFoldable()) return {test.left.get(), {{test.GetExpressionType(), test.right.get()}}};
  return {test.right.get(), {{duckdb::FlipComparisonExpression(test.GetExpressionType()), test.left.get()}}};
}

embedded::IntegerSet::Range RangeOf(const TableScanData& data, catalog::ColumnId column) {
  const catalog::pb::ColumnStats stats = Unwatched(data.table)->Summarize(column);
  const auto number = [](bool is_known, std::string_view key) {
    return (is_known ? embedded::FromOrderKey(key, LogicalType::BIGINT) : std::nullopt)
        .transform(duckdb::BigIntValue::Get);
  };
  return {number(stats.has_min(), stats.min()).value_or(INT64_MIN),
          number(stats.has_max(), stats.max()).value_or(INT64_MAX)};
}

struct CutFinder {
  void Visit(duckdb::LogicalOperator& op) {
    for (const OperatorPtr& child : op.children) {
      Visit(*child);
      FollowByPosition(*child, op);
    }
    size_t position = 0;
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(op, [&](ExpressionPtr* expression) {
      if (op.type == duckdb::LogicalOperatorType::LOGICAL_PROJECTION &&
          std::ranges::contains(names, BindingOf(**expression))) {
        AddName({op.Cast<duckdb::LogicalProjection>().table_index, position}, ZoneOf(*BindingOf(**expression)));
      } else if (op.type == duckdb::LogicalOperatorType::LOGICAL_PROJECTION && IsLocalTime(**expression)) {
        AddName({op.Cast<duckdb::LogicalProjection>().table_index, position}, expression->get());
      } else {
        Note(**expression);
      }
      ++position;
    });
  }

  bool IsLocalTime(const Expression& expression) const {
    const Expression* instant = InstantUnder(connection, expression);
    return instant != nullptr && std::ranges::contains(names, BindingOf(*instant)) && !ZoneOf(*BindingOf(*instant));
  }

  void AddName(duckdb::ColumnBinding name, const Expression* to_local) {
    // The branches of a union could differ in their zones.
    is_known &= !std::ranges::contains(names, name) || (to_local == nullptr && ZoneOf(name) == nullptr);
    names.push_back(name);
    if (to_local != nullptr) local_names[name] = to_local;
  }

  const Expression* ZoneOf(duckdb::ColumnBinding name) const {
    const auto found = local_names.find(name);
    return found != local_names.end() ? found->second : nullptr;
  }

  // Some operators pass a child's columns on under new names, without an expression that reads them.
  void FollowByPosition(duckdb::LogicalOperator& child, duckdb::LogicalOperator& op) {
    const auto* set_operation = dynamic_cast<duckdb::LogicalSetOperation*>(&op);
    const bool is_stored = dynamic_cast<duckdb::LogicalCTE*>(&op) != nullptr && &child == op.children[0].get();
    if (set_operation == nullptr && !is_stored) return;
    for (const auto [position, column] : std::views::enumerate(child.GetColumnBindings())) {
      if (!std::ranges::contains(names, column)) continue;
      if (set_operation != nullptr)
        AddName({set_operation->table_index, static_cast<size_t>(position)}, ZoneOf(column));
      is_known &= !is_stored;
    }
  }

  void Note(const Expression& expression) {
    if (AsSignUse(connection, expression)) return;
    const std::optional<TimeUse> use = AsTimeUse(connection, expression);
    if (!use || !std::ranges::contains(names, use->column)) {
      is_known &= !std::ranges::contains(names, BindingOf(expression));
      return duckdb::ExpressionIterator::EnumerateChildren(expression, [&](const Expression& part) { Note(part); });
    }
    const Expression* to_local = ZoneOf(use->column);
    if (!use->to_local && to_local == nullptr) return NoteBounds(expression);
    // A local time that is taken for an instant again has passed through two zones.
    is_known &= !use->to_local || to_local == nullptr;
    std::vector<int64_t> bounds = std::exchange(cuts, {});
    NoteBounds(expression);
    std::swap(bounds, cuts);
    is_known = is_known && AddLocalCuts({connection, use->to_local ? *use->to_local : *to_local},
                                        use->local_grain * duckdb::Interval::MICROS_PER_SEC, bounds, range, cuts);
  }

  void NoteBounds(const Expression& expression) {
    if (const embedded::IntegerSet* keys = embedded::KeySetOf(expression)) {
      for (const auto& [low, high] : keys->ranges) {
        CutAt(low);
        CutAt(__int128{high} + 1);
      }
    }
    for (const auto& [test, bound] : AsComparison(expression).bounds) {
      const std::optional<duckdb::Value> value = ValueOf(connection, *bound);
      is_known &= value && IsTimestamp(value->type());
      if (!is_known) return;
      const __int128 time = value->GetValueUnsafe<int64_t>();
      if (test != ExpressionType::COMPARE_GREATERTHAN && test != ExpressionType::COMPARE_LESSTHANOREQUALTO) CutAt(time);
      if (test != ExpressionType::COMPARE_LESSTHAN && test != ExpressionType::COMPARE_GREATERTHANOREQUALTO)
        CutAt(time + 1);
    }
  }

  void CutAt(__int128 time) {
    if (time > INT64_MIN && time <= INT64_MAX) cuts.push_back(static_cast<int64_t>(time));
  }

  duckdb::ClientContext& connection;
  Bindings names;                     // Of the column, and of its local times.
  embedded::IntegerSet::Range range;  // It encloses the times of the rows that pass the scan's filters.
  duckdb::column_binding_map_t<const Expression*> local_names;  // Each has its change of zone.
  std::vector<int64_t> cuts;
  bool is_known = true;
};

}  // namespace

const char* UnitOfGrain(uint32_t grain) { return grain == kDay ? "day" : grain == kHour ? "hour" : "minute"; }

std::optional<TimeUse> AsTimeUse(duckdb::ClientContext& connection, const Expression& expression) {
  TimeUse use{.grain = kDay};
  auto [operand, bounds] = AsComparison(expression);
  bool reads_zone = false;
  if (expression.GetExpressionClass() == ExpressionClass::BOUND_CAST && expression.return_type == LogicalType::DATE) {
    operand = expression.Cast<duckdb::BoundCastExpression>().child.get();
    use.names_class = reads_zone = true;
  } else if (expression.GetExpressionClass() == ExpressionClass::BOUND_FUNCTION) {
    const auto& call = expression.Cast<duckdb::BoundFunctionExpression>();
    if (call.children.empty()) return std::nullopt;
    reads_zone = !AsOpenUse(call) && embedded::KeySetOf(call) == nullptr;
    operand = (reads_zone ? call.children.back() : call.children.front()).get();
    if (!IsTimestamp(operand->return_type)) return std::nullopt;
    const bool truncates = IsCallOf(call, std::array{"date_trunc", "datetrunc"});
    if (call.children.size() == 2 && (truncates || IsCallOf(call, std::array{"date_part", "datepart"}))) {
      use = UseOfUnit(ValueOf(connection, *call.children[0]).value_or("").ToString(), truncates);
    } else if (reads_zone) {
      use = UseOfUnit(call.children.size() == 1 ? call.function.name : "", false);
    }
  }
  if (operand == nullptr || use.grain == 0) return std::nullopt;
  if (!std::ranges::all_of(bounds | std::views::values, &Expression::IsFoldable)) return std::nullopt;
  if (reads_zone) operand = Unshifted(connection, *operand, use);
  use.local_grain = reads_zone ? use.grain : 0;
  if (const Expression* instant = InstantUnder(connection, *operand)) {
    use.to_local = std::exchange(operand, instant)->Copy();
  } else if (reads_zone && operand->return_type == LogicalType::TIMESTAMP_TZ && !IsInUtc(connection)) {
    use.to_local = duckdb::BoundCastExpression::AddCastToType(connection, operand->Copy(), LogicalType::TIMESTAMP);
  }
  const auto column = TimestampColumn(connection, *operand);
  if (!column) return std::nullopt;
  use.column = *column;
  if (use.to_local) {
    use.grain = std::min(use.grain, kHour);
    use.names_class = false;
  }
  return use;
}

std::optional<std::vector<int64_t>> FindCuts(duckdb::ClientContext& connection, duckdb::LogicalOperator& plan,
                                             duckdb::LogicalGet& scan, catalog::ColumnId column) {
  const auto& columns = AsTableScan(scan)->scan.columns();
  const duckdb::ColumnIndex index(std::ranges::find(columns, column, &catalog::pb::Column::id) - columns.begin());
  const duckdb::ColumnBinding name(scan.table_index, std::ranges::find(scan.GetColumnIds(), index.GetPrimaryIndex(),
                                                                       &duckdb::ColumnIndex::GetPrimaryIndex) -
                                                         scan.GetColumnIds().begin());
  CutFinder finder{connection, {name}, RangeOf(*AsTableScan(scan), column)};
  if (const auto filter = scan.table_filters.filters.find(index.GetPrimaryIndex());
      filter != scan.table_filters.filters.end()) {
    // An optional filter may let any row pass, but a filter above the scan then drops it.
    if (const auto passing = embedded::IntegersPassing(*filter->second, scan.GetColumnType(index));
        passing && !passing->ranges.empty()) {
      finder.range = {std::max(finder.range.low, passing->ranges.front().low),
                      std::min(finder.range.high, passing->ranges.back().high)};
    }
    finder.Note(*filter->second->ToExpression(duckdb::BoundColumnRefExpression(scan.GetColumnType(index), name)));
  }
  finder.Visit(plan);
  return finder.is_known ? std::optional(std::move(finder.cuts)) : std::nullopt;
}

}  // namespace varve::sql
