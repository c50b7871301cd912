#include "sql/aggregates/repeating_columns.h"

#include <duckdb/planner/expression/bound_aggregate_expression.hpp>

#include "sql/estimates/estimates.h"
#include "sql/estimates/key_sources.h"
#include "sql/kernels/pipeline.h"
#include "sql/logical/partitioning.h"
#include "sql/logical/statement_short_cuts.h"

namespace varve::sql {
namespace {

// Fewer cost next to nothing to hash, and more take too much memory.
constexpr uint64_t kFewestValues = 256;
constexpr uint64_t kMostValues = 2'000'000;
constexpr uint64_t kFewestRowsPerValue = 4;
// Integers that lie closer together than this index an array as they are.
constexpr uint64_t kDenseSpan = 1 << 18;
constexpr uint64_t kDenseSpanPerValue = 8;

bool Suits(duckdb::ClientContext& context, duckdb::LogicalGet& scan, duckdb::idx_t index,
           const duckdb::LogicalType& type) {
  const TableScanData& data = *AsTableScan(scan);
  if (duckdb::IsVirtualColumn(index) || !kernels::EqualsByBytes(type)) return false;
  const ShortCuts short_cuts = ShortCutsOf(context);
  if (!short_cuts.Allows("vocabularies")) return false;
  if (short_cuts.Forces("vocabularies")) return true;
  const uint64_t values = data.table->Summarize(data.scan.columns(static_cast<int>(index)).id()).distinct_count();
  if (values < kFewestValues || values > std::min(kMostValues, data.table->row_count() / kFewestRowsPerValue))
    return false;
  if (!kernels::IsNarrowInteger(type)) return true;
  const std::optional<uint64_t> span = CountPossibleValues(scan.function.statistics(context, &data, index).get());
  return span && *span > std::max(kDenseSpan, kDenseSpanPerValue * values);
}

}  // namespace

std::vector<uint32_t> FindRepeatingColumns(duckdb::ClientContext& context, duckdb::LogicalAggregate& aggregate) {
  Keys keys = KeysOf(aggregate.groups);
  for (const ExpressionPtr& expression : aggregate.expressions) {
    const auto& call = expression->Cast<duckdb::BoundAggregateExpression>();
    if (call.IsDistinct()) keys.append_range(KeysOf(call.children));
  }
  duckdb::LogicalOperator* driving = &aggregate;
  while (!driving->children.empty()) driving = driving->children[0].get();
  const TableScanData* data = AsTableScan(*driving);
  std::vector<uint32_t> columns;
  for (const duckdb::Expression* key : keys) {
    if (data == nullptr || !data->table) break;
    for (const KeySource& source : FindKeySources(aggregate.children[0], *key)) {
      if (source.scan != driving) continue;
      const duckdb::idx_t index = source.scan->GetColumnIds()[source.column.column_index].GetPrimaryIndex();
      if (Suits(context, *source.scan, index, key->return_type))
        columns.push_back(data->scan.columns(static_cast<int>(index)).id());
    }
  }
  if (!columns.empty()) NoteTaken("vocabularies");
  return columns;
}

}  // namespace varve::sql
