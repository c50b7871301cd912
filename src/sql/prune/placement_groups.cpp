#include "sql/prune/placement_groups.h"

#include <algorithm>
#include <array>
#include <bit>

#include "catalog/span_column.h"
#include "embedded/order_key.h"
#include "sql/logical/plan_tree.h"
#include "sql/prune/pruning.h"
#include "sql/watched_table.h"

namespace varve::sql {
namespace {

using catalog::Predicate;
using placement::KeyRange;

// A smaller table has only a few files once it is compacted.
constexpr uint64_t kFewestRowsForGroups = 1'000'000;
// A group's worker reads all of an unsorted file, and so would every other group's.
constexpr uint64_t kMostUnsortedRows = 1'000'000;
// One worker scans so many cells in a few tens of milliseconds.
constexpr uint64_t kMostRowsOfWholeSummary = 8'000'000;
// Further characters say nothing more about a group.
constexpr size_t kTellingCharacters = 8;
// Keys that really are spread so thinly get narrower groups at the ends, which share more row groups.
constexpr double kLeastSparseness = 8;

// Tells where a value lies between a column's least and greatest, as if the values were evenly spread.
class Scale {
 public:
  Scale(const catalog::pb::ColumnStats& all, bool is_text) : is_text_(is_text) {
    if (is_text) FindAlphabet(all.min(), all.max());
    low_ = NumberOf(all.min());
    width_ = NumberOf(all.max()) - low_;
    const uint64_t keys = is_text ? 0 : all.distinct_count();
    // The count is an estimate, and any change of this width moves most keys to another group.
    if (keys != 0 && width_ >= kLeastSparseness * static_cast<double>(keys))
      dense_width_ = static_cast<double>(std::bit_ceil(keys + keys / 8));
  }

  // One far key, such as a web shop's 99999, would put all others into one group. So where the range is far wider than
  // the keys are many, the stretch at either end that could hold them all is a scale of its own.
  KeyRange RangeOf(std::string_view lower, std::string_view upper) const {
    const KeyRange range{PlaceOf(lower), PlaceOf(upper)};
    if (dense_width_ == 0) return range;
    const double part = dense_width_ / width_;
    if (range.last <= part) return {range.first / part, range.last / part};
    if (range.first >= 1 - part) return {1 - (1 - range.first) / part, 1 - (1 - range.last) / part};
    return range;
  }

 private:
  double PlaceOf(std::string_view key) const {
    if (is_text_ && !key.starts_with(prefix_)) return key < prefix_ ? 0 : 1;
    return width_ > 0 ? std::clamp((NumberOf(key) - low_) / width_, 0.0, 1.0) : 0;
  }

  // Codes like "S0042" use only ten of a byte's values, and would otherwise all fall into one or two groups.
  void FindAlphabet(std::string_view min, std::string_view max) {
    prefix_ = min.substr(0, std::ranges::mismatch(min, max).in1 - min.begin());
    for (const std::string_view bound : {min, max}) {
      for (const unsigned char byte : bound.substr(prefix_.size(), kTellingCharacters)) {
        constexpr std::array<std::pair<int, int>, 3> kClasses = {{{'0', '9'}, {'A', 'Z'}, {'a', 'z'}}};
        std::pair<int, int> own(byte, byte);
        for (const auto& known : kClasses) own = known.first <= byte && byte <= known.second ? known : own;
        first_letter_ = std::min(first_letter_, own.first);
        last_letter_ = std::max(last_letter_, own.second);
      }
    }
  }

  double NumberOf(std::string_view key) const {
    if (!is_text_) {
      const auto value = embedded::FromOrderKey(key, duckdb::LogicalType::HUGEINT);
      return value ? duckdb::Hugeint::Cast<double>(duckdb::HugeIntValue::Get(*value)) : 0;
    }
    if (first_letter_ > last_letter_) return 0;
    double number = 0;
    for (double weight = 1; const unsigned char byte : key.substr(prefix_.size(), kTellingCharacters)) {
      weight /= last_letter_ - first_letter_ + 1;
      number += weight * (std::clamp<int>(byte, first_letter_, last_letter_) - first_letter_);
    }
    return number;
  }

