#include "sql/kernels/choice.h"

#include <duckdb/planner/operator/logical_cte.hpp>

#include "sql/kernels/shortlist.h"
#include "sql/logical/statement_short_cuts.h"

namespace varve::sql::kernels {

bool IsAllowed(duckdb::ClientContext& context) {
  const StatementState* statement = StatementState::Find(context);
  if (statement == nullptr) return true;
  const auto setting = statement->context.settings.find(kSetting);
  return (setting == statement->context.settings.end() || setting->second == "on") &&
         ShortCuts::Of(statement->context.settings).Allows("kernels");
}

bool IsAllowed(duckdb::ClientContext& context, duckdb::LogicalOperator& root) {
  if (!IsAllowed(context)) return false;
  const ShortCuts short_cuts = ShortCutsOf(context);
  if (!short_cuts.forbids_any()) return true;
  duckdb::LogicalOperator* driving = &root;
  while (!driving->children.empty()) driving = driving->children[0].get();
  if (AsTableScan(*driving) == nullptr) return short_cuts.Allows("flat_operators");
  const std::optional<Pipeline> pipeline = ChoosePath(root).pipeline;
  return !pipeline || std::ranges::all_of(ShortCutsIn(*pipeline), [&](ShortCut cut) { return short_cuts.Allows(cut); });
}

std::vector<ShortCut> ShortCutsIn(const Pipeline& pipeline) {
  std::vector<ShortCut> cuts = {"kernels"};
  if (pipeline.top_rows != 0) cuts.push_back(ShortCut("top_rows"));
  for (const Relation& relation : pipeline.relations) {
    if (relation.band_value) cuts.push_back(ShortCut("bands"));
    if (relation.pair_test) cuts.push_back(ShortCut("pair_tests"));
  }
  return cuts;
}

Choice ChoosePath(duckdb::LogicalOperator& root) {
  auto whole = root.type == duckdb::LogicalOperatorType::LOGICAL_TOP_N ? MakeTopRows(root) : MakePipeline(root);
  if (whole) return {.pipeline = std::move(*whole)};
  size_t depth = 1;
  for (duckdb::LogicalOperator* op = &root; !op->children.empty(); op = op->children[0].get(), ++depth) {
    auto lower = MakePipeline(*op->children[0]);
    if (!lower || lower->aggregates_rows || lower->outputs.empty()) continue;
    // Handing rows over is repaid by not building a table's index for each query.
    if (std::ranges::none_of(lower->relations | std::views::drop(1), &Relation::scan)) break;
    return {std::move(*lower), depth, std::move(whole.error())};
  }
  return {.reason = std::move(whole.error())};
}

Choice ChooseGrouping(duckdb::LogicalOperator& root) {
  std::vector<duckdb::LogicalOperator*> path;
  for (auto* op = &root; !op->children.empty(); op = op->children[0].get()) {
    // Operators below these may read what they provide.
    if (op->type == duckdb::LogicalOperatorType::LOGICAL_DELIM_JOIN || dynamic_cast<duckdb::LogicalCTE*>(op)) break;
    path.push_back(op);
  }
  while (!path.empty() && !GroupsRows(*path.back())) path.pop_back();
  if (path.empty()) return {};
  auto pipeline = MakeGrouping(*path.back());
  if (!pipeline) return {.reason = std::move(pipeline.error())};
  pipeline->shortlist = FindShortlist(path);
  return {std::move(*pipeline), path.size() - 1};
}

std::string DescribePath(bool allowed, duckdb::LogicalOperator& root) {
  if (!allowed) return fmt::format("  Path: general, since {} is off", kSetting);
  const Choice choice = ChoosePath(root);
  if (!choice.pipeline) return "  Path: general, since " + choice.reason;
  return choice.depth == 0 ? "  Path: fused" : "  Path: fused look-ups, then general, since " + choice.reason;
}

}  // namespace varve::sql::kernels
