#include "scan/filter_bounds.h"

#include <duckdb/planner/expression/bound_reference_expression.hpp>
#include <duckdb/planner/filter/conjunction_filter.hpp>
#include <duckdb/planner/filter/constant_filter.hpp>
#include <duckdb/planner/filter/dynamic_filter.hpp>
#include <duckdb/planner/filter/expression_filter.hpp>
#include <duckdb/planner/filter/in_filter.hpp>
#include <duckdb/planner/filter/optional_filter.hpp>

#include <algorithm>
#include <mutex>

#include "catalog/predicate.h"
#include "embedded/integers.h"
#include "embedded/key_set_filter.h"

namespace varve::scan {
namespace {

using catalog::Match;
using duckdb::ExpressionType;
using duckdb::TableFilterType;

Match Verdict(bool none, bool all) { return none ? Match::kNone : all ? Match::kAll : Match::kSome; }

template <typename T>
Match JudgeRange(ExpressionType comparison, const T& constant, const T& min, const T& max, bool no_null) {
  switch (comparison) {
    case ExpressionType::COMPARE_EQUAL:
      return Verdict(constant < min || max < constant, no_null && min == max);
    case ExpressionType::COMPARE_NOTEQUAL:
      return Verdict(min == constant && max == constant, no_null && (constant < min || max < constant));
    case ExpressionType::COMPARE_LESSTHAN:
      return Verdict(min >= constant, no_null && max < constant);
    case ExpressionType::COMPARE_LESSTHANOREQUALTO:
      return Verdict(min > constant, no_null && max <= constant);
    case ExpressionType::COMPARE_GREATERTHAN:
      return Verdict(max <= constant, no_null && min > constant);
    case ExpressionType::COMPARE_GREATERTHANOREQUALTO:
      return Verdict(max < constant, no_null && min >= constant);
    default:
      return Match::kSome;
  }
}

Match JudgeComparison(ExpressionType comparison, const duckdb::Value& constant, const ColumnBounds& bounds) {
  // The one comparison with a constant that NULL passes.
  if (comparison == ExpressionType::COMPARE_DISTINCT_FROM) return Match::kSome;
  if (!bounds.may_have_value) return Match::kNone;
  if (!bounds.range || constant.type() != bounds.range->first.type()) return Match::kSome;
  const auto& [min, max] = *bounds.range;
  // Dates and keys are judged for every unit, and comparing them as Values takes several times as long.
  if (constant.type().InternalType() == duckdb::PhysicalType::INT32 && !constant.IsNull()) {
    return JudgeRange(comparison, constant.GetValueUnsafe<int32_t>(), min.GetValueUnsafe<int32_t>(),
                      max.GetValueUnsafe<int32_t>(), !bounds.may_have_null);
  }
  return JudgeRange(comparison, constant, min, max, !bounds.may_have_null);
}

Match JudgeKeys(const embedded::IntegerSet& keys, const ColumnBounds& bounds) {
  if (!bounds.may_have_value || keys.ranges.empty()) return Match::kNone;
  if (!bounds.range) return Match::kSome;
  const auto min = static_cast<int64_t>(embedded::ClampedInteger(bounds.range->first));
  const auto max = static_cast<int64_t>(embedded::ClampedInteger(bounds.range->second));
  const auto* range = keys.From(min);
  if (range == nullptr) return Match::kNone;
  return Verdict(range->low > max, !bounds.may_have_null && range->low <= min && max <= range->high);
}

template <typename Items, typename Function>
Match JudgeAny(const Items& items, Function judge) {
  Match match = Match::kNone;
  for (const auto& item : items) match = std::max(match, judge(item));
  return match;
}

// Only bounds that are equal pass a value with all rows, and they pass no other. So the first that they allow decides.
Match JudgeList(std::span<const duckdb::Value> values, const ColumnBounds& bounds) {
  for (const duckdb::Value& value : values) {
    if (const Match match = JudgeComparison(ExpressionType::COMPARE_EQUAL, value, bounds); match != Match::kNone)
      return match;
  }
  return Match::kNone;
}

// DuckDB's own check keeps only 8 bytes of a string, and lets NULL pass some filters that it calls always true.
Match Judge(const duckdb::TableFilter& filter, const ColumnBounds& bounds) {
  switch (filter.filter_type) {
    case TableFilterType::CONSTANT_COMPARISON: {
      const auto& comparison = filter.Cast<duckdb::ConstantFilter>();
      return JudgeComparison(comparison.comparison_type, comparison.constant, bounds);
    }
    case TableFilterType::IS_NULL:
      return Verdict(!bounds.may_have_null, !bounds.may_have_value);
    case TableFilterType::IS_NOT_NULL:
      return Verdict(!bounds.may_have_value, !bounds.may_have_null);
    case TableFilterType::IN_FILTER:
      return JudgeList(filter.Cast<duckdb::InFilter>().values, bounds);
    case TableFilterType::CONJUNCTION_OR:
      return JudgeAny(filter.Cast<duckdb::ConjunctionOrFilter>().child_filters,
                      [&](const auto& child) { return Judge(*child, bounds); });
    case TableFilterType::CONJUNCTION_AND: {
      Match match = Match::kAll;
      for (const auto& child : filter.Cast<duckdb::ConjunctionAndFilter>().child_filters) {
        match = std::min(match, Judge(*child, bounds));
      }
      return match;
    }
    case TableFilterType::OPTIONAL_FILTER:
      return Judge(*filter.Cast<duckdb::OptionalFilter>().child_filter, bounds);
    case TableFilterType::DYNAMIC_FILTER: {
      const auto& data = filter.Cast<duckdb::DynamicFilter>().filter_data;
      if (!data) return Match::kAll;
      const std::lock_guard lock(data->lock);
      return data->initialized ? Judge(*data->filter, bounds) : Match::kAll;
    }
    default:
      const embedded::IntegerSet* keys = embedded::KeySetOf(filter);
      return keys != nullptr ? JudgeKeys(*keys, bounds) : Match::kSome;
  }
}

}  // namespace

bool Excludes(const duckdb::TableFilter& filter, const ColumnBounds& bounds) {
  return Judge(filter, bounds) == Match::kNone;
}

bool HasResidual(const duckdb::TableFilter& filter, const ColumnBounds& bounds) {
  if (filter.filter_type == TableFilterType::CONJUNCTION_AND) {
    return std::ranges::any_of(filter.Cast<duckdb::ConjunctionAndFilter>().child_filters,
                               [&](const auto& child) { return HasResidual(*child, bounds); });
  }
  return filter.filter_type != TableFilterType::OPTIONAL_FILTER && Judge(filter, bounds) != Match::kAll;
}

duckdb::unique_ptr<duckdb::TableFilter> RequiredPart(const duckdb::TableFilter& filter,
                                                     const duckdb::LogicalType& type) {
  if (!HasResidual(filter, {})) return nullptr;
  if (filter.filter_type == TableFilterType::CONJUNCTION_AND) {
    auto rest = duckdb::make_uniq<duckdb::ConjunctionAndFilter>();
    for (const auto& child : filter.Cast<duckdb::ConjunctionAndFilter>().child_filters) {
      if (auto part = RequiredPart(*child, type)) rest->child_filters.push_back(std::move(part));
    }
    return rest;
  }
  switch (filter.filter_type) {
    // The readers cannot evaluate the first two, and for the third they take quadratic time and reorder the rows.
    case TableFilterType::IN_FILTER:
    case TableFilterType::DYNAMIC_FILTER:
    case TableFilterType::CONJUNCTION_OR:
      return duckdb::make_uniq<duckdb::ExpressionFilter>(
          filter.ToExpression(duckdb::BoundReferenceExpression(type, 0)));
    default:
      return filter.Copy();
  }
}

}  // namespace varve::scan