  const bool is_text_;
  std::string prefix_;
  int first_letter_ = UINT8_MAX;
  int last_letter_ = 0;
  double low_ = 0;
  double width_ = 0;
  double dense_width_ = 0;  // It is 0 unless the keys are known to be that sparse.
};

// The order keys between which a condition keeps a column. A null one is no bound.
struct Hull {
  const std::string* lower = nullptr;
  const std::string* upper = nullptr;
};

Hull HullOf(const Predicate& condition, catalog::ColumnId column) {
  if (condition.kind == Predicate::Kind::kRange && condition.column == column)
    return {condition.lower ? &condition.lower->key : nullptr, condition.upper ? &condition.upper->key : nullptr};
  if (condition.children.empty()) return {};
  Hull hull = HullOf(condition.children.front(), column);
  for (const Predicate& child : condition.children | std::views::drop(1)) {
    const auto [lower, upper] = HullOf(child, column);
    if (condition.kind == Predicate::Kind::kAnd) {
      if (lower && (!hull.lower || *lower > *hull.lower)) hull.lower = lower;
      if (upper && (!hull.upper || *upper < *hull.upper)) hull.upper = upper;
    } else {
      if (hull.lower && (!lower || *lower < *hull.lower)) hull.lower = lower;
      if (hull.upper && (!upper || *upper > *hull.upper)) hull.upper = upper;
    }
  }
  return hull;
}

// Only the choice of a worker depends on the statistics that a row rule withholds.
std::shared_ptr<const catalog::Table> WithStatistics(const TableScanData& data) {
  return data.table->definition().options.has_row_rule() ? WithoutRule(data.table) : Unwatched(data.table);
}

// Gives the group of the table's leading key to which the scan's conditions keep it, or 0.
placement::Key GroupOfConditions(duckdb::LogicalGet& scan, const ShortCuts& short_cuts) {
  const TableScanData& data = *AsTableScan(scan);
  const catalog::TableDefinition& table = data.table->definition();
  const uint64_t rows = Unwatched(data.table)->row_count();
  if (!table.options.has_period() || table.options.cluster_by().empty() ||
      !short_cuts.Wants("placement_groups", rows >= kFewestRowsForGroups))
    return 0;
  const catalog::ColumnId key = table.options.cluster_by(0);
  const Hull hull = HullOf(data.conditions.value(), key);
  const auto column = std::ranges::find(data.scan.columns(), key, &catalog::pb::Column::id);
  if (!hull.lower || !hull.upper || column == data.scan.columns().end()) return 0;
  const duckdb::PhysicalType type = scan.returned_types.at(column - data.scan.columns().begin()).InternalType();
  const bool is_text = type == duckdb::PhysicalType::VARCHAR;
  if (!is_text && !duckdb::TypeIsIntegral(type)) return 0;
  const catalog::pb::ColumnStats all = WithStatistics(data)->Summarize(key);
  if (!all.has_min() || !all.has_max()) return 0;
  return placement::GroupOf(table.id, Scale(all, is_text).RangeOf(*hull.lower, *hull.upper),
                            placement::CountGroups(rows));
}

bool IsMostlySorted(const TableScanData& data) {
  if (RowsInFiles(data) <= kMostUnsortedRows) return true;
  const Predicate unsorted{
      .kind = Predicate::Kind::kAnd,
      .children = {catalog::MayBeUnsorted(data.table->definition().options), data.conditions.value()}};
  return WithStatistics(data)->Count(unsorted).rows <= kMostUnsortedRows;
}

}  // namespace

void FindPlacementGroups(duckdb::LogicalOperator& plan, const ShortCuts& short_cuts) {
  ForEachOperator(plan, [&](duckdb::LogicalOperator& op) {
    TableScanData* data = AsTableScan(op);
    if (!data || !data->table || !data->conditions) return;
    const placement::Key group = GroupOfConditions(op.Cast<duckdb::LogicalGet>(), short_cuts);
    if (group == 0 || !IsMostlySorted(*data)) return;
    data->placement_group = group;
    NoteTaken("placement_groups");
  });
}

// Cells are sorted by their table's key first, so a store's cells go to the worker that has its rows.
placement::Key GroupOfSummaryScan(duckdb::LogicalGet& scan, uint64_t summary) {
  const TableScanData& data = *AsTableScan(scan);
  const placement::Key group = GroupOfConditions(scan, {});
  if (RowsInFiles(data) <= kMostRowsOfWholeSummary) return group != 0 ? group : placement::GroupOf(summary, {}, 1);
  // So many rows may be those of a backfill that the summary does not stand for yet.
  return group != 0 && IsMostlySorted(data) ? group : 0;
}

placement::ScanPlace PlaceOf(const TableScanData& data) {
  if (!data.table) return {};
  const auto table = Unwatched(data.table);
  return {data.placement_group, table->row_count() / std::max<uint64_t>(table->file_count(), 1)};
}

uint64_t CountPlacementKeys(const TableScanData& data) {
  if (data.unlisted) return data.placement_group != 0 ? 1 : data.unlisted->files;
  const auto& files = data.scan.files();
  std::vector<placement::Key> keys = placement::KeysOfScan({files.data(), files.data() + files.size()}, PlaceOf(data));
  if (keys.empty()) return files.size();
  std::ranges::sort(keys);
  return std::ranges::unique(keys).begin() - keys.begin();
}

}  // namespace varve::sql
