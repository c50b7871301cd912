#include "sql/estimates/cardinality.h"

#include <duckdb/planner/filter/conjunction_filter.hpp>
#include <duckdb/planner/operator/list.hpp>

#include <algorithm>
#include <cmath>
#include <map>
#include <ranges>

#include "embedded/integer_set.h"
#include "sql/estimates/earlier_result.h"
#include "sql/estimates/estimates.h"
#include "sql/estimates/key_filter.h"
#include "sql/estimates/key_sources.h"
#include "sql/logical/join_sides.h"
#include "sql/watched_table.h"

namespace varve::sql {
namespace {

using duckdb::ColumnBinding;
using duckdb::Expression;
using duckdb::ExpressionClass;
using duckdb::JoinType;
using duckdb::LogicalOperator;
using duckdb::LogicalOperatorType;

constexpr double kMaxRows = 1e18;
// A function of a time, such as its hour or its month, is usually there to make few groups.
constexpr double kValuesFromTime = 400;
// The catalog's counts of values are estimates, so a column with this many for each row is taken to be unique.
constexpr double kUniqueShare = 0.8;
// The optimiser's guess for an unknown filter is a fifth, so only a smaller share is news.
constexpr double kMostNotedShare = 0.1;

double RowsOf(const LogicalOperator& op) { return std::max(static_cast<double>(op.estimated_cardinality), 1.0); }

bool IsCount(const Expression& call) {
  const std::string& name = call.Cast<duckdb::BoundAggregateExpression>().function.name;
  return name.starts_with("count") || name == "sum_of_counts";
}

// A table whose row decides a value. The values that one table decides have no more combinations than it has rows.
struct Decider {
  const void* table = nullptr;
  double rows = kMaxRows;  // Only those count that filters and joins leave.
};

// The values of one expression.
struct Spread {
  double values = 1;
  double in_table = 1;     // Before any filter or join.
  bool is_unique = false;  // In its own table, by estimate.
  // The expression's own table comes first, and each further one looks the one before it up by a unique key. For a
  // category's name, they could be the categories, the products and the sales.
  std::vector<Decider> deciders;
};

// Where files overlap, the catalog counts the values of its richest one. The rarer they repeat there, the more nearly
// they go on growing in step with the rows.
double InSoManyRows(double values, uint64_t largest_file, uint64_t rows) {
  constexpr double kLeastGrowingShare = 0.25;
  const double share = values / static_cast<double>(largest_file);
  if (share < kLeastGrowingShare || share > 1) return values;
  return values * std::pow(static_cast<double>(rows) / static_cast<double>(largest_file), share);
}

uint64_t RowsOfLargestFile(const TableScanData& data) {
  uint64_t largest = 1;
  for (const auto& file : data.scan.files()) largest = std::max(largest, file.row_count());
  return largest;
}

// It heeds only comparisons with constants, since a set of keys can be long and may not be enforced.
embedded::IntegerSet IntegersLeftBy(const duckdb::TableFilter& filter, const duckdb::LogicalType& type) {
  if (filter.filter_type == duckdb::TableFilterType::CONSTANT_COMPARISON)
    return embedded::IntegersPassing(filter, type).value_or(embedded::AllIntegers());
  embedded::IntegerSet left = embedded::AllIntegers();
  if (filter.filter_type != duckdb::TableFilterType::CONJUNCTION_AND) return left;
  for (const auto& part : filter.Cast<duckdb::ConjunctionAndFilter>().child_filters)
    left = embedded::Intersection(left, IntegersLeftBy(*part, type));
  return left;
}

// Gives the most values that the scan's own filters leave in a column.
double CountValuesLeft(duckdb::LogicalGet& get, duckdb::idx_t column) {
  const auto filter = get.table_filters.filters.find(column);
  if (filter == get.table_filters.filters.end() || duckdb::IsVirtualColumn(column)) return kMaxRows;
  double values = 0;
  for (const auto [low, high] : IntegersLeftBy(*filter->second, get.returned_types[column]).ranges)
    values += static_cast<double>(__int128{high} - low + 1);
  return values;
}

class Estimator {
 public:
  // Only spreads that are to be combined need to know which tables look theirs up.
  explicit Estimator(duckdb::ClientContext& context, bool combines = false) : context_(context), combines_(combines) {}

