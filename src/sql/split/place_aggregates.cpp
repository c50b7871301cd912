// Aggregates. The parts of the input are summed where they are, if that shrinks them. What is left is merged by the
// coordinator if it is little, and otherwise among the workers.

#include <algorithm>
#include <bit>
#include <ranges>

#include "base/require.h"
#include "sql/aggregates/distinct_count.h"
#include "sql/aggregates/mobility.h"
#include "sql/aggregates/partial_aggregate.h"
#include "sql/aggregates/quantiles.h"
#include "sql/estimates/cardinality.h"
#include "sql/estimates/key_sources.h"
#include "sql/estimates/skimmed_scan.h"
#include "sql/fragment/own_keys.h"
#include "sql/fragment/whole_scan.h"
#include "sql/logical/conclusions.h"
#include "sql/logical/statement_state.h"
#include "sql/prune/placement_groups.h"
#include "sql/prune/pruning.h"
#include "sql/split/folding.h"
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
// A set or a list costs its sender and its reader about as much as this many plain rows would.
constexpr double kFewestRowsPerSet = 6;
// Summing by a join's keys may make this many times as many groups.
constexpr double kMostGrowthByLateJoins = 4;
// One thread merges this many rows sooner than many would if they had to be sent as text.
constexpr double kMostRowsForOneThread = 1'000'000;

// Uniting this much of sets or lists takes about as long as merging one row.
constexpr double kCollectedBytesPerRow = 24;

// What values usually take in a batch.
constexpr double kBytesOfNumber = 3;
constexpr double kBytesOfText = 12;
// Partial results that the coordinator keeps may be this many times as large.
constexpr double kKeptFactor = 8;
// It merges them for every query that uses them, a byte in about the time that a worker scans a quarter of these rows.
constexpr double kRowsPerKeptByte = 24;
constexpr double kAlwaysKeptBytes = 64 << 10;

// One thread merges and finishes at most this many groups, or collected values, in good time.
constexpr double kMostGroupsInOneBatch = 4'000'000;
constexpr double kMostValuesInOneBatch = 16'000'000;
// Where one small batch is expected, the coordinator takes the risk of this many times its usual limits.
constexpr double kRiskFactor = 32;

// A large set is cut into this many parts, or fewer if their counts would otherwise be over kMostPartCounts.
constexpr double kUsualParts = 64;
constexpr double kMostPartCounts = 1000;
// But a part of a hash set must fit one thread, even if all rows have different values.
constexpr double kMostRowsPerHashedPart = 1'000'000;
constexpr double kMostParts = 1024;
// Estimates of a join on ranges are far too high, so each of its rows is taken to have this many partners.
constexpr double kUsualPartnersInRange = 8;

const TableScanData* DrivingScanOf(LogicalOperator& op) {
  return op.children.empty() ? AsTableScan(op) : DrivingScanOf(*op.children[0]);
}

// Whether `op` reads `column` from a table that it looks up, and not from the rows that drive it.
bool IsLookedUp(LogicalOperator& op, duckdb::ColumnBinding column) {
  if (op.type == duckdb::LogicalOperatorType::LOGICAL_PROJECTION) {
    return std::ranges::any_of(ColumnsUsedBy(*op.expressions.at(column.column_index)),
                               [&](duckdb::ColumnBinding read) { return IsLookedUp(*op.children[0], read); });
  }
  if (op.children.empty()) return false;
  if (std::ranges::contains(op.children[0]->GetColumnBindings(), column)) return IsLookedUp(*op.children[0], column);
  return op.type == duckdb::LogicalOperatorType::LOGICAL_COMPARISON_JOIN && DrivingScanOf(*op.children[1]) != nullptr;
}

