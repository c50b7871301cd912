// Aggregates. The parts of the input are summed where they are, if that shrinks them. What is left is merged by the
// coordinator if it is little, and otherwise among the workers.

#include <algorithm>
#include <bit>
#include <ranges>

#include "sql/plan/pruning.h"
#include "sql/split/cardinality.h"
#include "sql/split/distinct_count.h"
#include "sql/split/key_sources.h"
#include "sql/split/late_joins.h"
#include "sql/split/mobility.h"
#include "sql/split/partial_aggregate.h"
#include "sql/split/placer.h"

namespace varve::sql {
namespace {

using duckdb::BoundAggregateExpression;
using duckdb::LogicalAggregate;
using duckdb::LogicalOperator;

// Fewer groups than this cannot keep a warehouse busy.
constexpr double kTooFewToSpread = 1000;
constexpr double kMostGroupsForSets = 10'000;
// With this many groups, one run of a fragment rarely sees a group twice, unless its rows lie together.
constexpr double kTooManyToShrink = 1'000'000;
// Nor is it worth summing fewer rows than this for each group.
constexpr double kFewestRowsPerGroup = 3;
// Summing by a join's keys may make this many times as many groups.
constexpr double kMostGrowthByLateJoins = 4;
// One thread merges this many rows sooner than many would if they had to be sent as text.
constexpr double kMostRowsForOneThread = 1'000'000;

// What values usually take in a batch.
constexpr double kBytesOfNumber = 3;
constexpr double kBytesOfText = 12;
// Partial results that the coordinator keeps may be this many times as large, if each byte stands for enough rows.
constexpr double kKeptFactor = 8;
constexpr double kRowsPerKeptByte = 2;

// A large set is cut into this many blocks, or fewer if their counts would otherwise be over kMostBlockCounts.
constexpr double kMostBlocks = 64;
constexpr double kMostBlockCounts = 20'000;
constexpr int kFewestBlockBits = 10;

// Whether the keys come from scans, and none of those is clustered by them.
bool LieScattered(OperatorPtr& input, const Keys& keys) {
  std::vector<KeySource> sources;
  for (const duckdb::Expression* key : keys) sources.append_range(FindKeySources(input, *key));
  return !sources.empty() && std::ranges::none_of(sources, [](const KeySource& source) {
    return IsClusteredBy(*source.scan, source.column);
  });
}

Keys GroupsOfEverySet(const LogicalAggregate& aggregate) {
  Keys groups;
  for (size_t i = 0; i < aggregate.groups.size(); ++i) {
    const auto has_group = [&](const duckdb::GroupingSet& set) { return set.contains(i); };
    if (std::ranges::all_of(aggregate.grouping_sets, has_group)) groups.push_back(aggregate.groups[i].get());
  }
  return groups;
}

// Whether the parts can compute the grouping sets themselves, and mark each row with the set that it belongs to.
bool CanKeepSetsApart(const LogicalAggregate& aggregate) {
  constexpr size_t kMaxMarkedGroups = 62;
  const auto& sets = aggregate.grouping_sets;
  const auto is_repeated = [&](const duckdb::GroupingSet& set) { return std::ranges::count(sets, set) > 1; };
  const auto has_twin = [&](const ExpressionPtr& group) {
    return std::ranges::count_if(aggregate.groups, [&](const ExpressionPtr& other) { return other->Equals(*group); }) >
           1;
  };
  return sets.size() > 1 && aggregate.groups.size() <= kMaxMarkedGroups && std::ranges::none_of(sets, is_repeated) &&
         std::ranges::none_of(aggregate.groups, has_twin) && ToleratesEmptyParts(aggregate);
}

double RowsOf(const LogicalOperator& op) { return static_cast<double>(op.estimated_cardinality); }

double BytesOf(const Keys& values) {
  double bytes = 0;
  for (const duckdb::Expression* value : values) {
    bytes += duckdb::TypeIsConstantSize(value->return_type.InternalType()) ? kBytesOfNumber : kBytesOfText;
  }
  return bytes;
}

// Null unless they all have the same.
const Expressions* ArgumentsOfDistincts(const LogicalAggregate& aggregate) {
  const Expressions* arguments = nullptr;
  for (const ExpressionPtr& expression : aggregate.expressions) {
    const auto& call = expression->Cast<BoundAggregateExpression>();
    if (!call.IsDistinct()) continue;
    if (arguments && !duckdb::Expression::ListEquals(*arguments, call.children)) return nullptr;
    arguments = &call.children;
  }
  return arguments;
}

const TableScanData* DrivingScanOf(LogicalOperator& op) {
  return op.children.empty() ? AsTableScan(op) : DrivingScanOf(*op.children[0]);
}

}  // namespace

Distribution Placer::PlaceAggregate(OperatorPtr& op) {
  auto& aggregate = op->Cast<LogicalAggregate>();
  OperatorPtr& child = aggregate.children[0];
  const Distribution input = PlaceChild(aggregate, 0);
  if (!input || MobilityOf(context_, aggregate) == Mobility::kCoordinatorOnly) return Gather(child, input);

  const double groups = EstimateGroups(context_, aggregate);
  aggregate.SetEstimatedCardinality(static_cast<uint64_t>(groups));
  if (input->FindIn(GroupsOfEverySet(aggregate))) return input->Renamed(aggregate.groups, aggregate.group_index);

  // Sets suit few groups only, since they cannot spill.
  Distincts distincts = IsFew(groups) && groups <= kMostGroupsForSets ? Distincts::kAsSets : Distincts::kAsGroups;
  if (distincts == Distincts::kAsSets && HasLargeSets(aggregate, groups)) {
    if (SpreadSets(aggregate, groups)) return Gather(child, input);
    distincts = Distincts::kAsGroups;
  }
  const std::optional<Keys> extra_groups = FindExtraGroups(context_, aggregate, distincts);
  double partial_rows = RowsOf(*child);
  if (extra_groups) partial_rows = std::min(partial_rows, groups * EstimateGroups(context_, *child, *extra_groups));
  const double row_bytes = BytesOf(KeysOf(aggregate.groups)) + BytesOf(KeysOf(aggregate.expressions)) +
                           BytesOf(extra_groups.value_or(Keys()));
  const double sent_rows = std::min(partial_rows * CountSenders(*child), RowsOf(*child));
  const bool is_little = IsFew(partial_rows) && SendsLittle(*child, sent_rows * row_bytes);
  if (!is_little && (!extra_groups || !extra_groups->empty()) && groups < kTooFewToSpread &&
      SpreadDistinctArguments(aggregate, *input)) {
    return Gather(child, input);
  }

  const Keys keys = WithoutVolatile(GroupsOfEverySet(aggregate));
  // A volatile group can route the rows once a first half has computed it.
  if (!is_little && !(extra_groups ? GroupsOfEverySet(aggregate) : keys).empty()) {
    const bool hardly_shrinks =
        partial_rows >= kTooManyToShrink ||
        (partial_rows >= kMostGroupsForSets && partial_rows * kFewestRowsPerGroup > RowsOf(*child));
    const bool sends_rows =
        !extra_groups || (hardly_shrinks && keys.size() == aggregate.groups.size() && LieScattered(child, keys));
    return MergeOnWorkers(aggregate, *input, sends_rows ? std::nullopt : std::optional(distincts), sent_rows);
  }
  const bool sets_apart = CanKeepSetsApart(aggregate);
  if (extra_groups) AddPartialAggregate(binder_, aggregate, distincts);
  const bool spreads_sets = !IsFew(partial_rows) && extra_groups && extra_groups->empty() && sets_apart;
  return spreads_sets ? SpreadGroupingSets(op) : Gather(child, input);
}

// Each sends a group once, since a worker's threads merge theirs.
double Placer::CountSenders(LogicalOperator& rows) {
  const TableScanData* driving = DrivingScanOf(rows);
  const auto workers = static_cast<double>(CountWorkers());
  return driving ? std::min<double>(workers, driving->scan.files_size()) : workers;
}

bool Placer::SendsLittle(LogicalOperator& rows, double bytes) const {
  const auto limit = static_cast<double>(options_.gathered_bytes);
  const TableScanData* driving = DrivingScanOf(rows);
  return bytes < limit || (options_.keeps_partials && driving && bytes < kKeptFactor * limit &&
                           bytes * kRowsPerKeptByte < static_cast<double>(RowsInFiles(*driving)));
}

// Without `distincts`, the rows travel as they are.
Distribution Placer::MergeOnWorkers(LogicalAggregate& aggregate, const Partitioning& input,
                                    std::optional<Distincts> distincts, double sent_rows) {
  OperatorPtr& child = aggregate.children[0];
  LateJoins late(binder_, aggregate, distincts ? kMostGrowthByLateJoins : HUGE_VAL);
  const bool has_routes = !late.empty() && late.EstimateRoutes() >= kTooFewToSpread;
  const double rows = distincts ? sent_rows * late.growth() : RowsOf(*child);
  const bool postpones = has_routes || (!late.empty() && rows <= kMostRowsForOneThread);
  if (postpones) late.Postpone();
  distincts ? AddPartialAggregate(binder_, aggregate, *distincts) : DropUnreadColumns(binder_, aggregate);
  if (!postpones) {
    const Keys keys = WithoutVolatile(GroupsOfEverySet(aggregate));
    return BringTogether(child, distincts ? Partitioning() : input, keys)
        .Renamed(aggregate.groups, aggregate.group_index);
  }
  const duckdb::BoundConstantExpression one_place(duckdb::Value::BOOLEAN(true));
  const Partitioning spread = BringTogether(child, {}, has_routes ? late.RoutingKeys() : Keys{&one_place});
  late.Restore();
  return spread.Renamed(aggregate.groups, aggregate.group_index);
}

bool Placer::HasLargeSets(LogicalAggregate& aggregate, double groups) {
  LogicalOperator& rows = *aggregate.children[0];
  double bytes = 0;
  for (const ExpressionPtr& expression : aggregate.expressions) {
    const auto& call = expression->Cast<BoundAggregateExpression>();
    if (!call.IsDistinct() || call.children.empty()) continue;
    const Keys values = KeysOf(call.children);
    const double sets = groups * CountSenders(rows);
    const auto domain = FindDomain(context_, *values[0], rows).value_or(pb::IntegerDomain());
    const double listed = std::min(RowsOf(rows), sets * EstimateGroups(context_, rows, values)) * BytesOf(values);
    bytes += domain.size() == 0 ? listed : std::min(listed, sets * domain.size() / 8);
  }
  // Those of different arguments could only be gathered as rows, which is worse.
  return bytes > 0 && !SendsLittle(rows, bytes) && aggregate.grouping_sets.size() <= 1 &&
         ArgumentsOfDistincts(aggregate);
}

// Cuts each set of integers into blocks of values, and counts each block where its parts meet.
bool Placer::SpreadSets(LogicalAggregate& aggregate, double groups) {
  OperatorPtr& child = aggregate.children[0];
  const duckdb::Expression& value = *ArgumentsOfDistincts(aggregate)->front();
  const std::optional<Keys> extra_groups = FindExtraGroups(context_, aggregate, Distincts::kAsSets);
  const uint32_t values = FindDomain(context_, value, *child).value_or(pb::IntegerDomain()).size();
  if (!extra_groups || !extra_groups->empty() || values == 0 || !value.return_type.IsIntegral() || value.IsVolatile()) {
    return false;
  }
  const auto blocks = static_cast<uint32_t>(std::clamp(kMostBlockCounts / groups, 2.0, kMostBlocks));
  const int bits = std::max<int>(std::bit_width((values - 1) / blocks), kFewestBlockBits);
  Expressions operands = ListOf(value.Copy());
  operands.push_back(
      duckdb::make_uniq<duckdb::BoundConstantExpression>(duckdb::Value::Numeric(value.return_type, bits)));
  aggregate.groups.push_back(Call(binder_, ">>", std::move(operands)));
  const uint64_t own_rows = aggregate.estimated_cardinality;
  aggregate.SetEstimatedCardinality(own_rows * blocks);
  AddPartialAggregate(binder_, aggregate, Distincts::kAsSets, bits);
  Partition(child, {}, WithoutVolatile(KeysOf(aggregate.groups)));
  AddEarlierMerge(binder_, aggregate);
  aggregate.groups.pop_back();
  aggregate.SetEstimatedCardinality(own_rows);
  return true;
}

// For sets that share no group. `op` is in two halves, of which the first groups by all the groups.
Distribution Placer::SpreadGroupingSets(OperatorPtr& op) {
  auto& merge = op->Cast<LogicalAggregate>();
  OperatorPtr& child = merge.children[0];
  auto& partial = child->Cast<LogicalAggregate>();
  const size_t groups = merge.groups.size();
  partial.grouping_sets = merge.grouping_sets;
  partial.groupings_index = binder_.GenerateTableIndex();
  partial.grouping_functions = merge.grouping_functions;
  std::ranges::copy(std::views::iota(size_t{0}, groups), std::back_inserter(partial.grouping_functions.emplace_back()));
  partial.group_stats.clear();
  Expressions marks = ColumnsOf(partial);
  marks.erase(marks.begin(), marks.end() - std::ssize(partial.grouping_functions));

  Partitioning spread = Partition(child, {}, KeysOf(merge.groups));
  // Where no part has run, the empty set lacks its row.
  if (child->estimated_cardinality == 0) return Gather(child, spread);

  Bindings bindings = merge.GetColumnBindings();
  std::vector<uint32_t> positions;
  const auto add_positions = [&](size_t first, size_t count) {
    positions.append_range(std::views::iota(static_cast<uint32_t>(first), static_cast<uint32_t>(first + count)));
  };
  add_positions(0, groups);
  add_positions(groups + marks.size(), merge.expressions.size());
  add_positions(groups, merge.grouping_functions.size());
  for (ExpressionPtr& mark : marks) merge.groups.push_back(std::move(mark));
  merge.grouping_sets.clear();
  merge.grouping_functions.clear();
  merge.group_stats.clear();
  merge.SetEstimatedCardinality(child->estimated_cardinality);
  return Rebind(op, spread.Renamed(merge.groups, merge.group_index), positions, std::move(bindings));
}

// Once equal arguments have met, each part can finish with its own, and only plain states are left to merge.
bool Placer::SpreadDistinctArguments(LogicalAggregate& aggregate, const Partitioning& input) {
  const auto keys = [&] { return WithoutVolatile(KeysOf(*ArgumentsOfDistincts(aggregate))); };
  if (aggregate.grouping_sets.size() > 1 || !FindExtraGroups(context_, aggregate, Distincts::kDisjoint) ||
      !ArgumentsOfDistincts(aggregate) || keys().empty()) {
    return false;
  }
  if (!input.FindIn(keys())) {
    LateJoins late(binder_, aggregate, HUGE_VAL);
    if (!late.empty()) late.Postpone();
    DropUnreadColumns(binder_, aggregate);
    BringTogether(aggregate.children[0], {}, keys());
    if (!late.empty()) late.Restore();
  }
  AddPartialAggregate(binder_, aggregate, Distincts::kDisjoint);
  return true;
}

}  // namespace varve::sql
