#include "sql/keys/scattered_keys.h"

#include <duckdb/planner/filter/conjunction_filter.hpp>
#include <duckdb/planner/filter/optional_filter.hpp>
#include <duckdb/planner/operator/logical_get.hpp>

#include <algorithm>
#include <ranges>

#include "embedded/key_set_filter.h"

namespace varve::sql {
namespace {

constexpr size_t kRangesAlwaysSent = 4096;
constexpr size_t kStretches = 64;
constexpr uint64_t kMostUnevenness = 2;

// Whether its ranges lie so evenly that no gap between them could hold many of a table's row groups.
bool IsScattered(const embedded::IntegerSet& keys) {
  if (keys.ranges.size() <= kRangesAlwaysSent) return false;
  const auto start_of = [&](size_t stretch) {
    return static_cast<uint64_t>(keys.ranges[(keys.ranges.size() - 1) * stretch / kStretches].low);
  };
  const uint64_t mean = (start_of(kStretches) - start_of(0)) / kStretches;
  return std::ranges::all_of(std::views::iota(0UZ, kStretches),
                             [&](size_t i) { return start_of(i + 1) - start_of(i) < mean * kMostUnevenness; });
}

void Widen(duckdb::TableFilter& filter, const duckdb::LogicalType& type) {
  if (filter.filter_type == duckdb::TableFilterType::CONJUNCTION_AND) {
    for (const auto& part : filter.Cast<duckdb::ConjunctionAndFilter>().child_filters) Widen(*part, type);
  }
  const embedded::IntegerSet* keys = OptionalKeySetOf(filter);
  if (keys == nullptr || !IsScattered(*keys)) return;
  auto span = std::make_shared<embedded::IntegerSet>();
  span->Add({keys->ranges.front().low, keys->ranges.back().high});
  filter.Cast<duckdb::OptionalFilter>().child_filter = embedded::KeySetFilter(std::move(span), type);
}

}  // namespace

const embedded::IntegerSet* OptionalKeySetOf(const duckdb::TableFilter& filter) {
  if (filter.filter_type != duckdb::TableFilterType::OPTIONAL_FILTER) return nullptr;
  return embedded::KeySetOf(*filter.Cast<duckdb::OptionalFilter>().child_filter);
}

void WidenScatteredKeySets(duckdb::LogicalOperator& plan) {
  ForEachOperator(plan, [](duckdb::LogicalOperator& op) {
    if (!AsTableScan(op)) return;
    auto& scan = op.Cast<duckdb::LogicalGet>();
    for (auto& [column, filter] : scan.table_filters.filters)
      Widen(*filter, scan.GetColumnType(duckdb::ColumnIndex(column)));
  });
}

}  // namespace varve::sql