  Spread Of(LogicalOperator& input, const Expression& expression) const {
    if (expression.GetExpressionClass() == ExpressionClass::BOUND_COLUMN_REF) {
      return OfColumn(input, expression.Cast<duckdb::BoundColumnRefExpression>().binding);
    }
    if (expression.return_type.id() == duckdb::LogicalTypeId::BOOLEAN) return {.values = 2, .in_table = 2};
    std::vector<Spread> arguments;
    if (expression.GetExpressionClass() == ExpressionClass::BOUND_CASE) {
      const auto& choice = expression.Cast<duckdb::BoundCaseExpression>();
      double values = Of(input, *choice.else_expr).values;
      for (const auto& check : choice.case_checks) values += Of(input, *check.then_expr).values;
      return {.values = values, .in_table = values};
    }
    const double limit = RowsOf(input);
    duckdb::ExpressionIterator::EnumerateChildren(expression, [&](const Expression& argument) {
      if (argument.GetExpressionClass() == ExpressionClass::BOUND_CONSTANT) return;
      arguments.push_back(Of(input, argument));
      if (argument.return_type.IsTemporal())
        arguments.back().values = std::min(arguments.back().values, kValuesFromTime);
    });
    if (expression.IsVolatile()) return {.values = limit, .in_table = limit};
    Spread spread = arguments.size() == 1 ? arguments[0] : Spread{.values = Combine(arguments)};
    spread.values = std::min({spread.values, limit, Modulus(expression)});
    spread.in_table = std::max(spread.in_table, spread.values);
    return spread;
  }

  // It takes the last decider off each spread, and combines those that share it before it applies that table's limit.
  static double Combine(std::vector<Spread> spreads) {
    std::map<const void*, std::pair<double, std::vector<Spread>>> by_table;
    double all = 1;
    for (Spread& spread : spreads) {
      if (spread.deciders.empty()) {
        all = std::min(all * spread.values, kMaxRows);
        continue;
      }
      auto& [rows, decided] = by_table[spread.deciders.back().table];
      rows = std::max(rows, spread.deciders.back().rows);
      spread.deciders.pop_back();
      decided.push_back(std::move(spread));
    }
    for (auto& [rows, decided] : by_table | std::views::values) {
      all = std::min(all * std::min(Combine(std::move(decided)), rows), kMaxRows);
    }
    return all;
  }

 private:
  static double Modulus(const Expression& expression) {
    if (expression.GetExpressionClass() != ExpressionClass::BOUND_FUNCTION) return kMaxRows;
    const auto& call = expression.Cast<duckdb::BoundFunctionExpression>();
    if (call.function.name != "%" || !call.return_type.IsIntegral() ||
        call.children[1]->GetExpressionClass() != ExpressionClass::BOUND_CONSTANT) {
      return kMaxRows;
    }
    const duckdb::Value& divisor = call.children[1]->Cast<duckdb::BoundConstantExpression>().value;
    return divisor.IsNull() ? 1 : std::max(std::abs(divisor.GetValue<double>()), 1.0);
  }

  Spread OfColumn(LogicalOperator& op, ColumnBinding column) const {
    const std::tuple key(&op, column.table_index, column.column_index);
    if (const auto known = traced_.find(key); known != traced_.end()) return known->second;
    Spread spread = Trace(op, column);
    spread.values = std::clamp(spread.values, 1.0, RowsOf(op));
    for (Decider& decider : spread.deciders) decider.rows = std::min(decider.rows, RowsOf(op));
    return traced_[key] = spread;
  }

