#include "sql/reuse/roll_up.h"

#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/storage/buffer_manager.hpp>

#include "sql/aggregates/aggregate_export.h"
#include "sql/aggregates/distinct_count.h"
#include "sql/wire/batch.h"
#include "sql/wire/group_table.h"

namespace varve::sql {
namespace {

using duckdb::BoundAggregateExpression;

// Merges as the coordinator does, and ends as a worker does.
ExpressionPtr MergeIntoExport(const duckdb::Expression& partial, const pb::AggregateExport& how) {
  ExpressionPtr result = MergeExports(partial.Cast<BoundAggregateExpression>(), how, {});
  if (how.kind_case() == pb::AggregateExport::KIND_NOT_SET) return result;
  const ExpressionPtr exported = partial.Copy();
  ExportAggregate(exported->Cast<BoundAggregateExpression>(), how);
  auto& merge = result->Cast<BoundAggregateExpression>();
  const auto& sent = exported->Cast<BoundAggregateExpression>();
  merge.function.finalize = how.has_distinct_values()
                                ? EncodingOfUnion(sent.children[0]->return_type, how.distinct_values())
                                : sent.function.finalize;
  merge.function.return_type = merge.return_type = exported->return_type;
  return result;
}

}  // namespace

std::string RollUp(duckdb::ClientContext& connection, const FragmentForm& fragment,
                   std::span<const std::string_view> batches) {
  const auto& aggregate = fragment.aggregate->Cast<duckdb::LogicalAggregate>();
  Types types;
  for (const ExpressionPtr& group : aggregate.groups) types.push_back(group->return_type);
  Expressions merges;
  for (size_t i = 0; i < fragment.exports.size(); ++i) {
    merges.push_back(MergeIntoExport(*aggregate.expressions[i], fragment.exports[i]));
    types.push_back(merges.back()->return_type);
  }

  duckdb::Allocator& allocator = duckdb::BufferAllocator::Get(connection);
  GroupTable table(connection, aggregate.groups, merges);
  duckdb::DataChunk rows;
  rows.Initialize(allocator, types);
  for (const std::string_view batch : batches) {
    for (BatchReader reader(batch); reader.Next(rows); rows.Reset()) table.Add(rows);
  }
  BatchWriter writer(allocator, types);
  while (duckdb::DataChunk* merged = table.Next()) writer.Append(*merged);
  return writer.Finish();
}

}  // namespace varve::sql
