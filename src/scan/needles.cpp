#include "scan/needles.h"

#include <duckdb/planner/filter/conjunction_filter.hpp>
#include <duckdb/planner/filter/constant_filter.hpp>
#include <duckdb/planner/filter/in_filter.hpp>
#include <duckdb/planner/filter/optional_filter.hpp>

#include <ranges>

#include "cache/entry_name.h"
#include "catalog/files/masked_file.h"
#include "columns/bloom.h"

namespace varve::scan {
namespace {

constexpr uint64_t kMostNeedles = 4096;
// Making a filter costs about as much as so many searches in memory, and less than one that must read the column.
constexpr int kSearchesBeforeBloom = 3;
constexpr cache::Heat kHeatOfBloom{.uses = cache::Heat::kHotUses};
// In place of an order's ID, which is 0 or odd.
constexpr uint64_t kAnyOrder = 2;

std::vector<int64_t> IntegersOf(const columns::IntegerSet& passing) {
  constexpr uint64_t kMostIntegers = 32;  // More are mostly a range, which zones find.
  std::vector<int64_t> needles;
  for (const auto [low, high] : passing.ranges) {
    const uint64_t span = static_cast<uint64_t>(high) - static_cast<uint64_t>(low);
    if (passing.has_null || span >= kMostIntegers - needles.size()) return {};
    for (int64_t i = 0; std::cmp_less_equal(i, span); ++i) needles.push_back(low + i);
  }
  return needles;
}

bool HasHashedKeys(const duckdb::LogicalType& type) {
  return type == duckdb::LogicalType::VARCHAR || type == duckdb::LogicalType::UUID;
}

std::vector<int64_t> TextsAmong(std::span<const duckdb::Value> values) {
  std::vector<int64_t> needles;
  for (const duckdb::Value& value : values) {
    if (values.size() > kMostNeedles || value.IsNull() || !HasHashedKeys(value.type())) return {};
    if (value.type() == duckdb::LogicalType::UUID) {
      const auto uuid = value.GetValueUnsafe<duckdb::hugeint_t>();
      needles.push_back(columns::KeyOf({reinterpret_cast<const char*>(&uuid), sizeof uuid}));
    } else {
      needles.push_back(columns::KeyOf(duckdb::StringValue::Get(value)));
    }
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
  return cache::EntryName(cache::EntryKind::kBloom, catalog::DataId(unit.file),
                          {reinterpret_cast<const char*>(&part), sizeof part});
}

ResidentForms::Key ResidentKey(const ScanColumn& column, const columns::Unit& unit, const ColumnPlan& step) {
  return {unit.row_group, ~step.source->first_leaf, column.type_hash, kAnyOrder};
}

// Reading the whole filter would push a column out of the memory, so it has to earn its place there as those do.
bool MayHaveByDisk(const ScanColumn& column, const Footer& footer, const columns::Unit& unit, cache::DiskCache& cache,
                   const ColumnPlan& step) {
  constexpr size_t kMostNeedlesOnDisk = 4;
  if (column.needles.size() > kMostNeedlesOnDisk) return true;
  const memory::WorkingFor shared(memory::kNobody);
  const std::string name = NameOf(column, unit);
  // It asks for no portion, since the places follow from the filter's size.
  const auto bloom = cache.GetPart(name, {0, 0}, [&](cache::BlockReader& blocks) {
    for (const int64_t key : column.needles) {
      const auto [begin, end] = columns::BloomBytesOf(key, blocks.content().bytes.size());
      blocks.Read(begin, end);
    }
  });
  if (!bloom) return true;
  cache.Touch(name);
  if (bloom->is_whole) footer.resident->Remember(ResidentKey(column, unit, step), *bloom, Now());
  return columns::MayHaveAny(*bloom, column.needles);
}

}  // namespace

std::vector<int64_t> NeedlesOf(const ScanColumn& column) {
  if (HasHashedKeys(column.type)) return TextsOf(*column.filter);
  const bool has_integers = column.passing && column.type.id() != duckdb::LogicalTypeId::UUID;
  return has_integers ? IntegersOf(*column.passing) : std::vector<int64_t>();
}

std::optional<columns::CodeSet> CodesOfNeedles(const ScanColumn& column, const columns::Column& form) {
  constexpr size_t kMostComparisons = 4096;
  if (form.encoding != columns::Encoding::kDictionary || column.needles.empty() ||
      form.strings.count * column.needles.size() > kMostComparisons)
    return std::nullopt;
  columns::CodeSet codes;
  for (uint32_t code = 0; code < form.strings.count; ++code) {
    if (std::ranges::contains(column.needles, columns::KeyOf(form.strings[code]))) codes.Add({code, code});
  }
  return codes;
}

void RecallBloom(const ScanColumn& column, const Footer& footer, const columns::Unit& unit, cache::DiskCache& cache,
                 const ColumnPlan& step) {
  const memory::WorkingFor shared(memory::kNobody);
  const std::string name = NameOf(column, unit);
  const std::optional<cache::Chunk> bloom = cache.Get(name);
  if (!bloom) return;
  cache.KeepInMemory(name, *bloom, kHeatOfBloom);
  if (cache.TierOf(name) != cache::DiskCache::Tier::kMemory) return;
  if (const auto kept = cache.Get(name)) footer.resident->Remember(ResidentKey(column, unit, step), *kept, Now());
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

void FlagUnitsWithoutNeedles(const std::vector<ScanColumn>& columns, const Footer& footer,
                             std::span<const columns::Unit> units, cache::DiskCache& cache, std::span<uint8_t> flags) {
  for (const ScanColumn& column : columns) {
    // A measure is read from another column in a file of cells.
    if (column.needles.empty() || column.measure != 0 || column.id >= catalog::kLoadedVersionColumn) continue;
    ColumnPlan step;
    step.source = footer.schema->Find(column.id);
    if (step.source == nullptr) continue;
    for (auto [unit, flag] : std::views::zip(units, flags)) {
      if (flag != 0 || unit.copy || footer.row_groups.at(unit.row_group).chunks[step.source->first_leaf].has_few_values)
        continue;
      const bool may_have = MayHaveNeedles(column, footer, unit, cache, step) &&
                            (!step.lacks_bloom || MayHaveByDisk(column, footer, unit, cache, step));
      flag = may_have ? 0 : 1;
    }
  }
}

void CountSearch(const ScanColumn& column, const Footer& footer, const columns::Unit& unit, cache::DiskCache& cache,
                 const ColumnPlan& step, const columns::Column& values) {
  // Other plain values are sought as integers.
  const bool has_keys = HasHashedKeys(column.type) || values.encoding == columns::Encoding::kOffsets;
  if (!has_keys || !columns::SuitsBloom(values)) return;
  if (step.form && footer.resident->CountSearch(unit.row_group) % kSearchesBeforeBloom != 0) return;
  const memory::WorkingFor shared(memory::kNobody);
  const std::string name = NameOf(column, unit);
  if (!cache.Contains(name)) cache.Put(name, columns::MakeBloom(values), kHeatOfBloom);
  RecallBloom(column, footer, unit, cache, step);
}

}  // namespace varve::scan