  Spread Trace(LogicalOperator& op, ColumnBinding column) const {
    if (const TableScanData* data = AsTableScan(op)) return OfTable(op.Cast<duckdb::LogicalGet>(), *data, column);
    const Bindings bindings = op.GetColumnBindings();
    const size_t position = std::ranges::find(bindings, column) - bindings.begin();
    if (const auto* leaf = dynamic_cast<LogicalEarlierResult*>(&op);
        leaf && leaf->origin() && position < bindings.size()) {
      LogicalOperator& routed = *leaf->origin();
      return Of(*routed.children[0], *routed.expressions[leaf->PositionInOrigin(position)]);
    }
    switch (op.type) {
      using enum LogicalOperatorType;
      case LOGICAL_PROJECTION:
        return Of(*op.children[0], *op.expressions[column.column_index]);
      case LOGICAL_AGGREGATE_AND_GROUP_BY: {
        const auto& aggregate = op.Cast<duckdb::LogicalAggregate>();
        if (column.table_index == aggregate.aggregate_index && IsCount(*aggregate.expressions[column.column_index])) {
          // Counts that add up to the rows cannot take more different values.
          const double values = std::sqrt(2 * RowsOf(*op.children[0]));
          return {.values = values, .in_table = values};
        }
        if (column.table_index != aggregate.group_index) break;
        return Of(*op.children[0], *aggregate.groups[column.column_index]);
      }
      case LOGICAL_UNION:
      case LOGICAL_EXCEPT:
      case LOGICAL_INTERSECT: {
        Spread spread = OfColumn(*op.children[0], op.children[0]->GetColumnBindings()[column.column_index]);
        for (Decider& decider : spread.deciders) decider.rows *= op.type == LOGICAL_UNION ? 2 : 1;
        return spread;
      }
      default:
        for (size_t side = 0; side < op.children.size(); ++side) {
          if (!std::ranges::contains(op.children[side]->GetColumnBindings(), column)) continue;
          return AfterJoin(op, side, column, OfColumn(*op.children[side], column));
        }
    }
    return {.values = RowsOf(op), .in_table = RowsOf(op)};
  }

  Spread AfterJoin(LogicalOperator& op, size_t side, ColumnBinding column, Spread spread) const {
    if (!MayFilter(op, side)) return spread;
    const std::array<Keys, 2> keys = FindJoinKeys(op);
    const auto key_of = [&](size_t input, size_t i) { return Of(*op.children[input], *keys[input][i]); };
    const auto rows_of = [](const Spread& of) { return of.deciders.empty() ? kMaxRows : of.deciders[0].rows; };
    for (size_t i = 0; i < keys[side].size(); ++i) {
      if (ColumnsUsedBy(*keys[side][i]) != Bindings{column}) continue;
      // A key keeps only the values that the other side has too, and counts as a column of the smaller table.
      Spread other = key_of(1 - side, i);
      spread.values = std::min(spread.values, other.values);
      if (rows_of(other) >= rows_of(spread)) continue;
      if (other.is_unique) other.deciders.append_range(spread.deciders);
      spread.deciders = std::move(other.deciders);
      return spread;
    }
    if (!combines_ || keys[side].size() != 1 || spread.deciders.empty()) return spread;
    // The column is looked up if its side's key is unique, so whatever decides the other side's key decides it too.
    const Spread own = key_of(side, 0);
    if (!own.is_unique || own.deciders.size() != 1 || own.deciders[0].table != spread.deciders.back().table)
      return spread;
    if (const Spread other = key_of(1 - side, 0); !other.is_unique) spread.deciders.append_range(other.deciders);
    return spread;
  }

  Spread OfTable(duckdb::LogicalGet& get, const TableScanData& data, ColumnBinding column) const {
    const duckdb::idx_t index = get.GetColumnIds()[column.column_index].GetPrimaryIndex();
    const auto statistics = get.function.statistics(context_, &data, index);
    double values = statistics ? static_cast<double>(statistics->GetDistinctCount()) : 0;
    if (values == 0) values = data.table ? static_cast<double>(data.table->row_count()) : RowsOf(get);
    const auto possible = static_cast<double>(CountPossibleValues(statistics.get()).value_or(UINT64_MAX));
    values = std::max(values, std::min(InSoManyRows(values, RowsOfLargestFile(data), RowsInFiles(data)), possible));
    const bool is_unique = data.table && values >= kUniqueShare * static_cast<double>(data.table->row_count());
    return {.values = std::min(values, CountValuesLeft(get, index)),
            .in_table = values,
            .is_unique = is_unique,
            .deciders = {{&get}}};
  }

