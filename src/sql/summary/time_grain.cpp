#include "sql/summary/time_grain.h"

#include <duckdb/common/enums/date_part_specifier.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/operator/logical_cte.hpp>
#include <duckdb/planner/operator/logical_projection.hpp>
#include <duckdb/planner/operator/logical_set_operation.hpp>

#include <algorithm>
#include <array>
#include <ranges>

#include "embedded/key_set_filter.h"
#include "sql/logical/expression_parts.h"
#include "sql/logical/open_conditions.h"
#include "sql/logical/statement_state.h"
#include "sql/summary/expression_text.h"
#include "sql/summary/sign_grain.h"
#include "sql/summary/star.h"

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
        names.emplace_back(op.Cast<duckdb::LogicalProjection>().table_index, position);
      } else {
        Note(**expression);
      }
      ++position;
    });
  }

  // Some operators pass a child's columns on under new names, without an expression that reads them.
  void FollowByPosition(duckdb::LogicalOperator& child, duckdb::LogicalOperator& op) {
    const auto* set_operation = dynamic_cast<duckdb::LogicalSetOperation*>(&op);
    const bool is_stored = dynamic_cast<duckdb::LogicalCTE*>(&op) != nullptr && &child == op.children[0].get();
    if (set_operation == nullptr && !is_stored) return;
    for (const auto [position, column] : std::views::enumerate(child.GetColumnBindings())) {
      if (!std::ranges::contains(names, column)) continue;
      if (set_operation != nullptr) names.emplace_back(set_operation->table_index, position);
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
  Bindings names;  // Of the column.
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
  if (reads_zone) operand = Unshifted(connection, *operand, use);
  const auto column = operand != nullptr && use.grain != 0 ? TimestampColumn(connection, *operand) : std::nullopt;
  if (!column || !std::ranges::all_of(bounds | std::views::values, &Expression::IsFoldable)) return std::nullopt;
  if (reads_zone && operand->return_type == LogicalType::TIMESTAMP_TZ && !IsInUtc(connection)) return std::nullopt;
  use.column = *column;
  return use;
}

std::optional<std::vector<int64_t>> FindCuts(duckdb::ClientContext& connection, duckdb::LogicalOperator& plan,
                                             duckdb::LogicalGet& scan, catalog::ColumnId column) {
  const auto& columns = AsTableScan(scan)->scan.columns();
  const duckdb::ColumnIndex index(std::ranges::find(columns, column, &catalog::pb::Column::id) - columns.begin());
  const duckdb::ColumnBinding name(scan.table_index, std::ranges::find(scan.GetColumnIds(), index.GetPrimaryIndex(),
                                                                       &duckdb::ColumnIndex::GetPrimaryIndex) -
                                                         scan.GetColumnIds().begin());
  CutFinder finder{connection, {name}};
  if (const auto filter = scan.table_filters.filters.find(index.GetPrimaryIndex());
      filter != scan.table_filters.filters.end()) {
    finder.Note(*filter->second->ToExpression(duckdb::BoundColumnRefExpression(scan.GetColumnType(index), name)));
  }
  finder.Visit(plan);
  return finder.is_known ? std::optional(std::move(finder.cuts)) : std::nullopt;
}

}  // namespace varve::sql
