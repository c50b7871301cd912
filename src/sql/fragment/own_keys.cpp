#include "sql/fragment/own_keys.h"

#include <duckdb/planner/operator/logical_aggregate.hpp>

#include <algorithm>
#include <ranges>

#include "catalog/files/file_bounds.h"
#include "embedded/order_key.h"
#include "sql/estimates/cardinality.h"
#include "sql/estimates/estimates.h"
#include "sql/estimates/key_sources.h"
#include "sql/logical/statement_short_cuts.h"
#include "sql/prune/pruning.h"

namespace varve::sql {
namespace {

// Each has an entry in the plan, which goes to every worker.
constexpr int kMostFiles = 4096;
// With fewer, the keys at the ends of each row group would have most of the rows.
constexpr double kFewestKeysInRowGroup = 64;

struct FileRange : KeyRange {
  catalog::FileId file = 0;
};

duckdb::LogicalOperator& LeftmostLeaf(duckdb::LogicalOperator& op) {
  return op.children.empty() ? op : LeftmostLeaf(*op.children[0]);
}

// Empty unless every file has bounds, or only NULLs.
std::vector<FileRange> RangesOfFiles(const TableScanData& data, catalog::ColumnId column,
                                     const duckdb::LogicalType& type) {
  using catalog::Bounds;
  const auto bounds = catalog::BoundsOfFiles(*data.table, data.conditions.value(), column);
  std::vector<FileRange> ranges;
  for (const catalog::pb::DataFile& file : data.scan.files()) {
    const auto known = bounds.find(file.id());
    if (known == bounds.end()) return {};
    if (known->second.Has(Bounds::kOnlyNulls)) continue;
    if (!known->second.Has(Bounds::kHasMin) || !known->second.Has(Bounds::kHasMax)) return {};
    const auto low = embedded::FromOrderKey(known->second.min.view(), type);
    const auto high = embedded::FromOrderKey(known->second.max.view(), type);
    if (!low || !high) return {};
    ranges.push_back({{low->GetValue<int64_t>(), high->GetValue<int64_t>()}, file.id()});
  }
  return ranges;
}

std::optional<pb::OwnKeys> Separate(std::vector<FileRange> ranges) {
  std::ranges::sort(ranges, {}, &FileRange::low);
  pb::OwnKeys keys;
  KeyRange earlier;
  double own_share = 0;
  const auto size = [](const KeyRange& range) {
    return static_cast<double>(range.high) - static_cast<double>(range.low) + 1;
  };
  for (size_t i = 0; i < ranges.size(); ++i) {
    KeyRange own = ranges[i];
    own.Avoid(earlier);
    if (i + 1 < ranges.size()) own.Avoid({ranges[i + 1].low, INT64_MAX});
    earlier = {INT64_MIN, i == 0 ? ranges[i].high : std::max(earlier.high, ranges[i].high)};
    if (own.empty()) continue;
    own_share += size(own) / size(ranges[i]) / static_cast<double>(ranges.size());
    pb::OwnKeys::Range& range = *keys.add_ranges();
    range.set_file(ranges[i].file);
    range.set_low(own.low);
    range.set_high(own.high);
  }
  std::ranges::sort(*keys.mutable_ranges(), {}, &pb::OwnKeys::Range::file);
  return own_share >= 0.5 ? std::optional(std::move(keys)) : std::nullopt;
}

}  // namespace

void KeyRange::Avoid(const KeyRange& other) {
  if (empty() || other.empty() || other.high < low || other.low > high) return;
  const KeyRange below = other.low > low ? KeyRange{low, other.low - 1} : KeyRange();
  const KeyRange above = other.high < high ? KeyRange{other.high + 1, high} : KeyRange();
  *this = below.empty() ? above : below;
}

std::optional<pb::OwnKeys> FindOwnKeys(duckdb::ClientContext& context, duckdb::LogicalAggregate& aggregate) {
  OperatorPtr& child = aggregate.children[0];
  for (const auto [position, group] : std::views::enumerate(aggregate.groups)) {
    if (!group->return_type.IsIntegral() || !WithIntegerType(group->return_type, [](auto) {})) continue;
    const std::vector<KeySource> sources = FindKeySources(child, *group);
    if (sources.size() != 1 || sources[0].scan != &LeftmostLeaf(*child)) continue;
    duckdb::LogicalGet& scan = *sources[0].scan;
    const TableScanData& data = *AsTableScan(scan);
    ListFiles(scan, kMostFiles);
    if (data.unlisted || data.scan.files_size() > kMostFiles) break;
    double row_groups = 0;
    for (const catalog::pb::DataFile& file : data.scan.files()) row_groups += file.row_groups();
    const bool pays = EstimateGroups(context, *child, {group.get()}) >= kFewestKeysInRowGroup * row_groups;
    if (!ShortCutsOf(context).Wants("own_keys", pays) || !IsClusteredBy(scan, sources[0].column)) continue;
    const catalog::ColumnId id = PrunableColumn(scan, sources[0].column).value();
    const auto column = std::ranges::find(data.scan.columns(), id, &catalog::pb::Column::id);
    if (column == data.scan.columns().end() || column->has_absent_value()) continue;
    std::optional<pb::OwnKeys> keys = Separate(RangesOfFiles(data, id, group->return_type));
    if (!keys) continue;
    keys->set_group(position);
    keys->set_column(id);
    return keys;
  }
  return std::nullopt;
}

}  // namespace varve::sql
