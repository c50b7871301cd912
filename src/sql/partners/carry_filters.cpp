#include "sql/partners/carry_filters.h"

#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/planner/expression/bound_reference_expression.hpp>
#include <duckdb/planner/filter/constant_filter.hpp>
#include <duckdb/planner/filter/in_filter.hpp>
#include <duckdb/planner/filter/optional_filter.hpp>

#include <algorithm>
#include <numeric>
#include <ranges>

#include "base/metrics.h"
#include "embedded/key_set_filter.h"
#include "embedded/order_key.h"
#include "sql/kernels/pipeline.h"
#include "sql/keys/large_joins.h"
#include "sql/logical/scan_filters.h"
#include "sql/logical/statement_short_cuts.h"
#include "sql/logical/statement_state.h"
#include "sql/partners/agreements.h"
#include "sql/prune/pruning.h"
#include "sql/savings.h"
#include "sql/split/small_sides.h"
#include "sql/watched_table.h"

namespace varve::sql {
namespace {

using catalog::pb::Column;
using duckdb::LogicalGet;
using duckdb::TableFilter;
using duckdb::TableFilterType;
using FilterPtr = duckdb::unique_ptr<TableFilter>;

// A longer set costs more to send and to test than it is likely to spare.
constexpr size_t kMostCarriedValues = 4096;

const Column& ColumnOf(LogicalGet& scan, duckdb::idx_t position) {
  return AsTableScan(scan)->scan.columns(static_cast<int>(position));
}

// The filter itself, unless it is an AND.
std::vector<FilterPtr*> PartsOf(FilterPtr& filter) {
  if (filter->filter_type != TableFilterType::CONJUNCTION_AND) return {&filter};
  return {std::from_range, filter->Cast<duckdb::ConjunctionAndFilter>().child_filters |
                               std::views::transform([](FilterPtr& part) { return &part; })};
}

TableFilter& WithoutOption(TableFilter& filter) {
  const bool is_optional = filter.filter_type == TableFilterType::OPTIONAL_FILTER;
  return is_optional ? *filter.Cast<duckdb::OptionalFilter>().child_filter : filter;
}

// Returns how many values pass a filter that lists them, or 0 for any other.
double CountListed(const TableFilter& filter) {
  if (filter.filter_type == TableFilterType::IN_FILTER) {
    const size_t count = filter.Cast<duckdb::InFilter>().values.size();
    return count <= kMostCarriedValues ? static_cast<double>(count) : 0;
  }
  double count = 0;
  if (const embedded::IntegerSet* keys = embedded::KeySetOf(filter);
      keys && keys->ranges.size() <= kMostCarriedValues) {
    for (const auto [low, high] : keys->ranges) count += static_cast<double>(high) - static_cast<double>(low) + 1;
  }
  const bool is_equality =
      filter.filter_type == TableFilterType::CONSTANT_COMPARISON &&
      filter.Cast<duckdb::ConstantFilter>().comparison_type == duckdb::ExpressionType::COMPARE_EQUAL;
  return is_equality ? 1 : count;
}

bool IsRangeEnd(const TableFilter& filter) {
  using enum duckdb::ExpressionType;
  constexpr std::array kOrderings{COMPARE_LESSTHAN, COMPARE_LESSTHANOREQUALTO, COMPARE_GREATERTHAN,
                                  COMPARE_GREATERTHANOREQUALTO};
  return filter.filter_type == TableFilterType::CONSTANT_COMPARISON &&
         std::ranges::contains(kOrderings, filter.Cast<duckdb::ConstantFilter>().comparison_type);
}

// The parts of a column's filter that are worth carrying. None of them changes while the query runs, or can fail.
std::vector<FilterPtr*> CarriedParts(LogicalGet& scan, duckdb::idx_t position) {
  std::vector<FilterPtr*> parts = PartsOf(scan.table_filters.filters.at(position));
  std::erase_if(parts, [](FilterPtr* part) {
    return CountListed(WithoutOption(**part)) == 0 && !IsRangeEnd(WithoutOption(**part));
  });
  return parts;
}

// Whether a part of the column's filter that would be carried drops all these values, and NULL.
bool DropsAll(duckdb::ClientContext& connection, LogicalGet& scan, duckdb::idx_t position,
              std::span<const duckdb::Value> values) {
  if (values.empty()) return true;
  duckdb::DataChunk chunk;
  chunk.Initialize(connection, {scan.returned_types[position]}, values.size() + 1);
  for (const auto [row, value] : std::views::enumerate(values)) chunk.SetValue(0, row, value);
  chunk.SetValue(0, values.size(), duckdb::Value(scan.returned_types[position]));
  chunk.SetCardinality(values.size() + 1);
  duckdb::SelectionVector passing(chunk.size());
  return std::ranges::any_of(CarriedParts(scan, position), [&](FilterPtr* part) {
    const ExpressionPtr test =
        (*part)->ToExpression(duckdb::BoundReferenceExpression(scan.returned_types[position], 0));
    return duckdb::ExpressionExecutor(connection, *test).SelectExpression(chunk, passing) == 0;
  });
}

// Returns the target's column that may agree with this one of the source, or null. A time without a namesake is tried
// against the time by which the target's files are laid out.
const Column* CounterpartOf(const LargeJoin& join, duckdb::idx_t position) {
  const Column& column = ColumnOf(*join.source, position);
  const duckdb::LogicalType& type = join.source->returned_types[position];
  if (!kernels::EqualsByBytes(type) || !embedded::HasOrderKeys(type)) return nullptr;
  if (const Column* namesake = NamesakeIn(*join.target, column); namesake || !AgreesByDistance(type)) return namesake;
  const catalog::TableDefinition& table = AsTableScan(*join.target)->table->definition();
  const auto period = std::ranges::find(table.columns, table.options.period().column_id(), &Column::id);
  return period != table.columns.end() && period->type() == column.type() ? &*period : nullptr;
}

// Asking the watched table makes a kept result rest on all these files, and not only on those that the carried filters
// leave. A later file among them might break the agreement.
JoinedFiles FilesOf(LogicalGet& scan, const auto& key_positions) {
  catalog::Predicate conditions{.kind = catalog::Predicate::Kind::kAnd};
  for (const auto& [position, filter] : scan.table_filters.filters) {
    const duckdb::BoundReferenceExpression column(scan.GetColumnType(duckdb::ColumnIndex(position)), position);
    conditions.children.push_back(TranslateCondition(scan, *filter->ToExpression(column)));
  }
  JoinedFiles side{.table = AsTableScan(scan)->table, .files = AsTableScan(scan)->table->Prune(conditions)};
  for (const duckdb::idx_t position : key_positions) side.keys.push_back(ColumnOf(scan, position));
  return side;
}

// Has the scan read the column without giving it to its parent, and returns its position.
duckdb::idx_t ReadForFilter(LogicalGet& scan, const Column& column, const duckdb::LogicalType& type) {
  auto& columns = *AsTableScan(scan)->scan.mutable_columns();
  const duckdb::idx_t position = std::ranges::find(columns, column.id(), &Column::id) - columns.begin();
  if (std::cmp_equal(position, columns.size())) {
    *columns.Add() = column;
    scan.names.push_back(column.name());
    scan.returned_types.push_back(type);
  }
  if (std::ranges::contains(scan.GetColumnIds(), position, &duckdb::ColumnIndex::GetPrimaryIndex)) return position;
  if (scan.projection_ids.empty()) {
    scan.projection_ids.resize(scan.GetColumnIds().size());
    std::ranges::iota(scan.projection_ids, 0);
  }
  scan.AddColumnId(position);
  return position;
}

// Lowers the estimates of the scan, and of the filters and projections right above it. Returns whether `op` is one.
bool ScaleEstimates(duckdb::LogicalOperator& op, const LogicalGet& scan, double share) {
  bool is_above = false;
  for (const OperatorPtr& child : op.children) is_above |= ScaleEstimates(*child, scan, share);
  const bool passes_rows = op.type == duckdb::LogicalOperatorType::LOGICAL_FILTER ||
                           op.type == duckdb::LogicalOperatorType::LOGICAL_PROJECTION;
  if (&op != &scan && !(is_above && passes_rows)) return false;
  op.estimated_cardinality = 1 + static_cast<duckdb::idx_t>(static_cast<double>(op.estimated_cardinality) * share);
  return true;
}

class Carrier {
 public:
  explicit Carrier(const LargeJoin& join) : join_(join) {}

