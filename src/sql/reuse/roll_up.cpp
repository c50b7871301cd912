#include "sql/reuse/roll_up.h"

#include <duckdb/execution/aggregate_hashtable.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/storage/buffer_manager.hpp>

#include "sql/split/aggregate_export.h"
#include "sql/split/batch.h"

namespace varve::sql {
namespace {

using duckdb::BoundAggregateExpression;
using duckdb::DataChunk;
using Types = duckdb::vector<duckdb::LogicalType>;

// Merges as the coordinator does, and ends as a worker does.
ExpressionPtr MergeIntoExport(const duckdb::Expression& partial, const pb::AggregateExport& how) {
  ExpressionPtr result = MergeExports(partial.Cast<BoundAggregateExpression>(), how, {});
  if (!how.has_state() && !how.has_distinct_values()) return result;
  const ExpressionPtr exported = partial.Copy();
  ExportAggregate(exported->Cast<BoundAggregateExpression>(), how);
  auto& merge = result->Cast<BoundAggregateExpression>();
  merge.function.finalize = exported->Cast<BoundAggregateExpression>().function.finalize;
  merge.function.return_type = merge.return_type = exported->return_type;
  return result;
}

// Makes `to`, from its column `to_first` on, show `count` columns of `from`.
void Show(DataChunk& from, size_t from_first, DataChunk& to, size_t to_first, size_t count) {
  for (size_t i = 0; i < count; ++i) to.data[to_first + i].Reference(from.data[from_first + i]);
  to.SetCardinality(from);
}

}  // namespace

std::string RollUp(duckdb::ClientContext& connection, const FragmentKeys& fragment,
                   std::span<const std::string_view> batches) {
  const auto& aggregate = fragment.aggregate->Cast<duckdb::LogicalAggregate>();
  const size_t group_count = aggregate.groups.size();
  Types key_types;
  for (const ExpressionPtr& group : aggregate.groups) key_types.push_back(group->return_type);
  Types row_types = key_types;
  key_types.emplace_back(duckdb::LogicalType::BOOLEAN);  // A constant, since the table needs at least one.

  std::vector<ExpressionPtr> merges;
  duckdb::vector<BoundAggregateExpression*> calls;
  Types state_types;
  for (size_t i = 0; i < fragment.exports.size(); ++i) {
    merges.push_back(MergeIntoExport(*aggregate.expressions[i], fragment.exports[i]));
    calls.push_back(&merges.back()->Cast<BoundAggregateExpression>());
    state_types.push_back(merges.back()->return_type);
  }
  row_types.append_range(state_types);

  duckdb::Allocator& allocator = duckdb::BufferAllocator::Get(connection);
  duckdb::GroupedAggregateHashTable table(connection, allocator, key_types, state_types, calls);
  DataChunk rows;
  DataChunk keys;
  DataChunk states;
  rows.Initialize(allocator, row_types);
  keys.Initialize(allocator, key_types);
  states.Initialize(allocator, state_types);
  for (const std::string_view batch : batches) {
    for (BatchReader reader(batch); reader.Next(rows); rows.Reset()) {
      Show(rows, 0, keys, 0, group_count);
      keys.data.back().Reference(duckdb::Value::BOOLEAN(true));
      Show(rows, group_count, states, 0, state_types.size());
      table.AddChunk(keys, states, duckdb::AggregateType::NON_DISTINCT);
    }
  }

  BatchWriter writer(allocator, row_types);
  duckdb::AggregateHTScanState position;
  for (table.InitializeScan(position); table.Scan(position, keys, states);) {
    Show(states, 0, rows, group_count, state_types.size());
    Show(keys, 0, rows, 0, group_count);
    writer.Append(rows);
  }
  return writer.Finish();
}

}  // namespace varve::sql
