#include "sql/bind/changed_table.h"

#include <duckdb/main/client_context.hpp>
#include <duckdb/planner/logical_operator_visitor.hpp>
#include <duckdb/planner/operator/list.hpp>

#include "catalog/files/masked_file.h"
#include "sql/aggregates/mobility.h"
#include "sql/bind/changed_keys.h"
#include "sql/bind/source_columns.h"
#include "sql/logical/plan_tree.h"
#include "sql/logical/statement_state.h"

namespace varve::sql {
namespace {

using duckdb::LogicalOperator;
using duckdb::LogicalOperatorType;

class WatchedTable final : public catalog::Table {
 public:
  WatchedTable(std::shared_ptr<ChangeScan> scan, std::shared_ptr<const catalog::Table> table)
      : scan_(std::move(scan)), table_(std::move(table)) {}

  const catalog::TableDefinition& definition() const override { return table_->definition(); }
  std::optional<catalog::Version> last_change() const override { return std::nullopt; }
  uint64_t row_count() const override { return table_->row_count(); }
  uint64_t file_count() const override { return table_->file_count(); }
  const catalog::TableFiles& files() const override { return table_->files(); }

  // Without bounds, so that the optimiser keeps the conditions that only rows yet to come could meet.
  catalog::pb::ColumnStats Summarize(catalog::ColumnId column) const override {
    catalog::pb::ColumnStats stats;
    stats.set_distinct_count(table_->Summarize(column).distinct_count());
    return stats;
  }

  std::vector<catalog::LiveFile> Prune(const catalog::Predicate& conditions) const override {
    catalog::Predicate predicate = scan_->keys;
    predicate.children.push_back(conditions);
    scan_->reads.children.push_back(predicate);
    std::vector<catalog::LiveFile> files;
    for (catalog::LiveFile& live : table_->Prune(predicate)) {
      if (scan_->only_files && !scan_->only_files->contains(live.file.id())) continue;
      if (deletes_every_match && live.match == catalog::Match::kAll) {
        scan_->deleted_unread.emplace(live.file.id(), live);
      } else {
        scan_->scanned.emplace(catalog::DataId(live.file), live);
        files.push_back(std::move(live));
      }
    }
    return files;
  }

  bool deletes_every_match = false;

 private:
  const std::shared_ptr<ChangeScan> scan_;
  const std::shared_ptr<const catalog::Table> table_;
};

// Whether pruning sees every condition that the plan puts on its rows.
bool IsFilteredScan(LogicalOperator& op) {
  if (op.type == LogicalOperatorType::LOGICAL_ORDER_BY || op.type == LogicalOperatorType::LOGICAL_PROJECTION) {
    return IsFilteredScan(*op.children[0]);
  }
  return AsTableScan(op.type == LogicalOperatorType::LOGICAL_FILTER ? *op.children[0] : op) != nullptr;
}

// Beside the steps that a worker may repeat, these: they only tie a statement together, or make the same rows each
// time.
bool GivesSameRows(LogicalOperator& op) {
  using enum LogicalOperatorType;
  switch (op.type) {
    case LOGICAL_INSERT:
    case LOGICAL_DELETE:
    case LOGICAL_UPDATE:
    case LOGICAL_MERGE_INTO:
    case LOGICAL_DEPENDENT_JOIN:
    case LOGICAL_DELIM_JOIN:
    case LOGICAL_DELIM_GET:
    case LOGICAL_MATERIALIZED_CTE:
    case LOGICAL_CTE_REF:
      return true;
    case LOGICAL_GET: {
      const std::string& name = op.Cast<duckdb::LogicalGet>().function.name;
      return name == "range" || name == "generate_series" || name == "unnest" || IsRepeatableStep(op);
    }
    default:
      return IsRepeatableStep(op);
  }
}

// Whether another run could join the table to other rows than this one does.
bool MayJoinOtherRows(LogicalOperator& plan, const Stability& stability) {
  bool joins = false;
  // The plan would not show a call that the binder has evaluated, as in a table function's argument.
  bool varies = stability.is_volatile;
  ForEachOperator(plan, [&](LogicalOperator& op) {
    joins |= op.children.size() > 1;
    varies |= !GivesSameRows(op);
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(
        op, [&](ExpressionPtr* expression) { varies |= (*expression)->IsVolatile(); });
  });
  return joins && varies;
}

// Null for a query.
const duckdb::TableCatalogEntry* TargetOf(LogicalOperator& op) {
  if (op.type == LogicalOperatorType::LOGICAL_INSERT) return &op.Cast<duckdb::LogicalInsert>().table;
  if (op.type == LogicalOperatorType::LOGICAL_DELETE) return &op.Cast<duckdb::LogicalDelete>().table;
  if (op.type == LogicalOperatorType::LOGICAL_UPDATE) return &op.Cast<duckdb::LogicalUpdate>().table;
  if (op.type == LogicalOperatorType::LOGICAL_MERGE_INTO) return &op.Cast<duckdb::LogicalMergeInto>().table;
  return op.children.empty() ? nullptr : TargetOf(*op.children.back());
}

// A query, such as the one that finds a PIVOT's columns, reads the tables that it was bound to: an ID does not tell
// the versions of a table apart, nor the tables that a transaction created.
void WatchQuery(LogicalOperator& plan, std::vector<std::shared_ptr<const catalog::Table>>& bound,
                const std::shared_ptr<ChangeScan>& scan) {
  ForEachOperator(plan, [&](LogicalOperator& op) {
    TableScanData* data = AsTableScan(op);
    if (data == nullptr || !data->table || data->table->definition().id != scan->table->definition().id) return;
    data->table = bound.at(data->slot) = std::make_shared<WatchedTable>(scan, data->table);
    scan->reach = ChangeScan::Reach::kWholeResult;
  });
}

}  // namespace

void WatchChangedTable(BoundQuery& query, const std::shared_ptr<ChangeScan>& scan) {
  auto& bound = query.binder->context.registered_state->GetOrCreate<BoundTables>(BoundTables::kKey)->tables;
  const Stability& stability = StatementState::Find(query.binder->context)->stability;
  // A query is bound again to learn what it has read, and this one may then have other conditions.
  if (stability.is_volatile && stability.computes_sql) scan->reads.children.emplace_back();
  const duckdb::TableCatalogEntry* target = TargetOf(*query.plan);
  if (target == nullptr) return WatchQuery(*query.plan, bound, scan);
  const auto watched = std::make_shared<WatchedTable>(scan, scan->table);
  const auto is_watched = [&](const TableScanData& data) {
    // A scan that the binder has copied has lost its entry, and shares its slot with the original.
    return TableBehind(data.entry.get()) == target || bound.at(data.slot) == watched;
  };
  size_t scans = 0;
  ForEachOperator(*query.plan, [&](LogicalOperator& op) {
    TableScanData* data = AsTableScan(op);
    if (data == nullptr || !is_watched(*data)) return;
    data->table = bound.at(data->slot) = watched;
    ++scans;
  });
  if (scans > 1 || MayJoinOtherRows(*query.plan, stability)) scan->reach = ChangeScan::Reach::kWholeResult;
  if (scan->reach == ChangeScan::Reach::kWholeResult) return;
  const bool deletes = query.plan->type == LogicalOperatorType::LOGICAL_DELETE;
  query.before_pruning = [watched, scan, deletes](BoundQuery& optimised) {
    watched->deletes_every_match = deletes && IsFilteredScan(*optimised.plan);
    if (scan->wants_keys) KeepJoinKeys(optimised, *watched, *scan);
    FilterByKeys(*optimised.plan, *watched, *scan);
  };
}

}  // namespace varve::sql