  // An optional filter stands for a join or a filter further up, which the optimiser may have put after this join. It
  // should drop its rows before they are moved, and a row that it let through could find its partners gone.
  void Require(duckdb::idx_t position, const Column& counterpart) const {
    for (FilterPtr* part : CarriedParts(*join_.source, position)) {
      if ((*part)->filter_type != TableFilterType::OPTIONAL_FILTER) continue;
      *part = WithoutOption(**part).Copy();
      ScaleEstimates(*join_.join, *join_.source, ShareOf(**part, counterpart));
    }
  }

  // Whether the target's own filter of `counterpart` has all that could be carried.
  bool IsCarriedAlready(duckdb::idx_t position, const Column& counterpart) const {
    const auto& columns = AsTableScan(*join_.target)->scan.columns();
    const duckdb::idx_t place = std::ranges::find(columns, counterpart.id(), &Column::id) - columns.begin();
    if (!join_.target->table_filters.filters.contains(place)) return false;
    const std::vector<FilterPtr*> own = PartsOf(join_.target->table_filters.filters.at(place));
    return std::ranges::all_of(CarriedParts(*join_.source, position), [&](FilterPtr* part) {
      return std::ranges::any_of(own, [&](FilterPtr* same) { return WithoutOption(**same).Equals(**part); });
    });
  }

