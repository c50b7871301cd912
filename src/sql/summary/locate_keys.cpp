#include "sql/summary/locate_keys.h"

#include <absl/strings/escaping.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "catalog/files/masked_file.h"
#include "catalog/find_column.h"
#include "embedded/column_type.h"
#include "embedded/order_key.h"
#include "sql/hidden_columns.h"
#include "sql/region.pb.h"
#include "sql/summary/expression_text.h"
#include "sql/watched_table.h"

namespace varve::sql {
namespace {

using catalog::Bounds;
using catalog::DerivedPart;
using catalog::Predicate;
using catalog::pb::Column;
using catalog::pb::DataFile;

constexpr size_t kMostSoughtValues = 16;
// Fewer are searched sooner than a probe is planned.
constexpr int kFewestFiles = 4;
constexpr uint64_t kMostValuesOfRegion = 64;

// The condition's equalities, of which each row that passes meets one. Empty if there are none, or too many.
std::vector<const Predicate*> EqualitiesOn(catalog::ColumnId column, const Predicate& condition) {
  if (condition.kind == Predicate::Kind::kRange && condition.column == column && condition.lower && condition.upper &&
      condition.lower->key == condition.upper->key) {
    return {&condition};
  }
  std::vector<const Predicate*> all;
  for (const Predicate& child : condition.children) {
    std::vector<const Predicate*> own = EqualitiesOn(column, child);
    if (condition.kind == Predicate::Kind::kAnd && !own.empty()) return own;
    if (condition.kind == Predicate::Kind::kOr && (own.empty() || all.size() + own.size() > kMostSoughtValues))
      return {};
    all.append_range(own);
  }
  return all;
}

// A column of which the summary has both extremes.
struct Extent {
  Column column;
  catalog::ColumnId least = 0;
  catalog::ColumnId greatest = 0;
};

std::vector<Extent> ExtentsOf(const pb::Summary& summary, const catalog::TableDefinition& table) {
  std::vector<Extent> extents;
  for (const Measure& least : summary.measures()) {
    if (least.kind() != Measure::MIN) continue;
    Measure greatest = least;
    greatest.set_kind(Measure::MAX);
    const Column& column = catalog::ColumnWithId(table.columns, least.column_ids(0));
    if (HasMeasure(summary, greatest) && IsIntegerOrDate(embedded::ParseType(least.type())))
      extents.emplace_back(column, FieldOf(least), FieldOf(greatest));
  }
  return extents;
}

class Locator {
 public:
  Locator(Probes& probes, const catalog::Table& table, const catalog::DerivedSet& set)
      : probes_(probes), table_(table), set_(set), extents_(ExtentsOf(SummaryOf(set), table.definition())) {}

  // False if the probe gives nothing.
  bool FindCells(const std::vector<const Predicate*>& sought, const pb::TableScan& scan) {
    const Column& key = catalog::ColumnWithId(table_.definition().columns, sought[0]->column);
    std::map<catalog::FileId, const DerivedPart*> parts;
    std::vector<DataFile> files;
    for (const DataFile& listed : scan.files()) {
      const DerivedPart* part = set_.PartOf(listed);
      if (part == nullptr || part->stored.files().empty() || !cells_.try_emplace(part).second) continue;
      for (const catalog::pb::NewFile& cells : part->stored.files()) {
        const auto stats = std::ranges::find(cells.stats(), key.id(), &catalog::pb::ColumnStats::column_id);
        const Bounds bounds = stats == cells.stats().end() ? Bounds() : Bounds::From(*stats, cells.file().row_count());
        const auto lacks = [&](const Predicate* value) { return bounds.Judge(*value) == catalog::Match::kNone; };
        if (!std::ranges::all_of(sought, lacks)) parts[files.emplace_back(cells.file()).id()] = part;
      }
    }
    if (cells_.empty()) return false;
    for (const Extent& extent : extents_) bounds_.push_back(probes_.BoundsOf(table_, extent.column.id()));
    if (files.empty()) return true;
    Probe probe = ProbeOf(key, sought, files);
    const auto answer =
        probes_.Ask(fmt::format("cells {} {}", parts | std::views::keys, probe.text), [&] { return probe; });
    if (!answer) return false;
    for (const auto row : *answer | std::views::chunk(1 + 2 * std::ssize(extents_))) {
      Cell& cell = cells_.at(parts.at(row[0].GetValue<int64_t>())).emplace_back();
      for (const auto ends : row | std::views::drop(1) | std::views::chunk(2)) {
        cell.emplace_back(ends[0].IsNull() ? INT64_MIN : ends[0].GetValue<int64_t>(),
                          ends[1].IsNull() ? INT64_MAX : ends[1].GetValue<int64_t>());
      }
    }
    return true;
  }

