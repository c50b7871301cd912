#include "sql/summary/locate_keys.h"

#include <absl/strings/escaping.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "catalog/files/masked_file.h"
#include "catalog/find_column.h"
#include "embedded/column_type.h"
#include "embedded/order_key.h"
#include "sql/summary/integer_text.h"
#include "sql/summary/states.h"
#include "sql/summary/tail.h"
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
    if (HasMeasure(summary, greatest) && HasIntegers(embedded::ParseType(least.type())))
      extents.emplace_back(column, FieldOf(least), FieldOf(greatest));
  }
  return extents;
}

class Locator {
 public:
  Locator(Probes& probes, const catalog::Table& table, const catalog::DerivedSet& set, const DerivedPart& state)
      : probes_(probes),
        table_(table),
        set_(set),
        state_(state),
        extents_(ExtentsOf(SummaryOf(set), table.definition())),
        tail_(FilesOfTail(probes, table, state.stored.state())) {}

  // False if the probe gives nothing.
  bool FindCells(const std::vector<const Predicate*>& sought) {
    const Column& key = catalog::ColumnWithId(table_.definition().columns, sought[0]->column);
    Predicate any{.kind = Predicate::Kind::kOr};
    for (const Predicate* equality : sought) any.children.push_back(*equality);
    std::vector<DataFile> files;
    for (const DataFile* file : CellFilesOf(state_, any)) files.push_back(*file);
    for (const Extent& extent : extents_) bounds_.push_back(probes_.BoundsOf(table_, extent.column.id()));
    if (files.empty()) return true;
    const auto answer = probes_.Ask(ProbeOf(key, sought, files));
    if (!answer) return false;
    for (const auto row : *answer | std::views::chunk(1 + 2 * std::ssize(extents_))) {
      Cell& cell = cells_.emplace_back();
      for (const auto ends : row | std::views::drop(1) | std::views::chunk(2)) {
        const auto greatest = ends[1].GetValue<int64_t>();
        cell.emplace_back(ends[0].GetValue<int64_t>(), greatest == kNoInteger ? INT64_MAX : greatest);
      }
    }
    return true;
  }

  // False if it has none of the values. Otherwise it may get a region.
  bool Narrow(DataFile& file) {
    if (tail_->contains(file.id())) return true;
    ++served_;
    std::vector<Cell> possible = cells_;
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

  // Gives a 0 for each cell, and then its extremes.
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
    std::vector<Column> columns = {catalog::ColumnWithId(layout, key.id())};
    std::string numbers = "0::BIGINT";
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
    IntegerSet values;
    for (const Cell& cell : cells) Include(values, {cell[extent].first, cell[extent].second});
    if (IsEverywhere(values) || values.Contains(INT64_MAX)) return;
    pb::Region region;
    AddSet(region, extents_[extent].column, values);
    file.set_region(region.SerializeAsString());
  }

  Probes& probes_;
  const catalog::Table& table_;
  const catalog::DerivedSet& set_;
  const DerivedPart& state_;
  const std::vector<Extent> extents_;
  const std::shared_ptr<const Matches> tail_;
  std::vector<std::shared_ptr<const Probes::BoundsByDataFile>> bounds_;  // Of each extent.
  std::vector<Cell> cells_;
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
    derived.host().NoteWanted(set->id);
    const DerivedPart* state = sql::ServingState(*set, *table, nullptr);  // An index looks nothing up.
    if (state == nullptr) continue;
    Locator locator(probes, *table, *set, *state);
    if (!locator.FindCells(sought)) continue;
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
