#include "sql/split/join_turns.h"

#include <duckdb/planner/operator/logical_comparison_join.hpp>

#include <algorithm>

#include "sql/estimates/key_sources.h"
#include "sql/logical/join_sides.h"
#include "sql/split/look_ups.h"

namespace varve::sql {
namespace {

using duckdb::LogicalOperator;
using duckdb::LogicalOperatorType;

void FindTurnsOfSide(LogicalOperator& join, size_t side, JoinTurns& turns);

// `choose` gives the input of a join that should go left.
void FindTurnsBelow(LogicalOperator& op, const auto& choose, JoinTurns& turns) {
  if (op.type == LogicalOperatorType::LOGICAL_PROJECTION || op.type == LogicalOperatorType::LOGICAL_FILTER) {
    return FindTurnsBelow(*op.children[0], choose, turns);
  }
  if (op.type != LogicalOperatorType::LOGICAL_COMPARISON_JOIN) return;
  const size_t left = choose(op);
  if (!DistributesOver(op, left)) return;
  if (left == 1) turns.push_back(&op);
  FindTurnsBelow(*op.children[left], choose, turns);
  FindTurnsOfSide(op, 1 - left, turns);
}

void FindTurnsOfSide(LogicalOperator& join, size_t side, JoinTurns& turns) {
  const Keys keys = FindJoinKeys(join)[side];
  const auto sources = keys.empty() ? std::vector<KeySource>() : FindKeySources(join.children[side], *keys[0]);
  if (sources.size() != 1) return;
  const auto with_keys = [&](LogicalOperator& op) -> size_t { return Contains(*op.children[1], sources[0].scan); };
  FindTurnsBelow(*join.children[side], with_keys, turns);
}

}  // namespace

JoinTurns FindTurns(LogicalOperator& join, size_t side) {
  JoinTurns turns;
  const auto larger = [](LogicalOperator& op) -> size_t {
    return RowsOfLargestTable(*op.children[1]) > RowsOfLargestTable(*op.children[0]);
  };
  FindTurnsBelow(*join.children[1 - side], larger, turns);
  FindTurnsOfSide(join, side, turns);
  return turns;
}

void Turn(LogicalOperator& root, const JoinTurns& turns) {
  for (size_t child = 0; child < root.children.size(); ++child) {
    KeepingProjection(root, child, [&] { Turn(*root.children[child], turns); });
  }
  if (std::ranges::contains(turns, &root)) SwapSides(root);
}

}  // namespace varve::sql
