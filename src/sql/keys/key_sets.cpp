#include "sql/keys/key_sets.h"

#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/filter/conjunction_filter.hpp>
#include <duckdb/planner/filter/constant_filter.hpp>
#include <duckdb/planner/filter/in_filter.hpp>
#include <duckdb/planner/filter/optional_filter.hpp>

#include "base/metrics.h"
#include "embedded/key_set_filter.h"
#include "embedded/order_key.h"
#include "sql/derived/copy_order.h"
#include "sql/estimates/key_sources.h"
#include "sql/keys/large_joins.h"
#include "sql/keys/passing_keys.h"
#include "sql/keys/unused_parts.h"
#include "sql/logical/join_sides.h"
#include "sql/logical/scan_filters.h"
#include "sql/logical/statement_short_cuts.h"
#include "sql/logical/statement_state.h"
#include "sql/savings.h"

namespace varve::sql {
namespace {

using duckdb::JoinType;
using duckdb::LogicalComparisonJoin;
using duckdb::LogicalGet;
using duckdb::LogicalOperator;

// Keys that cover more of a column's values skip too little to be worth sending beside their join.
constexpr double kMostUsefulShare = 0.6;
// A worker orders its cached rows by the attribute that a join filters on, and so reads few rows for scattered keys
// too. It needs the join for that.
constexpr size_t kMostRangesWithoutJoin = 16;
// Past this, a worker cannot test keys by a bit each.
constexpr uint64_t kMostSpanWithoutJoin = 1 << 22;
// A longer list of UUIDs or texts costs more to send and to judge than it spares one scan.
constexpr size_t kMostKeysListedForOneScan = 32;
// An estimate is left alone unless the keys show it to be this many times too low.
constexpr double kLeastSurprise = 2;
constexpr double kMostEstimatedRows = 1e18;

// An equality of a join, by which a small table on one side limits the rows of the other.
struct Link {
  const duckdb::Expression& KeyOf(size_t side) const { return side == 0 ? *equality->left : *equality->right; }

