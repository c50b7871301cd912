// Subplans with several readers, which are computed once: common table expressions, and the outer query of a correlated
// subquery.

#include "sql/aggregates/mobility.h"
#include "sql/estimates/cardinality.h"
#include "sql/logical/conclusions.h"
#include "sql/logical/join_sides.h"
#include "sql/split/exists_join.h"
#include "sql/split/placer.h"

namespace varve::sql {
namespace {

using duckdb::LogicalOperatorType;

void ReplaceReferences(OperatorPtr& op, duckdb::idx_t table, const LogicalEarlierResult& rows) {
  if (op->type == LogicalOperatorType::LOGICAL_CTE_REF && op->Cast<duckdb::LogicalCTERef>().cte_index == table) {
    op = rows.Alias(op->GetColumnBindings());
  }
  for (OperatorPtr& child : op->children) ReplaceReferences(child, table, rows);
}

// Within the subquery of another correlated join, such a leaf reads that join's keys.
template <typename Replace>
void ReplaceOuterKeys(OperatorPtr& op, const Replace& replace) {
  if (op->type == LogicalOperatorType::LOGICAL_DELIM_GET) {
    op = replace(op->Cast<duckdb::LogicalDelimGet>().table_index);
  } else if (op->type == LogicalOperatorType::LOGICAL_DELIM_JOIN) {
    ReplaceOuterKeys(op->children[op->Cast<duckdb::LogicalComparisonJoin>().delim_flipped], replace);
  } else {
    for (OperatorPtr& child : op->children) ReplaceOuterKeys(child, replace);
  }
}

// Than to shuffle: one table, of which many rows pass.
bool IsCheaperToScanAgain(duckdb::LogicalOperator& rows) {
  constexpr uint64_t kScannedPerShuffledRow = 32;
  duckdb::LogicalOperator* op = &rows;
  while (op->type == LogicalOperatorType::LOGICAL_PROJECTION || op->type == LogicalOperatorType::LOGICAL_FILTER) {
    op = op->children[0].get();
  }
  const TableScanData* data = AsTableScan(*op);
  return data != nullptr && rows.estimated_cardinality * kScannedPerShuffledRow > RowsInFiles(*data);
}

void MakePlain(duckdb::LogicalComparisonJoin& join) {
  join.type = LogicalOperatorType::LOGICAL_COMPARISON_JOIN;
  join.duplicate_eliminated_columns.clear();
  join.delim_flipped = false;
}

}  // namespace

Distribution Placer::PlaceCommonTable(OperatorPtr& op) {
  OperatorPtr& definition = op->children[0];
  if (recursion_depth_ > 0 || !IsSelfContained(*definition)) return PlaceOnCoordinator(*op);
  Distribution distribution = PlaceKeepingOrder(definition);
  if (IsSurelySmall(*definition)) distribution = Gather(definition, distribution);
  Materialize(definition, distribution, {});
  ReplaceReferences(op->children[1], op->Cast<duckdb::LogicalCTE>().table_index,
                    definition->Cast<LogicalEarlierResult>());
  const OperatorPtr still_on_path = std::exchange(op, std::move(op->children[1]));
  return Place(op);
}

// DuckDB runs the subquery once, over the distinct values that it takes from the outer query, and joins the two.
Distribution Placer::PlaceCorrelatedJoin(duckdb::LogicalComparisonJoin& join) {
  const size_t outer = join.delim_flipped;
  OperatorPtr& rows = join.children[outer];
  if (!IsSelfContained(join)) return PlaceOnCoordinator(join);
  if (JoinExistsDirectly(context_, join)) {
    MakePlain(join);
    TakeKeyStatistics(join);
    return PlaceJoin(join);
  }
  const bool scans_again = IsCheaperToScanAgain(*rows) && IsRepeatable(context_, *rows);
  if (!scans_again) {
    const Distribution distribution = PlaceChild(join, outer);
    Materialize(rows, distribution, WithoutVolatile(FindJoinKeys(join)[outer]));
  }

  ReplaceOuterKeys(join.children[1 - outer], [&](duckdb::idx_t table_index) {
    OperatorPtr keys =
        scans_again ? rows->Copy(context_) : rows->Cast<LogicalEarlierResult>().Alias(rows->GetColumnBindings());
    if (scans_again) PrepareEstimates(context_, *keys);
    auto distinct =
        duckdb::make_uniq<duckdb::LogicalAggregate>(table_index, binder_.GenerateTableIndex(), Expressions());
    for (const ExpressionPtr& column : join.duplicate_eliminated_columns) distinct->groups.push_back(column->Copy());
    PutAbove(keys, std::move(distinct));
    keys->SetEstimatedCardinality(
        static_cast<uint64_t>(EstimateGroups(context_, keys->Cast<duckdb::LogicalAggregate>())));
    keys->ResolveOperatorTypes();
    return keys;
  });
  MakePlain(join);
  self_filtered_.push_back(&join);
  Distribution result = PlaceJoin(join);
  self_filtered_.pop_back();
  return result;
}

}  // namespace varve::sql
