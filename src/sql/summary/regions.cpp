#include "sql/summary/regions.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "catalog/find_column.h"
#include "embedded/column_type.h"
#include "embedded/order_key.h"
#include "sql/hidden_columns.h"
#include "sql/summary/integer_text.h"
#include "sql/summary/sign_grain.h"

namespace varve::sql {
namespace {

IntegerSet ToSet(const google::protobuf::RepeatedField<int64_t>& ends) {
  IntegerSet set;
  for (int i = 0; i + 1 < ends.size(); i += 2) set.Add({ends[i], ends[i + 1]});
  return set;
}

void Save(const IntegerSet& set, google::protobuf::RepeatedField<int64_t>& ends) {
  ends.Clear();
  for (const auto& [low, high] : set.ranges) {
    ends.Add(low);
    ends.Add(high);
  }
}

auto FindSpread(auto& spreads, catalog::ColumnId counted, catalog::ColumnId key) {
  return std::ranges::find_if(spreads, [&](const pb::SummaryFacts::Spread& spread) {
    return spread.counted_id() == counted && spread.key_id() == key;
  });
}

}  // namespace

void Include(IntegerSet& set, IntegerSet::Range range) {
  constexpr size_t kMostRanges = 64;
  std::vector<IntegerSet::Range> ranges = std::exchange(set.ranges, {});
  ranges.insert(std::ranges::upper_bound(ranges, range.low, {}, &IntegerSet::Range::low), range);
  for (const IntegerSet::Range& each : ranges) set.Add(each);
  if (set.ranges.size() > kMostRanges) set.ranges = {{set.ranges.front().low, set.ranges.back().high}};
}

bool IsEverywhere(const IntegerSet& set) { return set.Contains(kNoInteger); }

void AddSet(pb::Region& region, const catalog::pb::Column& column, const IntegerSet& set) {
  if (set.ranges.empty()) return;
  pb::Region::Set& added = *region.add_sets();
  *added.mutable_column() = column;
  Save(set, *added.mutable_ends());
}

pb::Region RegionOfTail(const catalog::pb::StateName& state, catalog::Version after) {
  const auto first = static_cast<int64_t>(std::max(after, state.through())) + 1;
  const auto own = static_cast<int64_t>(state.as_of());
  IntegerSet versions;
  if (first < own) versions.Add({first, own - 1});
  versions.Add({std::max(first, own + 1), INT64_MAX});
  pb::Region region;
  AddSet(region, HiddenColumn(catalog::kLoadedVersionColumn), versions);
  return region;
}

std::string TailText(const catalog::pb::StateName& state) {
  return fmt::format("(facts.{0} IS NULL OR (facts.{0} > {1} AND facts.{0} <> {2}))", catalog::kLoadedVersionName,
                     state.through(), state.as_of());
}

std::string WithinText(const std::string& value, const duckdb::LogicalType& type, const IntegerSet& set) {
  const auto between = [&](const IntegerSet::Range& range) {
    return fmt::format("{} BETWEEN {} AND {}", value, LiteralText(range.low, type), LiteralText(range.high, type));
  };
  // The first test is for statistics, which may not see through the others.
  return fmt::format("({} AND ({}))", between({set.ranges.front().low, set.ranges.back().high}),
                     fmt::join(set.ranges | std::views::transform(between), " OR "));
}

IntegerSet SpreadOf(const pb::SummaryFacts& facts, catalog::ColumnId counted, catalog::ColumnId key) {
  const auto spread = FindSpread(facts.spreads(), counted, key);
  return spread == facts.spreads().end() ? IntegerSet() : ToSet(spread->ends());
}

void SetSpread(pb::SummaryFacts& facts, catalog::ColumnId counted, catalog::ColumnId key, const IntegerSet& ranges) {
  auto& spreads = *facts.mutable_spreads();
  if (const auto old = FindSpread(spreads, counted, key); old != spreads.end()) spreads.erase(old);
  if (ranges.ranges.empty()) return;
  pb::SummaryFacts::Spread& spread = *spreads.Add();
  spread.set_counted_id(counted);
  spread.set_key_id(key);
  Save(ranges, *spread.mutable_ends());
}

catalog::Predicate ToPredicate(const pb::Region& region) {
  using catalog::Predicate;
  const auto bound = [](int64_t end) { return Predicate::Bound{embedded::OrderKey(duckdb::Value::BIGINT(end))}; };
  Predicate any{.kind = Predicate::Kind::kOr};
  for (const pb::Region::Set& set : region.sets()) {
    for (const auto& [low, high] : ToSet(set.ends()).ranges) {
      any.children.push_back(
          {.kind = Predicate::Kind::kRange, .column = set.column().id(), .lower = bound(low), .upper = bound(high)});
    }
  }
  return any;
}

catalog::ColumnId EnclosingColumn(const pb::Summary& summary, const catalog::TableDefinition& table) {
  catalog::ColumnId best = 0;
  std::tuple<bool, bool, bool> best_merits;
  for (const SummaryKey& key : summary.keys()) {
    const duckdb::LogicalType type = embedded::ParseType(catalog::ColumnWithId(table.columns, key.column_id()).type());
    const bool has_time_grain = key.grain() != 0 && key.grain() < kSignGrain;
    if (!HasIntegers(type) || !(key.is_whole() || has_time_grain)) continue;
    const std::tuple merits(key.column_id() == table.options.period().column_id(), !type.IsIntegral(),
                            std::ranges::contains(table.options.cluster_by(), key.column_id()));
    if (best == 0 || merits > best_merits) std::tie(best, best_merits) = std::pair(key.column_id(), merits);
  }
  return best;
}

IntegerSet::Range Enclosing(int64_t least, int64_t greatest, const duckdb::LogicalType& type) {
  if (!IsTimestamp(type)) return {least, greatest};
  if (!IsOrdinaryTime(least) || !IsOrdinaryTime(greatest)) return {kNoInteger, INT64_MAX};
  return {StartOfGrain(least, kMicrosOfDay), StartOfGrain(greatest, kMicrosOfDay) + kMicrosOfDay - 1};
}

}  // namespace varve::sql