// Whether the keys come from scans, and none of those is clustered by them. A looked-up key is never taken to be so:
// its estimates are the least certain, and each plain row would have to be looked up after the shuffle, or carry its
// texts.
bool LieScattered(OperatorPtr& input, const Keys& keys) {
  std::vector<KeySource> sources;
  for (const duckdb::Expression* key : keys) {
    const auto is_looked_up = [&](duckdb::ColumnBinding column) { return IsLookedUp(*input, column); };
    if (std::ranges::any_of(ColumnsUsedBy(*key), is_looked_up)) return false;
    sources.append_range(FindKeySources(input, *key));
  }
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

// A group that some set replaces by NULL no longer tells where a row is.
Partitioning AfterGrouping(const Partitioning& input, const LogicalAggregate& aggregate) {
  const Keys lasting = GroupsOfEverySet(aggregate);
  Keys groups = KeysOf(aggregate.groups);
  std::ranges::replace_if(groups, [&](const auto* group) { return !std::ranges::contains(lasting, group); }, nullptr);
  return input.Renamed(groups, aggregate.group_index);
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

// Returns the arguments that every DISTINCT call has. Rows that differ in those never give one call the same values.
Keys SharedArgumentsOfDistincts(const LogicalAggregate& aggregate) {
  std::optional<Keys> shared;
  for (const ExpressionPtr& expression : aggregate.expressions) {
    const auto& call = expression->Cast<BoundAggregateExpression>();
    if (!call.IsDistinct()) continue;
    if (!shared) shared = KeysOf(call.children);
    std::erase_if(*shared, [&](const duckdb::Expression* key) {
      return std::ranges::none_of(call.children, [&](const ExpressionPtr& own) { return own->Equals(*key); });
    });
  }
  return shared.value_or(Keys());
}

bool HasQuantile(const LogicalAggregate& aggregate) {
  return std::ranges::any_of(aggregate.expressions, [](const ExpressionPtr& call) {
    return IsQuantileOfNumbers(call->Cast<BoundAggregateExpression>());
  });
}

// Whether it has a call that needs its argument's values, and not just a state of fixed size.
bool Collects(const LogicalAggregate& aggregate) {
  const auto is_distinct = [](const ExpressionPtr& call) {
    return call->Cast<BoundAggregateExpression>().IsDistinct();
  };
  return std::ranges::any_of(aggregate.expressions, is_distinct) || HasQuantile(aggregate);
}

// Gives a first half its WholeScan, if its groups are the aggregate's own.
void AllowWholeScan(PartialAggregate& partial, const LogicalAggregate& merge,
                    const std::optional<pb::WholeScan>& whole_scan) {
  if (partial.expressions.size() != merge.expressions.size()) return;
  partial.whole_scan = whole_scan;
  if (!whole_scan || !whole_scan->has_own_keys()) return;
  // Equal groups have become one there.
  const auto& key = merge.groups[whole_scan->own_keys().group()]->Cast<duckdb::BoundColumnRefExpression>();
  partial.whole_scan->mutable_own_keys()->set_group(key.binding.column_index);
}

}  // namespace

Distribution Placer::PlaceAggregate(OperatorPtr& op) {
  auto& aggregate = op->Cast<LogicalAggregate>();
  OperatorPtr& child = aggregate.children[0];
  const Distribution input = PlaceChild(aggregate, 0);
  if (!input || MobilityOf(context_, aggregate) == Mobility::kCoordinatorOnly) return Gather(child, input);

  double groups = std::min(EstimateGroups(context_, aggregate), static_cast<double>(options_.most_groups));
  aggregate.SetEstimatedCardinality(static_cast<uint64_t>(groups));
  if (input->FindIn(GroupsOfEverySet(aggregate))) return AfterGrouping(*input, aggregate);

  if (IsFew(groups) && GroupBeforeRanges(aggregate, groups)) return Gather(child, input);

  // A shuffle has already brought equal arguments together, as after a join by the counted key.
  if (groups < kTooFewToSpread && !options_.shuffles_all_groups &&
      input->FindIn(SharedArgumentsOfDistincts(aggregate)) && SpreadDistinctArguments(aggregate, *input)) {
    return GatherGroups(child, input, groups * CountSenders(*child) * BytesOf(KeysOf(aggregate.expressions)));
  }

  const auto are_few = [&](double count) { return aggregate.groups.empty() ? IsFew(count) : AreFewGroups(count); };
  const double group_bytes = BytesOf(KeysOf(aggregate.groups)) + BytesOf(KeysOf(aggregate.expressions));
  const bool keeps = PaysToKeep(*child, groups * group_bytes + CollectedBytes(aggregate, groups));
  if (!keeps && ListLeaders(op, groups)) return std::nullopt;
  const bool few_groups = are_few(groups) && groups <= kMostGroupsForSets;
  const std::optional<pb::WholeScan> whole_scan = keeps ? std::nullopt : ExpectWholeScan(aggregate, groups);
  // If it comes in one batch, only a little of it is sent.
  const auto is_worth_the_risk = [&](double rows, double bytes) {
    return whole_scan && (few_groups || whole_scan->leaders() != 0) && are_few(rows / kRiskFactor) &&
           bytes < kRiskFactor * static_cast<double>(options_.gathered_bytes);
  };
  // Sets and lists cannot spill, so they suit few groups, few rows, or groups that a shuffle divides.
  const bool has_few_values = whole_scan && !aggregate.groups.empty() && RowsOf(*child) <= kMostValuesInOneBatch;
  Distincts distincts =
      few_groups || has_few_values || CanShuffleSets(aggregate) ? Distincts::kAsSets : Distincts::kAsGroups;
  double collected_bytes = distincts == Distincts::kAsSets ? CollectedBytes(aggregate, groups) : 0;
  std::optional<Keys> extra_groups = FindExtraGroups(context_, aggregate, distincts);
  const bool all_are_exported = extra_groups && extra_groups->empty();
  if (few_groups && collected_bytes > 0 && !SendsLittle(*child, collected_bytes) &&
      !(all_are_exported && is_worth_the_risk(groups, collected_bytes)) && aggregate.grouping_sets.size() <= 1) {
    if (SpreadSets(aggregate, groups, whole_scan)) return Gather(child, input);
    // Those of different arguments could only be gathered as rows, which is worse.
    if (ArgumentsOfDistincts(aggregate) && !HasQuantile(aggregate)) {
      extra_groups = FindExtraGroups(context_, aggregate, distincts = Distincts::kAsGroups);
      collected_bytes = 0;
    }
  }
  const bool may_be_whole = whole_scan && extra_groups && extra_groups->empty();
  double partial_rows = RowsOf(*child);
  if (extra_groups) partial_rows = std::min(partial_rows, groups * EstimateGroups(context_, *child, *extra_groups));
  const double row_bytes = group_bytes + BytesOf(extra_groups.value_or(Keys()));
  const double sent_rows = std::min(partial_rows * CountSenders(*child), RowsOf(*child));
  const double sent_bytes = sent_rows * row_bytes + collected_bytes;
  const bool is_little = (are_few(partial_rows) && SendsLittle(*child, sent_bytes)) ||
                         (may_be_whole && is_worth_the_risk(partial_rows, sent_bytes));
  if (!is_little && (!extra_groups || !extra_groups->empty()) && groups < kTooFewToSpread &&
      SpreadDistinctArguments(aggregate, *input)) {
    return Gather(child, input);
  }

  const Keys keys = WithoutVolatile(GroupsOfEverySet(aggregate));
  // A volatile group can route the rows once a first half has computed it.
  if (!is_little && !(extra_groups ? GroupsOfEverySet(aggregate) : keys).empty()) {
    const bool hardly_shrinks = partial_rows >= kTooManyToShrink ||
                                (partial_rows >= kMostGroupsForSets &&
                                 std::max(partial_rows * kFewestRowsPerGroup,
                                          collected_bytes > 0 ? sent_rows * kFewestRowsPerSet : 0) > RowsOf(*child));
    const bool sends_rows = !extra_groups || (hardly_shrinks && !may_be_whole &&
                                              keys.size() == aggregate.groups.size() && LieScattered(child, keys));
    const auto by_unit = sends_rows || !extra_groups->empty() ? std::nullopt : ExpectWholeGroups(aggregate);
    return MergeOnWorkers(aggregate, *input, sends_rows ? std::nullopt : std::optional(distincts),
                          sent_rows + collected_bytes / kCollectedBytesPerRow, by_unit ? by_unit : whole_scan);
  }
  const bool could_shuffle = !keys.empty();
  const bool sets_apart = CanKeepSetsApart(aggregate);
  if (extra_groups) AllowWholeScan(AddPartialAggregate(binder_, aggregate, distincts), aggregate, whole_scan);
  const bool spreads_sets = !IsFew(partial_rows) && extra_groups && extra_groups->empty() && sets_apart;
  if (spreads_sets) return SpreadGroupingSets(op);
  return could_shuffle ? GatherGroups(child, input, sent_bytes) : Gather(child, input);
}

// Whether every DISTINCT and every quantile can travel as a set or a list, to the one worker that gets its group.
bool Placer::CanShuffleSets(LogicalAggregate& aggregate) {
  LogicalOperator& rows = *aggregate.children[0];
  if (!Collects(aggregate) || aggregate.groups.empty() || aggregate.grouping_sets.size() > 1 ||
      FindExtraGroups(context_, aggregate, Distincts::kAsSets) != Keys()) {
    return false;
  }
  // One group may have all the values, and its bitmaps must then fit.
  uint64_t bitmap_bytes = 0;
  for (const ExpressionPtr& expression : aggregate.expressions) {
    const auto& call = expression->Cast<BoundAggregateExpression>();
    if (call.IsDistinct()) bitmap_bytes += FindDomain(context_, *call.children[0], rows).value().size() / 8;
  }
  return bitmap_bytes <= RoomOnWorkers();
}

// Each sends a group once, since a worker's threads merge theirs.
double Placer::CountSenders(LogicalOperator& rows) {
  const TableScanData* driving = DrivingScanOf(rows);
  const auto workers = static_cast<double>(CountWorkers());
  if (!driving) return workers;
  // Without stealing, the scheduler could not take a gathered scan back, so each file goes to its owner.
  const SettingValues& settings = StatementState::Find(context_)->context.settings;
  if (const auto stealing = settings.find("work_stealing"); stealing != settings.end() && stealing->second == "off")
    return driving->unlisted ? workers : std::min<double>(workers, driving->scan.files_size());
  return std::min(workers, static_cast<double>(CountPlacementKeys(*driving)));
}

bool Placer::SendsLittle(LogicalOperator& rows, double bytes) const {
  const auto limit = static_cast<double>(options_.gathered_bytes);
  return bytes < limit || PaysToKeep(rows, bytes);
}

bool Placer::PaysToKeep(LogicalOperator& rows, double bytes) const {
  const TableScanData* driving = DrivingScanOf(rows);
  if (!options_.keeps_partials || !driving || bytes >= kKeptFactor * static_cast<double>(options_.gathered_bytes))
    return false;
  if (SkimsFiles(rows, driving->unlisted ? driving->unlisted->files : driving->scan.files_size())) return false;
  return bytes < std::max(kAlwaysKeptBytes, static_cast<double>(RowsInFiles(*driving)) / kRowsPerKeptByte);
}

std::optional<pb::WholeScan> Placer::ExpectWholeScan(LogicalAggregate& aggregate, double groups) {
  const bool gains = groups >= kTooFewToSpread || Collects(aggregate);
  const TableScanData* driving = DrivingScanOf(aggregate);
  if (!gains || groups > kMostGroupsInOneBatch || !driving || RowsInFiles(*driving) > options_.whole_scan_rows ||
      CountSenders(aggregate) > 1) {
    return std::nullopt;
  }
  return DescribeWholeScan(context_, path_);
}

std::optional<pb::WholeScan> Placer::ExpectWholeGroups(LogicalAggregate& aggregate) {
  std::optional<pb::OwnKeys> keys = FindOwnKeys(context_, aggregate);
  std::optional<pb::WholeScan> whole = keys ? DescribeWholeScan(context_, path_) : std::nullopt;
  if (whole) *whole->mutable_own_keys() = std::move(*keys);
  return whole;
}

// Without `distincts`, the rows travel as they are.
Distribution Placer::MergeOnWorkers(LogicalAggregate& aggregate, const Partitioning& input,
                                    std::optional<Distincts> distincts, double sent_rows,
                                    const std::optional<pb::WholeScan>& whole_scan) {
  OperatorPtr& child = aggregate.children[0];
  // A whole scan chooses among its own groups, and sends the texts of only a few.
  const bool chooses = whole_scan && (whole_scan->leaders() != 0 || !whole_scan->having().empty());
  // A summary's cells are grouped by several columns and flags of each side, whose estimate hides the growth.
  const bool makes_cells = options_.most_groups != UINT64_MAX;
  LateJoins late(binder_, aggregate, !distincts ? HUGE_VAL : chooses || makes_cells ? 0 : kMostGrowthByLateJoins);
  const bool has_routes = !late.empty() && late.EstimateRoutes() >= kTooFewToSpread;
  const double rows = distincts ? sent_rows * late.growth() : RowsOf(*child);
  // Many senders' groups are few enough for one thread once all workers have merged them by the joins' keys.
  const double merged_rows = RowsOf(aggregate) * late.growth();
  const bool merges_twice = !has_routes && rows > kMostRowsForOneThread && distincts == Distincts::kAsGroups &&
                            merged_rows <= std::min(kMostRowsForOneThread, rows / kFewestRowsPerGroup) &&
                            FindExtraGroups(context_, aggregate, *distincts) == Keys();
  const bool postpones = has_routes || (!late.empty() && (rows <= kMostRowsForOneThread || merges_twice));
  if (postpones) late.Postpone();
  std::optional<pb::Folding> folding;
  if (distincts) {
    AllowWholeScan(AddPartialAggregate(binder_, aggregate, *distincts), aggregate,
                   postpones ? std::nullopt : whole_scan);
  } else {
    folding = ProjectForShuffle(binder_, aggregate);
  }
  if (!postpones) {
    const Keys keys = WithoutVolatile(GroupsOfEverySet(aggregate));
    return AfterGrouping(BringTogether(child, distincts ? Partitioning() : input, keys, folding), aggregate);
  }
  if (merges_twice) {
    Partition(child, {}, KeysOf(aggregate.groups));
    AddEarlierMerge(binder_, aggregate);
  }
  const duckdb::BoundConstantExpression one_place(duckdb::Value::BOOLEAN(true));
  const Partitioning spread = BringTogether(child, {}, has_routes ? late.RoutingKeys() : Keys{&one_place}, folding);
  late.Restore();
  return AfterGrouping(spread, aggregate);
}

double Placer::CollectedBytes(LogicalAggregate& aggregate, double groups) {
  LogicalOperator& rows = *aggregate.children[0];
  double bytes = 0;
  for (const ExpressionPtr& expression : aggregate.expressions) {
    const auto& call = expression->Cast<BoundAggregateExpression>();
    const Keys values = KeysOf(call.children);
    if (IsQuantileOfNumbers(call)) bytes += RowsOf(rows) * BytesOf(values);
    if (!call.IsDistinct() || values.empty()) continue;
    const double sets = groups * CountSenders(rows);
    const auto domain = FindDomain(context_, *values[0], rows).value_or(pb::IntegerDomain());
    // A counted column may decide its groups, as a product does its brand.
    Keys with_groups = KeysOf(aggregate.groups);
    with_groups.append_range(values);
    const double members = std::min(sets * EstimateGroups(context_, rows, values),
                                    CountSenders(rows) * EstimateGroups(context_, rows, with_groups));
    const double listed = std::min(RowsOf(rows), members) * BytesOf(values);
    bytes += domain.size() == 0 ? listed : std::min(listed, sets * domain.size() / 8);
  }
  return bytes;
}

// Cuts each set into parts, and counts each part where its pieces meet. Any `late` join is made there too.
bool Placer::SpreadSets(LogicalAggregate& aggregate, double groups, const std::optional<pb::WholeScan>& whole_scan,
                        LateJoins* late) {
  OperatorPtr& child = aggregate.children[0];
  const std::optional<Keys> extra_groups = FindExtraGroups(context_, aggregate, Distincts::kAsParts);
  const TableScanData* driving = DrivingScanOf(*child);
  if (!extra_groups || !extra_groups->empty() || !ToleratesEmptyParts(aggregate)) return false;
  const bool is_hashed = std::ranges::any_of(aggregate.expressions, [&](const ExpressionPtr& expression) {
    const auto& call = expression->Cast<BoundAggregateExpression>();
    return call.IsDistinct() && FindDomain(context_, *call.children[0], *child).value().size() == 0;
  });
  const double scanned = driving ? static_cast<double>(RowsInFiles(*driving)) : 0;
  const double most_rows = late ? std::min(scanned * kUsualPartnersInRange, kMostParts * kMostRowsPerHashedPart)
                                : std::max(RowsOf(*child), scanned);
  const double parts = std::max(std::clamp(kMostPartCounts / groups, 2.0, kUsualParts),
                                is_hashed ? most_rows / kMostRowsPerHashedPart : 0);
  // Rows that are in a shuffle already are better left there, if equal values have met.
  if (parts > kMostParts || (is_hashed && !driving && ArgumentsOfDistincts(aggregate))) return false;
  const int bits = std::bit_width(static_cast<uint32_t>(parts) - 1);
  auto part = duckdb::make_uniq<duckdb::BoundConstantExpression>(duckdb::Value::UINTEGER(0));
  // It must be a column of its own.
  if (std::ranges::any_of(aggregate.groups, [&](const ExpressionPtr& group) { return group->Equals(*part); }))
    return false;
  if (late) late->Postpone();
  aggregate.groups.push_back(std::move(part));
  const uint64_t own_rows = aggregate.estimated_cardinality;
  AllowWholeScan(AddPartialAggregate(binder_, aggregate, Distincts::kAsParts, bits), aggregate, whole_scan);
  aggregate.SetEstimatedCardinality(own_rows << bits);
  Keys routes = late ? late->RoutingKeys() : WithoutVolatile(KeysOf(aggregate.groups));
  if (late) routes.push_back(aggregate.groups.back().get());
  const Partitioning spread = Partition(child, {}, routes);
  if (late) {
    ExpressionPtr part_column = std::move(aggregate.groups.back());
    late->Restore();
    aggregate.groups.push_back(std::move(part_column));
  }
  // A count is about to replace each part of a set, so all pieces of that part must be in one partition.
  const bool are_parts_whole = spread.FindIn(KeysOf(aggregate.groups)).has_value();
  VARVE_REQUIRE(are_parts_whole);
  AddEarlierMerge(binder_, aggregate);
  aggregate.groups.pop_back();
  aggregate.SetEstimatedCardinality(own_rows);
  return true;
}

// The workers group by the join's keys, shuffle those groups, join them, and merge what they can of the result.
bool Placer::GroupBeforeRanges(LogicalAggregate& aggregate, double groups) {
  LateJoins late = LateJoins::OnRanges(binder_, aggregate);
  if (late.empty()) return false;
  if (Collects(aggregate)) return SpreadSets(aggregate, groups, std::nullopt, &late);
  if (FindExtraGroups(context_, aggregate, Distincts::kAsGroups) != Keys() || !ToleratesEmptyParts(aggregate))
    return false;
  late.Postpone();
  AddPartialAggregate(binder_, aggregate, Distincts::kAsGroups);
  Partition(aggregate.children[0], {}, KeysOf(aggregate.groups));
  late.Restore();
  AddEarlierMerge(binder_, aggregate);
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
  TakeKeyStatistics(partial);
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
  TakeKeyStatistics(merge);
  merge.SetEstimatedCardinality(child->estimated_cardinality);
  return Rebind(op, AfterGrouping(spread, merge), positions, std::move(bindings));
}

// Once equal arguments have met, each part can finish with its own, and only plain states are left to merge.
bool Placer::SpreadDistinctArguments(LogicalAggregate& aggregate, const Partitioning& input) {
  const auto keys = [&] { return WithoutVolatile(SharedArgumentsOfDistincts(aggregate)); };
  if (aggregate.grouping_sets.size() > 1 || !FindExtraGroups(context_, aggregate, Distincts::kDisjoint) ||
      keys().empty()) {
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
