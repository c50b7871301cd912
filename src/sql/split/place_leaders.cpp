// An aggregate under a top-N, of which the workers first send only their leading groups. See leaders.h.

#include <algorithm>
#include <cmath>
#include <ranges>

#include "sql/aggregates/mobility.h"
#include "sql/estimates/cardinality.h"
#include "sql/fragment/whole_scan.h"
#include "sql/logical/plan_copy.h"
#include "sql/split/leaders.h"
#include "sql/split/placer.h"

namespace varve::sql {
namespace {

using duckdb::LogicalAggregate;
using duckdb::LogicalOperator;

// With skewed keys, the sum of all lists' last values is then well below the last winner's.
constexpr uint64_t kListedPerWinner = 6;
constexpr uint64_t kShortestList = 400;
constexpr double kLongestWholeList = 16'000;

// These are nanoseconds of CPU, from journal/leaders-first.md.
constexpr double kCostOfSentGroup = 80;
constexpr double kCostOfListedGroup = 250;
constexpr double kCostOfCollectedByte = 12;
constexpr double kCostOfRowInFile = 0.3;
constexpr double kCostOfFilteredRow = 1.5;
constexpr double kCostOfGroupedRow = 4;
constexpr double kCostOfSender = 700'000;
// So often a list lacks a candidate, and the table is scanned a second time.
constexpr double kRiskOfSecondScan = 0.5;
// With fewer, a filter on one of several keys leaves most of the rows.
constexpr double kFewestGroupsPerWinner = 20;

// Leading groups have more than their share of the rows.
double ShareOfRows(double share_of_groups) { return std::sqrt(std::min(share_of_groups, 1.0)); }

bool HasUnion(LogicalOperator& plan) {
  return plan.type == duckdb::LogicalOperatorType::LOGICAL_UNION ||
         std::ranges::any_of(plan.children, [](OperatorPtr& child) { return HasUnion(*child); });
}

LogicalOperator& LeftmostLeaf(LogicalOperator& op) { return op.children.empty() ? op : LeftmostLeaf(*op.children[0]); }

}  // namespace

std::optional<pb::LeaderLists> Placer::ChooseLists(LogicalAggregate& aggregate, const Ranking& ranking, double groups,
                                                   bool lists_all) {
  LogicalOperator& child = *aggregate.children[0];
  const TableScanData* driving = AsTableScan(LeftmostLeaf(child));
  if (driving == nullptr || options_.gathered_rows == 0 || !short_cuts_.Allows("leading_groups")) return std::nullopt;
  pb::LeaderLists lists;
  lists.set_length(std::max(kShortestList, kListedPerWinner * ranking.winners));
  lists.set_nulls_first(ranking.nulls_first);
  if (short_cuts_.Forces("leading_groups")) return lists;

  const double senders = CountSenders(child);
  const auto rows = static_cast<double>(child.estimated_cardinality);
  const double rescanning = static_cast<double>(RowsInFiles(*driving)) * kCostOfRowInFile + senders * kCostOfSender +
                            rows * (lists_all ? kCostOfFilteredRow : kCostOfGroupedRow);
  const double risk = lists_all ? kRiskOfSecondScan : 1;
  // A worker with few rows is the likeliest to lack a candidate, which only a whole list can show.
  const double whole = lists_all ? std::min(rescanning * risk / (senders * kCostOfListedGroup), kLongestWholeList) : 0;
  lists.set_whole_length(static_cast<uint32_t>(whole));
  const double listed = senders * (groups <= whole ? groups : std::min<double>(groups, lists.length()));
  if (senders <= 1 || !IsFew(listed) || groups < kFewestGroupsPerWinner * static_cast<double>(ranking.winners))
    return std::nullopt;
  const double sending =
      std::min(groups * senders, rows) * kCostOfSentGroup + CollectedBytes(aggregate, groups) * kCostOfCollectedByte;
  // The second scan is filtered by only one of the keys.
  const auto values_of = [&](const ExpressionPtr& key) { return EstimateGroups(context_, child, {key.get()}); };
  const double values = lists_all ? 0 : std::ranges::max(aggregate.groups | std::views::transform(values_of));
  const double sending_still =
      lists_all ? 0 : sending * ShareOfRows(static_cast<double>(ranking.winners) / std::min(groups, values));
  if (listed * kCostOfListedGroup + rescanning * risk + sending_still >= sending) return std::nullopt;
  return lists;
}

bool Placer::ListLeaders(OperatorPtr& op, double& groups) {
  auto& aggregate = op->Cast<LogicalAggregate>();
  const std::optional<Ranking> ranking = aggregate.groups.empty() ? std::nullopt : FindRanking(path_);
  if (!ranking) return false;
  // Sets and lists of values are too dear to collect for groups that lose.
  const bool lists_all = FindExtraGroups(context_, aggregate, Distincts::kAsGroups) == Keys();
  const std::optional<pb::LeaderLists> form = ChooseLists(aggregate, *ranking, groups, lists_all);
  if (!form || !aggregate.grouping_functions.empty() || HasUnion(*op) || !IsRepeatable(context_, *op->children[0]) ||
      MobilityOf(context_, *op) != Mobility::kRepeatable || !DescribeWholeScan(context_, path_)) {
    return false;
  }
  OperatorPtr copy = CopyPlan(*op);
  if (!copy) return false;
  auto& merge = copy->Cast<LogicalAggregate>();
  if (!lists_all) merge.expressions.clear();
  PartialAggregate& partial = AddPartialAggregate(binder_, merge, Distincts::kAsGroups);
  // If equal groups have become one, the candidates' keys would be in other places.
  if (partial.groups.size() != aggregate.groups.size()) return false;
  SendLists(partial, *form, aggregate.expressions[ranking->aggregate]->Copy());
  NoteTaken("leading_groups");
  OperatorPtr& lists = merge.children[0];
  Gather(lists, Partitioning());
  Stage& stage = *GatheredStage(*lists);
  std::optional<Candidates> candidates = Candidates{.count = ranking->winners, .are_whole = true};
  if (steps_.runs()) candidates = FindCandidates(context_, stage, *ranking);
  if (candidates && candidates->are_whole && lists_all) {
    stage.PutBack(std::move(candidates->rows));
    merge.SetEstimatedCardinality(candidates->count);
    op = std::move(copy);
    return true;
  }
  stage.Close();
  if (!candidates) return false;
  const double share = KeepCandidates(context_, aggregate, *candidates, stage.plan().types);
  groups = std::max({groups * share, static_cast<double>(candidates->count), 1.0});
  aggregate.SetEstimatedCardinality(static_cast<uint64_t>(groups));
  LogicalOperator& rows = *aggregate.children[0];
  rows.SetEstimatedCardinality(
      static_cast<uint64_t>(static_cast<double>(rows.estimated_cardinality) * ShareOfRows(share)));
  return false;
}

}  // namespace varve::sql