  // The source's filter must have been required. Returns whether it has given the target a list of values.
  bool Carry(duckdb::idx_t position, const Column& counterpart, const Agreement& agreement) const {
    const duckdb::LogicalType type = join_.source->returned_types[position];
    const duckdb::idx_t place = ReadForFilter(*join_.target, counterpart, type);
    bool lists_values = false;
    for (FilterPtr* part : CarriedParts(*join_.source, position)) {
      if (AgreesByDistance(type)) {
        AddRange(place, embedded::IntegersPassing(**part, type).value_or(embedded::AllIntegers()), agreement);
        continue;
      }
      if (Add(place, (*part)->Copy())) ScaleEstimates(*join_.join, *join_.target, ShareOf(**part, counterpart));
      lists_values |= CountListed(**part) > 0;
    }
    return lists_values;
  }

 private:
  double ShareOf(const TableFilter& filter, const Column& column) const {
    const auto all =
        static_cast<double>(Unwatched(AsTableScan(*join_.target)->table)->Summarize(column.id()).distinct_count());
    return CountListed(filter) > 0 && CountListed(filter) < all ? CountListed(filter) / all : 1;
  }

  // False if the target has it already, as when it has just come from there.
  bool Add(duckdb::idx_t place, FilterPtr filter) const {
    auto& filters = join_.target->table_filters.filters;
    const auto is_same = [&](FilterPtr* part) { return (*part)->Equals(*filter); };
    if (filters.contains(place) && std::ranges::any_of(PartsOf(filters[place]), is_same)) return false;
    AddFilter(*join_.target, place, std::move(filter));
    return true;
  }

  void AddRange(duckdb::idx_t place, const embedded::IntegerSet& passing, const Agreement& agreement) const {
    // Any real time lies well within these, and the rest could be infinite or overflow.
    const duckdb::LogicalType& type = join_.target->returned_types[place];
    const int64_t limit = type == duckdb::LogicalType::DATE ? int64_t{1} << 30 : int64_t{1} << 62;
    const auto add = [&](duckdb::ExpressionType comparison, int64_t end, int64_t distance) {
      if (end <= -limit || end >= limit) return;
      const auto value = embedded::FromOrderKey(embedded::OrderKey(duckdb::Value::BIGINT(end + distance)), type);
      if (value) Add(place, duckdb::make_uniq<duckdb::ConstantFilter>(comparison, *value));
    };
    if (passing.ranges.empty()) return;
    add(duckdb::ExpressionType::COMPARE_GREATERTHANOREQUALTO, passing.ranges.front().low, agreement.least);
    add(duckdb::ExpressionType::COMPARE_LESSTHANOREQUALTO, passing.ranges.back().high, agreement.most);
  }

