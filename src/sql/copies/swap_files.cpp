#include "sql/copies/swap_files.h"

#include "sql/copies/use_copies.h"
#include "sql/logical/plan_tree.h"
#include "sql/logical/statement_state.h"
#include "sql/prune/placement_groups.h"
#include "sql/summary/locate_keys.h"
#include "sql/summary/use_summaries.h"
#include "sql/watched_table.h"

namespace varve::sql {

bool UseDerivedFiles(duckdb::ClientContext& connection, Probes& probes, duckdb::LogicalOperator& plan) {
  const StatementContext& context = StatementState::Find(connection)->context;
  DerivedUse* derived = context.derived.get();
  if (!derived) return false;
  bool uses_any = false;
  ForEachOperator(plan, [&](duckdb::LogicalOperator& op) {
    TableScanData* data = AsTableScan(op);
    if (data && data->table) derived->NoteListed(*Unwatched(data->table), data->scan.files());
    if (!data || !data->conditions || data->scan.files().empty()) return;
    auto& scan = op.Cast<duckdb::LogicalGet>();
    std::optional<uint64_t> members;
    const auto use_summaries = [&](double share) {
      members = UseSummaries(connection, probes, plan, scan, share);
      if (!members) return false;
      data->placement_group = GroupOfSummaryScan(scan, derived->last_served());
      return true;
    };
    if (!UseCopies(*derived, scan, use_summaries) && (context.change || !LocateKeys(*derived, probes, *data))) return;
    uses_any = true;
    // The table's statistics say nothing about these files.
    data->conditions.reset();
    // An aggregate must expect as many values from sets as from so many rows.
    data->scan.set_estimated_rows(RowsInFiles(*data) + members.value_or(0));
    op.estimated_cardinality = std::min(op.estimated_cardinality, data->scan.estimated_rows());
  });
  return uses_any;
}

}  // namespace varve::sql
