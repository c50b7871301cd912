#pragma once

#include <duckdb/planner/operator/list.hpp>

#include <array>
#include <vector>

#include "sql/aggregates/partial_aggregate.h"
#include "sql/logical/partitioning.h"
#include "sql/logical/statement_short_cuts.h"
#include "sql/split/late_joins.h"
#include "sql/split/options.h"
#include "sql/split/steps.h"

namespace varve::sql {

struct Ranking;

// The walk that decides where each operator runs. Going up from the scans, it starts a stage wherever rows must move,
// and plans on with the size that the stage turned out to have. The driving leaf of a subplan in parts is its leftmost.
class Placer {
 public:
  Placer(duckdb::Binder& binder, Steps& steps, const SplitOptions& options)
      : binder_(binder),
        context_(binder.context),
        steps_(steps),
        options_(options),
        short_cuts_(ShortCutsOf(binder.context)),
        self_filtered_(options.narrowed_joins) {}

  // Leaves in `plan` what the coordinator runs last.
  void PlaceQuery(OperatorPtr& plan, std::span<const size_t> cluster_keys);

 private:
  // placer.cpp. Each Place rewrites a subplan, keeps its bindings, and tells where it runs.
  Distribution Place(OperatorPtr& op);
  Distribution PlaceOperator(OperatorPtr& op);
  Distribution PlaceChild(duckdb::LogicalOperator& op, size_t child);
  Distribution PlaceKeepingOrder(OperatorPtr& op);
  Distribution PlaceOnCoordinator(duckdb::LogicalOperator& op);
  Distribution PlaceRowByRow(duckdb::LogicalOperator& op);
  Distribution PlaceLimit(duckdb::LogicalOperator& op);
  // Makes `op` whole.
  Distribution Gather(OperatorPtr& op, const Distribution& distribution);
  // Gathers partial groups that are expected to take `bytes`. If they prove far larger, the statement starts again.
  Distribution GatherGroups(OperatorPtr& op, const Distribution& distribution, double bytes);
  // Shuffles `op` unless it is partitioned by exactly `keys`.
  Partitioning Partition(OperatorPtr& op, const Partitioning& now, const Keys& keys,
                         const std::optional<pb::Folding>& folding = {});
  // Makes rows that agree in all `candidates` meet.
  Partitioning BringTogether(OperatorPtr& op, const Partitioning& now, const Keys& candidates,
                             const std::optional<pb::Folding>& folding = {});
  std::vector<size_t> ChooseKeys(duckdb::LogicalOperator& op, const Keys& candidates);
  // Computes a placed subplan once and for all. If it is to be shuffled, then by `candidates`, if there are any.
  Distribution Materialize(OperatorPtr& op, const Distribution& distribution, const Keys& candidates);
  // Makes `op` a single part on the workers, if it is whole and small enough to send.
  Distribution SendToWorkers(OperatorPtr& op, const Distribution& distribution);
  // Ends the stage, after which its columns at `positions` go by `bindings`.
  Distribution Rebind(OperatorPtr& op, const Partitioning& now, const std::vector<uint32_t>& positions,
                      Bindings bindings);
  Keys WithoutVolatile(Keys keys);
  bool IsFew(double rows) const { return rows < static_cast<double>(options_.gathered_rows); }
  bool AreFewGroups(double groups) const { return IsFew(groups) && !options_.shuffles_all_groups; }
  bool IsSurelySmall(duckdb::LogicalOperator& op) const;

  // place_aggregates.cpp
  Distribution PlaceAggregate(OperatorPtr& op);
  bool CanShuffleSets(duckdb::LogicalAggregate& aggregate);
  double CountSenders(duckdb::LogicalOperator& rows);
  // Whether the coordinator should merge partial results of this size.
  // Whether later queries gain by partial results of that size.
  bool PaysToKeep(duckdb::LogicalOperator& rows, double bytes) const;
  bool SendsLittle(duckdb::LogicalOperator& rows, double bytes) const;
  // Nothing unless one batch is expected to cover all rows of `aggregate`, and that gains something.
  std::optional<pb::WholeScan> ExpectWholeScan(duckdb::LogicalAggregate& aggregate, double groups);
  std::optional<pb::WholeScan> ExpectWholeGroups(duckdb::LogicalAggregate& aggregate);
  Distribution MergeOnWorkers(duckdb::LogicalAggregate& aggregate, const Partitioning& input,
                              std::optional<Distincts> distincts, double sent_rows,
                              const std::optional<pb::WholeScan>& whole_scan);
  // Of the sets and the quantiles' values that the parts would send.
  double CollectedBytes(duckdb::LogicalAggregate& aggregate, double groups);
  bool SpreadSets(duckdb::LogicalAggregate& aggregate, double groups, const std::optional<pb::WholeScan>& whole_scan,
                  LateJoins* late = nullptr);
  // If it returns true, the child of `aggregate` is ready to be gathered. See LateJoins::OnRanges.
  bool GroupBeforeRanges(duckdb::LogicalAggregate& aggregate, double groups);
  Distribution SpreadGroupingSets(OperatorPtr& op);
  bool SpreadDistinctArguments(duckdb::LogicalAggregate& aggregate, const Partitioning& input);

