#include "coordinator/write/rows_read.h"

namespace varve::coordinator {

Transaction::RowsRead RowsReadBy(sql::Engine& engine, const sql::Query& query,
                                 std::span<const pgtypes::Parameter> parameters, sql::StatementContext context) {
  context.exchange = nullptr;
  context.cancel = nullptr;
  return [&engine, query, values = std::ranges::to<std::vector>(parameters),
          context = std::move(context)](catalog::TableId table) {
    sql::StatementContext watched = context;
    const auto scan = watched.change = std::make_shared<sql::ChangeScan>();
    scan->only_files.emplace();
    try {
      scan->table = context.snapshot->FindTableById(table, context.snapshot->version());
      if (scan->table) engine.Explain({query}, values, std::move(watched));
    } catch (const Error&) {
      return catalog::Predicate();  // As for a PIVOT, which cannot be planned without running.
    }
    return scan->reads.children.empty() ? catalog::Predicate() : scan->reads;
  };
}

}  // namespace varve::coordinator