  const LargeJoin& join_;
};

// Whether the source gives all its rows but those that filters of the keys drop, which the target has too.
bool FiltersOnlyKeys(const LargeJoin& join) {
  const auto is_key = [&](duckdb::idx_t position) {
    return std::ranges::contains(join.keys | std::views::keys, position);
  };
  const auto is_source = [&](const OperatorPtr& side) { return side.get() == join.source; };
  return std::ranges::any_of(join.join->children, is_source) && !join.source->table_filters.filters.empty() &&
         std::ranges::all_of(join.source->table_filters.filters | std::views::keys, is_key);
}

// Otherwise the smaller table's keys may still drop most rows of the larger.
bool AreOfLikeSize(const LargeJoin& join) {
  constexpr uint64_t kMostRatio = 8;
  const auto [fewer, more] = std::ranges::minmax(
      {AsTableScan(*join.source)->table->row_count(), AsTableScan(*join.target)->table->row_count()});
  return more <= fewer * kMostRatio;
}

// Returns whether both sides now pick the same values of some column.
bool CarryOver(duckdb::ClientContext& connection, Probes& probes, catalog::Snapshot& snapshot, const LargeJoin& join) {
  static metrics::Counter carried("filters_carried_total",
                                  "Filters that a scan got from the table that it is joined to");
  std::vector<duckdb::idx_t> positions;
  std::vector<ColumnPair> pairs;
  for (const duckdb::idx_t position : join.source->table_filters.filters | std::views::keys) {
    // The optimiser has already carried the filters of the keys.
    if (duckdb::IsVirtualColumn(position) || std::ranges::contains(join.keys | std::views::keys, position)) continue;
    const Column* counterpart = CarriedParts(*join.source, position).empty() ? nullptr : CounterpartOf(join, position);
    if (counterpart == nullptr) continue;
    Carrier(join).Require(position, *counterpart);
    // A proof could then spare nothing, as when a subquery has the window of its outer query.
    if (Carrier(join).IsCarriedAlready(position, *counterpart)) continue;
    positions.push_back(position);
    pairs.push_back({ColumnOf(*join.source, position), *counterpart});
  }
  if (pairs.empty()) return false;
  const auto agreements = ProveAgreements(
      probes, snapshot,
      {FilesOf(*join.source, join.keys | std::views::keys), FilesOf(*join.target, join.keys | std::views::values)},
      pairs, ShortCutsOf(connection).Forces("carried_filters") ? Proving::kAtOnce : Proving::kOnceItPays);
  bool picks_same_values = false;
  for (const auto& [position, pair, agreement] : std::views::zip(positions, pairs, agreements)) {
    if (!agreement || !DropsAll(connection, *join.source, position, agreement->strays)) continue;
    picks_same_values |= Carrier(join).Carry(position, pair[1], *agreement);
    carried.Add();
    NoteTaken("carried_filters");
    Savings::Note(Saving::kCarriedFilter);
  }
  return picks_same_values;
}

}  // namespace

std::vector<const duckdb::LogicalOperator*> CarryFiltersToPartners(duckdb::ClientContext& connection, Probes& probes,
                                                                   duckdb::LogicalOperator& plan) {
  std::vector<const duckdb::LogicalOperator*> narrowed;
  const std::vector<LargeJoin> joins = FindLargeJoins(plan, ShortCutsOf(connection));
  if (joins.empty() || !HoldsSmallTables(connection)) return narrowed;
  const auto snapshot = catalog::Unrecorded(StatementState::Find(connection)->context.snapshot);
  for (const LargeJoin& join : joins) {
    const auto is_alike = [&](const LargeJoin& way) { return way.join != join.join || FiltersOnlyKeys(way); };
    const bool picks_same_values =
        CarryOver(connection, probes, *snapshot, join) || std::ranges::all_of(joins, is_alike);
    if (picks_same_values && AreOfLikeSize(join)) narrowed.push_back(join.join);
  }
  return narrowed;
}

}  // namespace varve::sql
