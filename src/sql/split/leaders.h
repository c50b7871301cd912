#pragma once

#include <duckdb/planner/operator/logical_aggregate.hpp>

#include <optional>
#include <span>

#include "sql/aggregates/partial_aggregate.h"
#include "sql/split/stage.h"

// A top-N by a sum or a count, over groups that many workers have parts of. Each part sends only a list of its leading
// groups, with bounds on those that it left out. That mostly proves which few groups can win.
namespace varve::sql {

// A top-N that wants the groups with the highest values of one aggregate.
struct Ranking {
  size_t aggregate = 0;
  uint64_t winners = 0;
  bool nulls_first = false;
};

// `path` goes down from the plan's root to an aggregate.
std::optional<Ranking> FindRanking(std::span<duckdb::LogicalOperator* const> path);

// Makes `partial` send such lists. `rank` is the ranking's aggregate.
void SendLists(PartialAggregate& partial, pb::LeaderLists lists, ExpressionPtr rank);

// The groups that may win. All others have been proved to lose.
struct Candidates {
  std::string rows;  // A batch of their rows in all the lists.
  uint64_t count = 0;
  bool are_whole = false;  // No list has left any of them out, so merging `rows` gives their aggregates.
};

// Reads all the lists of `stage`. Gives nothing if a group that is in none of them could still win.
std::optional<Candidates> FindCandidates(duckdb::ClientContext& context, Stage& stage, const Ranking& ranking);

// Filters the input of `aggregate`, which has no union, by the candidates' values of one group, so that only whole
// groups are dropped. `types` are those of the lists. Gives the share of that group's values that is left.
double KeepCandidates(duckdb::ClientContext& context, duckdb::LogicalAggregate& aggregate, const Candidates& candidates,
                      const Types& types);

}  // namespace varve::sql
