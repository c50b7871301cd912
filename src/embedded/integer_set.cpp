#include "embedded/integer_set.h"

#include <duckdb/planner/filter/conjunction_filter.hpp>
#include <duckdb/planner/filter/constant_filter.hpp>
#include <duckdb/planner/filter/dynamic_filter.hpp>
#include <duckdb/planner/filter/in_filter.hpp>
#include <duckdb/planner/filter/optional_filter.hpp>

#include <mutex>

#include "embedded/integers.h"
#include "embedded/key_set_filter.h"

namespace varve::embedded {
namespace {

using duckdb::ExpressionType;
using duckdb::TableFilterType;

// Ranges in any order, which may overlap.
class Union {
 public:
  void Add(Int128 low, Int128 high) {
    low = std::max<Int128>(low, INT64_MIN);
    high = std::min<Int128>(high, INT64_MAX);
    if (low <= high) ranges_.push_back({static_cast<int64_t>(low), static_cast<int64_t>(high)});
  }

  IntegerSet Finish(bool has_null) {
    std::ranges::sort(ranges_, {}, &IntegerSet::Range::low);
    IntegerSet set{.has_null = has_null};
    for (const IntegerSet::Range range : ranges_) set.Add(range);
    return set;
  }

 private:
  std::vector<IntegerSet::Range> ranges_;
};

bool IsValueOf(const duckdb::Value& value, const duckdb::LogicalType& type) {
  return !value.IsNull() && value.type() == type;
}

std::optional<IntegerSet> Compared(const duckdb::ConstantFilter& filter, const duckdb::LogicalType& type) {
  if (!IsValueOf(filter.constant, type)) return std::nullopt;
  using enum ExpressionType;
  const auto is = [&](std::initializer_list<ExpressionType> kinds) {
    return std::ranges::contains(kinds, filter.comparison_type);
  };
  const bool differs = is({COMPARE_NOTEQUAL, COMPARE_DISTINCT_FROM});
  const bool below = differs || is({COMPARE_LESSTHAN, COMPARE_LESSTHANOREQUALTO});
  const bool above = differs || is({COMPARE_GREATERTHAN, COMPARE_GREATERTHANOREQUALTO});
  const bool equal =
      is({COMPARE_EQUAL, COMPARE_NOT_DISTINCT_FROM, COMPARE_LESSTHANOREQUALTO, COMPARE_GREATERTHANOREQUALTO});
  if (!below && !above && !equal) return std::nullopt;
  const Int128 constant = ClampedInteger(filter.constant);
  Union passing;
  if (below) passing.Add(INT64_MIN, constant - 1);
  if (equal) passing.Add(constant, constant);
  if (above) passing.Add(constant + 1, INT64_MAX);
  return passing.Finish(is({COMPARE_DISTINCT_FROM}));
}

std::optional<IntegerSet> Listed(const duckdb::InFilter& filter, const duckdb::LogicalType& type) {
  Union passing;
  for (const duckdb::Value& value : filter.values) {
    if (!IsValueOf(value, type)) return std::nullopt;
    const Int128 constant = ClampedInteger(value);
    passing.Add(constant, constant);
  }
  return passing.Finish(false);
}

std::optional<IntegerSet> PassingAny(const duckdb::ConjunctionOrFilter& filter, const duckdb::LogicalType& type) {
  Union passing;
  bool has_null = false;
  for (const auto& child : filter.child_filters) {
    const std::optional<IntegerSet> set = IntegersPassing(*child, type);
    if (!set) return std::nullopt;
    for (const auto [low, high] : set->ranges) passing.Add(low, high);
    has_null |= set->has_null;
  }
  return passing.Finish(has_null);
}

std::optional<IntegerSet> PassingAll(const duckdb::ConjunctionAndFilter& filter, const duckdb::LogicalType& type) {
  IntegerSet passing = AllIntegers();
  for (const auto& child : filter.child_filters) {
    const std::optional<IntegerSet> set = IntegersPassing(*child, type);
    if (!set) return std::nullopt;
    passing = Intersection(passing, *set);
  }
  return passing;
}

}  // namespace

std::optional<IntegerSet> IntegersPassing(const duckdb::TableFilter& filter, const duckdb::LogicalType& type) {
  // A TIMETZ is not ordered as its bits are.
  if (!IsHeldAsInteger(type) || type.id() == duckdb::LogicalTypeId::TIME_TZ) return std::nullopt;
  switch (filter.filter_type) {
    case TableFilterType::CONSTANT_COMPARISON:
      return Compared(filter.Cast<duckdb::ConstantFilter>(), type);
    case TableFilterType::IS_NULL:
      return IntegerSet{.has_null = true};
    case TableFilterType::IS_NOT_NULL:
      return IntegerSet{.ranges = AllIntegers().ranges};
    case TableFilterType::IN_FILTER:
      return Listed(filter.Cast<duckdb::InFilter>(), type);
    case TableFilterType::CONJUNCTION_OR:
      return PassingAny(filter.Cast<duckdb::ConjunctionOrFilter>(), type);
    case TableFilterType::CONJUNCTION_AND:
      return PassingAll(filter.Cast<duckdb::ConjunctionAndFilter>(), type);
    case TableFilterType::OPTIONAL_FILTER:
      return IntegersPassing(*filter.Cast<duckdb::OptionalFilter>().child_filter, type);
    case TableFilterType::DYNAMIC_FILTER: {
      const auto& data = filter.Cast<duckdb::DynamicFilter>().filter_data;
      if (!data) return AllIntegers();
      const std::lock_guard lock(data->lock);
      return data->initialized ? IntegersPassing(*data->filter, type) : AllIntegers();
    }
    default:
      if (const IntegerSet* keys = KeySetOf(filter)) return *keys;
      return std::nullopt;
  }
}

IntegerSet Intersection(const IntegerSet& a, const IntegerSet& b) {
  IntegerSet both{.has_null = a.has_null && b.has_null};
  for (auto x = a.ranges.begin(), y = b.ranges.begin(); x != a.ranges.end() && y != b.ranges.end();) {
    const IntegerSet::Range shared{std::max(x->low, y->low), std::min(x->high, y->high)};
    if (shared.low <= shared.high) both.ranges.push_back(shared);
    ++(x->high < y->high ? x : y);
  }
  return both;
}

}  // namespace varve::embedded