  // False if it has none of the values. Otherwise it may get a region.
  bool Narrow(DataFile& file) {
    const auto cells = cells_.find(set_.PartOf(file));
    const DataFile* seen = cells == cells_.end() ? nullptr : FindSource(*cells->first, catalog::DataId(file));
    if (seen == nullptr || !probes_.HasOnlyLostRows(*seen, file)) return true;
    ++served_;
    std::vector<Cell> possible = cells->second;
    std::vector<size_t> usable;
    for (size_t i = 0; i < extents_.size() && !possible.empty(); ++i) {
      const Bounds& bounds = bounds_[i]->at(catalog::DataId(file));
      if (!bounds.Has(Bounds::kNoNulls)) continue;  // Extremes say nothing of those rows.
      usable.push_back(i);
      std::erase_if(possible,
                    [&](const Cell& cell) { return bounds.Judge(RangeOf(cell[i])) == catalog::Match::kNone; });
    }
    if (possible.empty()) return false;
    // The table's first sort key skips the most.
    const auto& order = table_.definition().options.cluster_by();
    std::ranges::stable_sort(usable, {}, [&](size_t i) { return std::ranges::find(order, extents_[i].column.id()); });
    if (!usable.empty()) SetRegion(usable[0], possible, file);
    return true;
  }

  size_t served() const { return served_; }

 private:
  using Cell = std::vector<std::pair<int64_t, int64_t>>;  // Its extremes of each extent.

  static Predicate RangeOf(std::pair<int64_t, int64_t> ends) {
    const auto bound = [](int64_t end) { return Predicate::Bound{embedded::OrderKey(duckdb::Value::BIGINT(end))}; };
    return {.kind = Predicate::Kind::kRange, .lower = bound(ends.first), .upper = bound(ends.second)};
  }

  // Gives each cell's file, and then its extremes.
  Probe ProbeOf(const Column& key, const std::vector<const Predicate*>& sought,
                const std::vector<DataFile>& files) const {
    const duckdb::LogicalType type = embedded::ParseType(key.type());
    const auto literal = [&](const Predicate* equality) {
      const std::string& bytes = equality->lower.value().key;
      if (type.InternalType() != duckdb::PhysicalType::VARCHAR)
        return embedded::FromOrderKey(bytes, type).value_or(duckdb::Value(type)).ToSQLString();
      return fmt::format("{}(from_hex('{}'))", type.id() == duckdb::LogicalTypeId::VARCHAR ? "decode" : "",
                         absl::BytesToHexString(bytes));
    };
    const std::vector<Column> layout = LayoutOfCells(SummaryOf(set_), table_.definition()).columns;
    std::vector<Column> columns = {catalog::ColumnWithId(layout, key.id()), HiddenColumn(kFileColumn)};
    std::string numbers = "c1";
    for (const Extent& extent : extents_) {
      for (const catalog::ColumnId field : {extent.least, extent.greatest}) {
        const Column& column = columns.emplace_back(catalog::ColumnWithId(layout, field));
        numbers += ", " + IntegerText(fmt::format("c{}", columns.size() - 1), embedded::ParseType(column.type()));
      }
    }
    return {fmt::format("SELECT unnest([{}]) FROM varve_changed_files(0) WHERE c0 IN ({})", numbers,
                        fmt::join(sought | std::views::transform(literal), ", ")),
            {ProbeInput(files, columns)}};
  }

  void SetRegion(size_t extent, const std::vector<Cell>& cells, DataFile& file) const {
    std::set<int64_t> values;
    for (const Cell& cell : cells) {
      const auto [least, greatest] = cell[extent];
      if (static_cast<uint64_t>(greatest) - static_cast<uint64_t>(least) >= kMostValuesOfRegion) return;
      values.insert_range(std::views::iota(least, greatest));
      values.insert(greatest);
    }
    pb::Region region;
    *region.mutable_column() = extents_[extent].column;
    region.mutable_values()->Assign(values.begin(), values.end());
    file.set_region(region.SerializeAsString());
  }

  Probes& probes_;
  const catalog::Table& table_;
  const catalog::DerivedSet& set_;
  const std::vector<Extent> extents_;
  std::vector<std::shared_ptr<const Probes::BoundsByDataFile>> bounds_;  // Of each extent.
  absl::flat_hash_map<const DerivedPart*, std::vector<Cell>> cells_;
  size_t served_ = 0;
};

}  // namespace

bool LocateKeys(DerivedUse& derived, Probes& probes, TableScanData& data) {
  if (data.scan.files_size() < kFewestFiles) return false;
  const auto table = Unwatched(data.table);
  for (const auto* set : derived.SetsFor(table->definition(), catalog::pb::DerivedDefinition::SUMMARY)) {
    if (!IsLocator(SummaryOf(*set))) continue;
    const auto sought = EqualitiesOn(SummaryOf(*set).keys(0).column_id(), data.conditions.value());
    if (sought.empty()) continue;
    Locator locator(probes, *table, *set);
    if (!locator.FindCells(sought, data.scan)) continue;
    google::protobuf::RepeatedPtrField<DataFile> files;
    for (DataFile& file : *data.scan.mutable_files()) {
      if (locator.Narrow(file)) files.Add(std::move(file));
    }
    *data.scan.mutable_files() = std::move(files);
    derived.NoteServed(table->definition(), *set, locator.served());
    return true;
  }
  return false;
}

}  // namespace varve::sql