  // place_leaders.cpp
  // Nothing unless they pay. With `lists_all` they have all the aggregates, and otherwise a second scan is certain.
  std::optional<pb::LeaderLists> ChooseLists(duckdb::LogicalAggregate& aggregate, const Ranking& ranking, double groups,
                                             bool lists_all);
  // True if `op` has become a merge on the coordinator. Otherwise it may have been left with fewer `groups`.
  bool ListLeaders(OperatorPtr& op, double& groups);

  // place_groups.cpp
  Distribution PlaceDistinct(duckdb::LogicalDistinct& distinct);
  Distribution PlaceWindow(OperatorPtr& op);
  std::array<Distribution, 2> PlaceSetInputs(duckdb::LogicalOperator& op);
  Distribution PlaceUnion(OperatorPtr& op);
  Distribution PlaceSetComparison(duckdb::LogicalSetOperation& comparison);

  // place_sort.cpp
  Distribution PlaceSort(OperatorPtr& op);
  void PlaceClustered(OperatorPtr& plan, Distribution rows, std::span<const size_t> keys);
  // Gives the leaf that has the sort keys of some thousand of `rows`, if their estimate is right.
  OperatorPtr SampleKeys(OperatorPtr rows, std::span<const duckdb::BoundOrderByNode> orders);
  // Makes each partition one range of the keys, unless the rows are few.
  bool ShuffleByRanges(OperatorPtr& child, Distribution& input, std::span<const duckdb::BoundOrderByNode> orders);

  // place_joins.cpp
  Distribution PlaceJoin(duckdb::LogicalOperator& join);
  // Side `first` has been `placed`.
  Distribution PlaceJoinInSteps(duckdb::LogicalOperator& join, size_t first, const Distribution& placed);
  std::optional<size_t> FindRepeatedSide(duckdb::LogicalOperator& join);
  bool FitsEveryWorker(duckdb::LogicalOperator& op) const;
  bool IsBroadcastCheaper(duckdb::LogicalOperator& join, size_t side);
  Distribution Broadcast(duckdb::LogicalOperator& join, size_t side, Partitioning other);
  void AddNullWitness(duckdb::LogicalComparisonJoin& join);
  uint64_t CountWorkers();
  // The bytes that the warehouse's smallest worker can spare for something that cannot spill.
  uint64_t RoomOnWorkers() const;

  // place_join_filters.cpp
  bool BoundsClusteredScan(duckdb::LogicalOperator& join, size_t side) const;
  void PruneByRepeatedSide(duckdb::LogicalOperator& join, size_t side);
  void PruneFiles(OperatorPtr keys, duckdb::ExpressionType comparison, duckdb::LogicalGet& scan,
                  duckdb::ColumnBinding column);
  void FilterByKeys(duckdb::LogicalOperator& join, size_t side);

  // place_shared.cpp
  Distribution PlaceCommonTable(OperatorPtr& op);
  Distribution PlaceCorrelatedJoin(duckdb::LogicalComparisonJoin& join);

  duckdb::Binder& binder_;
  duckdb::ClientContext& context_;
  Steps& steps_;
  SplitOptions options_;
  const ShortCuts short_cuts_;
  // Joins whose second side is made from the keys of the first, and so needs no filter.
  std::vector<const duckdb::LogicalOperator*> self_filtered_;
  std::vector<duckdb::LogicalOperator*> path_;  // Those that are being placed, from the top down.
  int recursion_depth_ = 0;
  uint64_t workers_ = 0;  // 0 until it is needed.
};

// Whether it reads a table, or rows that are on the workers.
bool InvolvesWorkers(duckdb::LogicalOperator& plan);
// Whether it can run alone, without rows that an operator above it provides.
bool IsSelfContained(duckdb::LogicalOperator& plan);

}  // namespace varve::sql
