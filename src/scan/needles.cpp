#include "scan/needles.h"

#include <duckdb/planner/filter/conjunction_filter.hpp>
#include <duckdb/planner/filter/constant_filter.hpp>
#include <duckdb/planner/filter/in_filter.hpp>
#include <duckdb/planner/filter/optional_filter.hpp>

#include "cache/entry_name.h"
#include "columns/bloom.h"
#include "columns/layout.h"

namespace varve::scan {
namespace {

constexpr uint64_t kMostNeedles = 16;
// Making a filter costs about as much as so many searches.
constexpr int kSearchesBeforeBloom = 3;
// In place of an order's ID, which is 0 or odd.
constexpr uint64_t kAnyOrder = 2;

std::vector<int64_t> IntegersOf(const columns::IntegerSet& passing) {
  std::vector<int64_t> needles;
  for (const auto [low, high] : passing.ranges) {
    const uint64_t span = static_cast<uint64_t>(high) - static_cast<uint64_t>(low);
    if (passing.has_null || span >= kMostNeedles - needles.size()) return {};
    for (int64_t i = 0; std::cmp_less_equal(i, span); ++i) needles.push_back(low + i);
  }
  return needles;
}

std::vector<int64_t> TextsAmong(std::span<const duckdb::Value> values) {
  std::vector<int64_t> needles;
  for (const duckdb::Value& value : values) {
    if (values.size() > kMostNeedles || value.IsNull() || value.type() != duckdb::LogicalType::VARCHAR) return {};
    needles.push_back(columns::KeyOf(duckdb::StringValue::Get(value)));
  }
  return needles;
}

std::vector<int64_t> TextsOf(const duckdb::TableFilter& filter) {
  switch (filter.filter_type) {
    case duckdb::TableFilterType::CONSTANT_COMPARISON: {
      const auto& comparison = filter.Cast<duckdb::ConstantFilter>();
      if (comparison.comparison_type != duckdb::ExpressionType::COMPARE_EQUAL) return {};
      return TextsAmong({&comparison.constant, 1});
    }
    case duckdb::TableFilterType::IN_FILTER:
      return TextsAmong(filter.Cast<duckdb::InFilter>().values);
    case duckdb::TableFilterType::OPTIONAL_FILTER:
      return TextsOf(*filter.Cast<duckdb::OptionalFilter>().child_filter);
    case duckdb::TableFilterType::CONJUNCTION_AND:
      for (const auto& child : filter.Cast<duckdb::ConjunctionAndFilter>().child_filters) {
        if (std::vector<int64_t> needles = TextsOf(*child); !needles.empty()) return needles;
      }
      return {};
    default:
      return {};
  }
}

std::string NameOf(const ScanColumn& column, const columns::Unit& unit) {
  const std::array<uint64_t, 2> part = {(uint64_t{unit.row_group} << 32) | column.id, column.type_hash};
  return cache::EntryName(cache::EntryKind::kBloom, unit.file.id(),
                          {reinterpret_cast<const char*>(&part), sizeof part});
}

ResidentForms::Key ResidentKey(const ScanColumn& column, const columns::Unit& unit, const ColumnPlan& step) {
  return {unit.row_group, ~step.source->first_leaf, column.type_hash, kAnyOrder};
}

}  // namespace

std::vector<int64_t> NeedlesOf(const ScanColumn& column) {
  if (column.passing) return IntegersOf(*column.passing);
  return column.type == duckdb::LogicalType::VARCHAR ? TextsOf(*column.filter) : std::vector<int64_t>();
}

bool MayHaveNeedles(const ScanColumn& column, const Footer& footer, const columns::Unit& unit, cache::DiskCache& cache,
                    ColumnPlan& step) {
  const Instant now = Now();
  const std::optional<ResidentForms::Found> bloom = footer.resident->Find(ResidentKey(column, unit, step), now);
  step.lacks_bloom = !bloom;
  if (bloom && bloom->use_is_due) {
    cache.Touch(NameOf(column, unit));
    footer.resident->Remember(ResidentKey(column, unit, step), *bloom, now);
  }
  return !bloom || columns::MayHaveAny(*bloom, column.needles);
}

void CountSearch(const ScanColumn& column, const Footer& footer, const columns::Unit& unit, cache::DiskCache& cache,
                 const ColumnPlan& step) {
  if (!step.form) return;
  const columns::Column values = *columns::View(*step.form);
  if (!columns::SuitsBloom(values) || footer.resident->CountSearch(unit.row_group) % kSearchesBeforeBloom != 0) return;
  const memory::WorkingFor shared(memory::kNobody);
  const std::string name = NameOf(column, unit);
  if (!cache.Contains(name)) cache.KeepInMemory(name, columns::MakeBloom(values), {.uses = cache::Heat::kHotUses});
  if (const auto kept = cache.Get(name)) footer.resident->Remember(ResidentKey(column, unit, step), *kept, Now());
}

}  // namespace varve::scan