  LogicalComparisonJoin* join = nullptr;
  const duckdb::JoinCondition* equality = nullptr;
  size_t small_side = 0;
  KeyOrigin origin;
  LogicalGet* target = nullptr;
  duckdb::idx_t column = 0;  // Of the target, by its position among the table's.
  std::shared_ptr<const KeySet> keys;
  double share = 1;     // Of the target's rows that are expected to pass.
  double surprise = 1;  // That share is this many times the share of the small table's rows that pass.
  bool replaces_join = false;
  bool is_list = false;  // Its keys are UUIDs or texts.
};

// Null unless the key is the date of a timestamp column.
const duckdb::BoundColumnRefExpression* AsDatedColumn(const duckdb::Expression& key) {
  const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(&key);
  if (cast == nullptr || key.return_type != duckdb::LogicalType::DATE) return nullptr;
  const duckdb::LogicalType& type = cast->child->return_type;
  const bool is_time = type == duckdb::LogicalType::TIMESTAMP || type == duckdb::LogicalType::TIMESTAMP_TZ;
  return is_time ? AsKeyColumn(*cast->child) : nullptr;
}

// All timestamps that have one of the dates, in any zone. Infinite dates end up as infinite times.
std::shared_ptr<const KeySet> TimesOn(const KeySet& dates, bool has_zone) {
  const int margin = has_zone ? 1 : 0;
  const auto time = [](int64_t day, int micros) {
    return static_cast<int64_t>(
        std::clamp<__int128>(__int128{day} * duckdb::Interval::MICROS_PER_DAY + micros, -INT64_MAX, INT64_MAX));
  };
  auto times = std::make_shared<KeySet>(KeySet{.count = dates.count, .name = dates.name + std::to_string(margin)});
  for (const auto [first, last] : dates.keys.ranges)
    times->keys.Add({time(first - margin, 0), time(last + margin + 1, -1)});
  return times;
}

// A larger table repays its filtering where the keys let a sorted copy be read.
bool LeadsToCopy(const DerivedUse* derived, const KeyOrigin& origin, LogicalGet& scan) {
  const auto& larger = AsTableScan(scan)->table;
  return derived != nullptr && larger &&
         origin.table()->row_count() < std::min(kMostLookedUpRows + 1, larger->row_count()) &&
         embedded::SuitsKeySet(origin.scan->returned_types[origin.column]) &&
         HasCopySortedBy(*derived, larger->definition(), origin.table()->definition().name);
}

bool GivesKeyList(const KeyOrigin& origin, LogicalGet& scan, duckdb::idx_t column) {
  const auto& larger = AsTableScan(scan)->table;
  return larger && IsSmall(*origin.table()) && origin.table()->row_count() < larger->row_count() &&
         SuitsKeyList(origin.scan->returned_types[origin.column]) && SuitsKeyList(scan.returned_types[column]);
}

void AddLinks(const DerivedUse* derived, LogicalComparisonJoin& join, size_t side, std::vector<Link>& links) {
  for (const duckdb::JoinCondition& condition : join.conditions) {
    if (condition.comparison != duckdb::ExpressionType::COMPARE_EQUAL) continue;
    Link link{&join, &condition, side};
    const std::optional<KeyOrigin> origin = OriginOf(*join.children[side], link.KeyOf(side));
    const auto* key = AsKeyColumn(link.KeyOf(1 - side));
    if (key == nullptr) key = AsDatedColumn(link.KeyOf(1 - side));
    if (!origin || key == nullptr) continue;
    link.origin = *origin;
    link.is_list = SuitsKeyList(origin->scan->returned_types[origin->column]);
    for (const KeySource& source : FindKeySources(join.children[1 - side], *key)) {
      link.target = source.scan;
      link.column = source.scan->GetColumnIds()[source.column.column_index].GetPrimaryIndex();
      if (duckdb::IsVirtualColumn(link.column)) continue;
      if (GivesKeySet(*origin, *source.scan) || GivesKeyList(*origin, *source.scan, link.column) ||
          LeadsToCopy(derived, *origin, *source.scan))
        links.push_back(link);
    }
  }
}

using KeyRange = embedded::IntegerSet::Range;

catalog::pb::ColumnStats StatisticsOf(LogicalGet& scan, duckdb::idx_t column) {
  const TableScanData& data = *AsTableScan(scan);
  return Unwatched(data.table)->Summarize(data.scan.columns(static_cast<int>(column)).id());
}

// It gives the bounds in multiples of `unit`, and the widest ones where they are unknown.
KeyRange RangeOf(const catalog::pb::ColumnStats& statistics, int64_t unit) {
  const auto bound = [&](const std::string& key, int64_t otherwise) {
    const auto value = key.empty() ? std::nullopt : embedded::FromOrderKey(key, duckdb::LogicalType::BIGINT);
    return value ? value->GetValue<int64_t>() / unit : otherwise;
  };
  return {bound(statistics.min(), INT64_MIN), bound(statistics.max(), INT64_MAX)};
}

double CountCommon(KeyRange a, KeyRange b) {
  const __int128 count = __int128{std::min(a.high, b.high)} - std::max(a.low, b.low) + 1;
  return std::max(static_cast<double>(count), 0.0);
}

// Only the keys within the target's own range count, since a calendar may be a hundred times as long as the facts.
void EstimateShare(Link& link, bool keys_are_dates_of_times) {
  const catalog::pb::ColumnStats of_target = StatisticsOf(*link.target, link.column);
  const KeyRange used = RangeOf(of_target, keys_are_dates_of_times ? duckdb::Interval::MICROS_PER_DAY : 1);
  const KeyRange listed = RangeOf(StatisticsOf(*link.origin.scan, link.origin.column), 1);
  double passing = 0;
  for (const KeyRange range : link.keys->keys.ranges) passing += CountCommon(range, used);
  const auto rows = static_cast<double>(link.origin.table()->row_count());
  const double known = keys_are_dates_of_times ? 0 : static_cast<double>(of_target.distinct_count());
  const double listed_and_used = rows * CountCommon(listed, used) / std::max(CountCommon(listed, listed), 1.0);
  link.share = passing / std::max({known, listed_and_used, passing, 1.0});
  link.surprise = link.share * std::max(known, rows) / std::max(static_cast<double>(link.keys->count), 1.0);
}

// The optimiser took each join to keep the same share of the target as of the small table. This raises the estimates
// that are far too low for that reason, and returns by what factor that of `op` grew.
double RaiseEstimates(LogicalOperator& op, const std::vector<Link>& links) {
  using enum duckdb::LogicalOperatorType;
  double factor = 1;
  for (const OperatorPtr& child : op.children) factor *= RaiseEstimates(*child, links);
  if (op.type != LOGICAL_COMPARISON_JOIN && op.type != LOGICAL_FILTER && op.type != LOGICAL_PROJECTION) return 1;
  if (!op.has_estimated_cardinality) return factor;
  const double before = std::max(static_cast<double>(op.estimated_cardinality), 1.0);
  double rows = before * factor;
  for (const Link& link : links) {
    if (link.join != &op || link.surprise < kLeastSurprise) continue;
    const auto joined = static_cast<double>(op.children[1 - link.small_side]->estimated_cardinality);
    rows = std::max(rows, std::min(rows * link.surprise, joined * link.share));
  }
  if (rows > before) op.estimated_cardinality = static_cast<duckdb::idx_t>(std::min(rows, kMostEstimatedRows));
  return rows / before;
}

// The smallest tables go first, so that a snowflake's filters travel inwards.
void FindKeys(duckdb::ClientContext& connection, SmallTables& held, std::vector<Link>& links) {
  std::ranges::stable_sort(links, {}, [](const Link& link) { return link.origin.table()->row_count(); });
  for (Link& link : links) {
    std::vector<KeyLimit> limits;
    for (const Link& earlier : links) {
      if (earlier.target == link.origin.scan && earlier.keys) limits.push_back({earlier.column, earlier.keys});
    }
    const bool is_filtered =
        !limits.empty() || link.origin.filter != nullptr || !link.origin.scan->table_filters.filters.empty();
    if (link.is_list && !is_filtered) continue;
    link.keys = PassingKeys(connection, held, link.origin, limits);
    if (link.keys && link.is_list && link.keys->listed.empty()) link.keys = nullptr;
    if (!link.keys) continue;
    if (link.is_list) {
      link.share = static_cast<double>(link.keys->count) / static_cast<double>(link.origin.table()->row_count());
      continue;
    }
    const auto* time = AsDatedColumn(link.KeyOf(1 - link.small_side));
    EstimateShare(link, time != nullptr);
    if (time) link.keys = TimesOn(*link.keys, time->return_type == duckdb::LogicalType::TIMESTAMP_TZ);
  }
}

bool OnlyFilters(const Link& link) {
  const LogicalComparisonJoin& join = *link.join;
  if (join.conditions.size() != 1 || join.predicate || link.origin.is_joined || link.origin.is_filtered_later) {
    return false;
  }
  if (join.join_type == JoinType::INNER) return link.keys->is_unique;
  return join.join_type == (link.small_side == 1 ? JoinType::SEMI : JoinType::RIGHT_SEMI);
}

// Whether its target is a small table that limits another in turn.
bool LeadsOn(const Link& link, const std::vector<Link>& links) {
  return std::ranges::any_of(links, [&](const Link& next) { return next.origin.scan == link.target; });
}

bool IsCheaperThanJoin(const Link& link, const std::vector<Link>& links) {
  const auto& ranges = link.keys->keys.ranges;
  if (ranges.size() <= 1) return true;
  if (static_cast<uint64_t>(ranges.back().high) - static_cast<uint64_t>(ranges[0].low) > kMostSpanWithoutJoin)
    return false;
  return ranges.size() <= kMostRangesWithoutJoin || link.share > kMostUsefulShare || LeadsOn(link, links);
}

// The small side's key may still be in use, since the other side's has the same values.
bool TryToReplaceJoin(const Link& link, const ColumnUses& uses) {
  const auto* own = AsKeyColumn(link.KeyOf(link.small_side));
  const auto* other = AsKeyColumn(link.KeyOf(1 - link.small_side));
  const auto is_key = [&](const auto* use) {
    return use->binding == own->binding && use->return_type == other->return_type;
  };
  if (!std::ranges::all_of(uses, is_key)) return false;
  for (auto* use : uses) use->binding = other->binding;
  return true;
}

duckdb::unique_ptr<duckdb::TableFilter> FilterOf(const Link& link) {
  const duckdb::vector<duckdb::Value>& listed = link.keys->listed;
  if (listed.size() > 1) return duckdb::make_uniq<duckdb::InFilter>(listed);
  if (listed.size() == 1)
    return duckdb::make_uniq<duckdb::ConstantFilter>(duckdb::ExpressionType::COMPARE_EQUAL, listed[0]);
  return embedded::KeySetFilter({link.keys, &link.keys->keys}, link.target->returned_types[link.column]);
}

void FilterTarget(const Link& link) {
  static metrics::Counter applied("key_sets_applied_total", "Sets of a small table's keys that became a scan's filter");
  auto filter = FilterOf(link);
  if (!link.replaces_join) filter = duckdb::make_uniq<duckdb::OptionalFilter>(std::move(filter));
  AddFilter(*link.target, link.column, std::move(filter));
  applied.Add();
  NoteTaken("key_sets");
  Savings::Note(Saving::kKeySet);
}

// Other joins may have gone since the link was made, and with them the table that had one of its keys. False if a
// side's key has no single origin, as under a union, or the small side's is another now.
bool Retrace(Link& link) {
  const auto origin_in = [&](size_t side) { return OriginOf(*link.join->children[side], link.KeyOf(side)); };
  const std::optional<KeyOrigin> origin = origin_in(link.small_side);
  const std::optional<KeyOrigin> target = origin_in(1 - link.small_side);
  if (!origin || !target || origin->scan != link.origin.scan) return false;
  link.origin = *origin;
  link.target = target->scan;
  link.column = target->column;
  return true;
}

void DropFilteringJoins(OperatorPtr& plan, std::vector<Link>& links) {
  static metrics::Counter dropped("filtering_joins_dropped_total", "Joins that a set of keys replaced");
  DropUnusedParts(plan, [&](LogicalComparisonJoin& join, const auto& uses) -> std::optional<size_t> {
    for (Link& link : links) {
      if (link.join != &join || !link.keys || link.is_list || !Retrace(link)) continue;
      if (!OnlyFilters(link) || !IsCheaperThanJoin(link, links) || !TryToReplaceJoin(link, uses[link.small_side]))
        continue;
      link.replaces_join = true;
      FilterTarget(link);
      dropped.Add();
      Savings::Note(Saving::kDroppedJoin);
      return 1 - link.small_side;
    }
    return std::nullopt;
  });
}

// A long list repays itself where it may be carried on to a large table that is joined to its target.
bool IsListWorthSending(const Link& link, std::span<const LargeJoin> joins) {
  const auto may_be_carried = [&](const LargeJoin& join) {
    return join.source == link.target &&
           NamesakeIn(*join.target, AsTableScan(*link.target)->scan.columns(static_cast<int>(link.column)));
  };
  return link.share <= kMostUsefulShare && !IsSmall(*AsTableScan(*link.target)->table) &&
         (link.keys->count <= kMostKeysListedForOneScan || std::ranges::any_of(joins, may_be_carried));
}

// Returns the share of its rows that `op` is now expected to give.
double AddOptionalFilters(LogicalOperator& op, const std::vector<Link>& links) {
  double share = 1;
  for (const Link& link : links) {
    if (link.target != &op || !link.keys || link.is_list) continue;
    const bool skips_little = link.share > kMostUsefulShare && link.keys->keys.ranges.size() > kMostRangesWithoutJoin;
    if (link.replaces_join) {
      share *= link.share;
    } else if (!skips_little && !LeadsOn(link, links)) {
      FilterTarget(link);
    }
  }
  for (const OperatorPtr& child : op.children) share *= AddOptionalFilters(*child, links);
  // The estimates above already count what a join dropped, unless that join came later.
  if (op.children.size() > 1 || !(AsTableScan(op) || op.type == duckdb::LogicalOperatorType::LOGICAL_FILTER)) return 1;
  if (op.has_estimated_cardinality && share < 1) {
    op.estimated_cardinality = 1 + static_cast<duckdb::idx_t>(static_cast<double>(op.estimated_cardinality) * share);
  }
  return share;
}

}  // namespace

void ApplyKeySets(duckdb::ClientContext& connection, OperatorPtr& plan) {
  const DerivedUse* derived = StatementState::Find(connection)->context.derived.get();
  std::vector<Link> links;
  ForEachOperator(*plan, [&](LogicalOperator& op) {
    for (const size_t side : {0, 1}) {
      if (MayFilter(op, 1 - side)) AddLinks(derived, op.Cast<LogicalComparisonJoin>(), side, links);
    }
  });
  SmallTables* held = links.empty() ? nullptr : SmallTables::Of(connection);
  if (held == nullptr) return;
  FindKeys(connection, *held, links);
  RaiseEstimates(*plan, links);
  // Lists go first, since a join that is dropped takes its scans with it.
  const std::vector<LargeJoin> large_joins = FindLargeJoins(*plan, ShortCutsOf(connection));
  for (const Link& link : links) {
    if (link.keys && link.is_list && IsListWorthSending(link, large_joins)) FilterTarget(link);
  }
  if (std::ranges::all_of(links, &Link::is_list)) return;
  DropFilteringJoins(plan, links);
  AddOptionalFilters(*plan, links);
}

}  // namespace varve::sql