  duckdb::ClientContext& context_;
  const bool combines_;
  // A join asks its input about two columns, so without these a chain of joins would take exponential time.
  mutable std::map<std::tuple<const LogicalOperator*, duckdb::idx_t, duckdb::idx_t>, Spread> traced_;
};

bool ReadsEarlierResult(LogicalOperator& plan) {
  return dynamic_cast<LogicalEarlierResult*>(&plan) ||
         std::ranges::any_of(plan.children, [](OperatorPtr& child) { return ReadsEarlierResult(*child); });
}

double EstimateJoin(duckdb::ClientContext& context, duckdb::LogicalComparisonJoin& join) {
  const std::array<Keys, 2> keys = FindJoinKeys(join);
  const double left = RowsOf(*join.children[0]);
  const double right = RowsOf(*join.children[1]);
  if (keys[0].empty()) return std::min(RowsOf(join), left * right);
  const double left_keys = EstimateGroups(context, *join.children[0], keys[0]);
  const double right_keys = EstimateGroups(context, *join.children[1], keys[1]);
  const double matches = left * right / std::max(left_keys, right_keys);
  switch (join.join_type) {
    case JoinType::INNER:
      return matches;
    case JoinType::LEFT:
      return std::max(matches, left);
    case JoinType::RIGHT:
      return std::max(matches, right);
    case JoinType::OUTER:
      return std::max({matches, left, right});
    case JoinType::SEMI:
      return left * std::min(1.0, right_keys / left_keys);
    case JoinType::RIGHT_SEMI:
      return right * std::min(1.0, left_keys / right_keys);
    case JoinType::RIGHT_ANTI:
      return right;
    default:
      return left;
  }
}

LogicalOperator& LeftmostLeaf(LogicalOperator& op) { return op.children.empty() ? op : LeftmostLeaf(*op.children[0]); }

// Gives the share of its first input that a join keeps by looking it up in a filtered table, or 1. That input's own
// estimate may count it already if its scan is narrowed by the key, as by a calendar's days, or reads derived files.
double ShareKeptByLookUp(duckdb::ClientContext& context, duckdb::LogicalComparisonJoin& join) {
  const TableScanData* table = AsTableScan(LeftmostLeaf(*join.children[1]));
  if ((join.join_type != JoinType::INNER && join.join_type != JoinType::SEMI) || join.conditions.size() != 1 ||
      !IsEquality(join.conditions[0]) || table == nullptr || !table->table) {
    return 1;
  }
  const double share = RowsOf(*join.children[1]) / std::max(static_cast<double>(table->table->row_count()), 1.0);
  const TableScanData* driving = AsTableScan(LeftmostLeaf(join));
  if (share > kMostNotedShare || driving == nullptr || !driving->conditions) return 1;
  const std::vector<KeySource> sources = FindKeySources(join.children[0], *join.conditions[0].left);
  if (sources.size() != 1 || AsTableScan(*sources[0].scan) != driving) return 1;
  duckdb::LogicalGet& scan = *sources[0].scan;
  if (scan.table_filters.filters.contains(scan.GetColumnIds()[sources[0].column.column_index].GetPrimaryIndex()))
    return 1;
  return Estimator(context).Of(*join.children[1], *join.conditions[0].right).is_unique ? share : 1;
}

// A kept plan was optimised without the constants of its filters, and knows only later that a brand has a few hundred
// of a million listings. This passes that on to the joins above, and gives the factor by which the estimate shrank.
double LowerByLookUps(duckdb::ClientContext& context, LogicalOperator& op) {
  using enum LogicalOperatorType;
  double factor = 1;
  for (OperatorPtr& child : op.children | std::views::reverse) factor = LowerByLookUps(context, *child);
  const bool is_join = op.type == LOGICAL_COMPARISON_JOIN && DistributesOver(op, 0);
  if (!is_join && op.type != LOGICAL_PROJECTION && op.type != LOGICAL_FILTER) return 1;
  const double before = RowsOf(op);
  double rows = before * factor;
  if (const double share = is_join ? ShareKeptByLookUp(context, op.Cast<duckdb::LogicalComparisonJoin>()) : 1;
      share < 1)
    rows = std::min(rows, RowsOf(*op.children[0]) * share);
  if (rows < before) op.SetEstimatedCardinality(static_cast<uint64_t>(std::ceil(rows)));
  return rows / before;
}

}  // namespace

void PrepareEstimates(duckdb::ClientContext& context, LogicalOperator& plan) {
  plan.ResolveOperatorTypes();
  ForEachOperator(plan, [&](LogicalOperator& op) { op.SetEstimatedCardinality(op.EstimateCardinality(context)); });
  LowerByLookUps(context, plan);
}

double EstimateGroups(duckdb::ClientContext& context, LogicalOperator& input, const Keys& keys) {
  std::vector<Spread> spreads;
  for (const Expression* key : keys) spreads.push_back(Estimator(context, keys.size() > 1).Of(input, *key));
  return std::min(Estimator::Combine(std::move(spreads)), RowsOf(input));
}

double EstimateGroups(duckdb::ClientContext& context, duckdb::LogicalAggregate& aggregate) {
  std::vector<Spread> spreads;
  const Estimator estimator(context, aggregate.groups.size() > 1);
  for (size_t i = 0; i < aggregate.groups.size(); ++i) {
    Spread& spread = spreads.emplace_back(estimator.Of(*aggregate.children[0], *aggregate.groups[i]));
    const auto possible =
        CountPossibleValues(i < aggregate.group_stats.size() ? aggregate.group_stats[i].get() : nullptr);
    if (possible) spread.values = std::min(spread.values, static_cast<double>(*possible));
  }
  return std::min(Estimator::Combine(std::move(spreads)), RowsOf(*aggregate.children[0]));
}

uint64_t EstimateValuesInTable(duckdb::LogicalGet& scan, ColumnBinding column) {
  const TableScanData& data = *AsTableScan(scan);
  const duckdb::ColumnIndex& index = scan.GetColumnIds()[column.column_index];
  if (!data.table || index.IsVirtualColumn()) return 0;
  const catalog::ColumnId id = data.scan.columns(static_cast<int>(index.GetPrimaryIndex())).id();
  const auto table = FilesForGuesses(data.table);
  const uint64_t counted = table->Summarize(id).distinct_count();
  // The scan may list only small files, so some of the table's first ones show how large a full one is.
  constexpr uint64_t kFilesTried = 8;
  constexpr uint64_t kMostRowsOfFile = 8'000'000;
  uint64_t largest = RowsOfLargestFile(data);
  for (const catalog::LiveFile& live :
       table->PruneTo({}, catalog::Match::kSome, kFilesTried * std::min(counted, kMostRowsOfFile)))
    largest = std::max(largest, live.file.row_count());
  // The count may be of a larger file that has since been sorted. Its values are taken to have come twice each.
  if (counted > largest) largest = 2 * counted;
  const double values = InSoManyRows(static_cast<double>(counted), largest, table->row_count());
  return std::max(counted, static_cast<uint64_t>(values));
}

double EstimateMatchingShare(duckdb::ClientContext& context, LogicalOperator& scan, const Expression& column,
                             LogicalOperator& rows, const Expression& key) {
  const Spread keys = Estimator(context).Of(rows, key);
  return std::min(1.0, keys.values / std::max(Estimator(context).Of(scan, column).in_table, keys.in_table));
}

void ReviseEstimate(duckdb::ClientContext& context, LogicalOperator& op, uint64_t input_rows) {
  if (op.children.empty() || dynamic_cast<LogicalKeyFilter*>(&op)) return;
  double rows = RowsOf(op);
  switch (op.type) {
    using enum LogicalOperatorType;
    case LOGICAL_PROJECTION:
    case LOGICAL_WINDOW:
    case LOGICAL_ORDER_BY:
      rows = RowsOf(*op.children[0]);
      break;
    case LOGICAL_FILTER:
      rows = RowsOf(*op.children[0]) * std::min(1.0, rows / std::max(static_cast<double>(input_rows), 1.0));
      break;
    case LOGICAL_UNION:
      rows = RowsOf(*op.children[0]) + RowsOf(*op.children[1]);
      break;
    case LOGICAL_COMPARISON_JOIN:
      if (ReadsEarlierResult(op)) rows = EstimateJoin(context, op.Cast<duckdb::LogicalComparisonJoin>());
      break;
    default:
      return;
  }
  op.SetEstimatedCardinality(static_cast<uint64_t>(std::min(rows, kMaxRows)));
}

bool DropsRows(LogicalOperator& plan) {
  if (AsTableScan(plan)) {
    // The optimiser narrows the scans of both sides of a join to the range that their keys share.
    const TableScanData& data = *AsTableScan(plan);
    return data.files_pruned > 0 || plan.estimated_cardinality < RowsInFiles(data);
  }
  return plan.type == LogicalOperatorType::LOGICAL_FILTER || dynamic_cast<LogicalEarlierResult*>(&plan) ||
         std::ranges::any_of(plan.children, [](OperatorPtr& child) { return DropsRows(*child); });
}

}  // namespace varve::sql
