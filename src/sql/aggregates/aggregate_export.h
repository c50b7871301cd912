#pragma once

#include <duckdb/planner/expression/bound_aggregate_expression.hpp>

#include <optional>

#include "sql/logical/plan_tree.h"
#include "sql/wire/fragment_plan.pb.h"

// The two halves of an aggregate that is computed in parts. Neither can be serialised.
namespace varve::sql {

// What a call was before it was exported.
struct Exported : duckdb::AggregateFunctionInfo {
  // Null if it is not exported.
  static const Exported* Of(const duckdb::BoundAggregateExpression& call) {
    return dynamic_cast<const Exported*>(call.function.function_info.get());
  }

  pb::AggregateExport how;
  duckdb::LogicalType result_type;
  // These take its states, but not those of a set. The second is for a group that has all its rows.
  duckdb::aggregate_finalize_t give_result = nullptr;
  duckdb::aggregate_finalize_t export_whole = nullptr;
};

// These two also see through an export.
inline const duckdb::LogicalType& ResultTypeOf(const duckdb::BoundAggregateExpression& call) {
  return Exported::Of(call) != nullptr ? Exported::Of(call)->result_type : call.return_type;
}
inline duckdb::aggregate_finalize_t ResultFinalizerOf(const duckdb::BoundAggregateExpression& call) {
  return Exported::Of(call) != nullptr ? Exported::Of(call)->give_result : call.function.finalize;
}

// Makes `partial` return what `how` says in place of its result.
void ExportAggregate(duckdb::BoundAggregateExpression& partial, const pb::AggregateExport& how);

// The aggregate that computes the result of `partial`, which is not exported yet, from its exports in `column`.
ExpressionPtr MergeExports(const duckdb::BoundAggregateExpression& partial, const pb::AggregateExport& how,
                           duckdb::ColumnBinding column);

// Either half, in a plan on the coordinator. It travels as the plain aggregate, from which a worker makes it again.
class AggregateHalf : public duckdb::BoundAggregateExpression {
 public:
  // The merging half if there is a `merged_column`. With `passes_on`, a later merge reads its results in turn.
  AggregateHalf(const duckdb::BoundAggregateExpression& plain, const pb::AggregateExport& how,
                std::optional<duckdb::ColumnBinding> merged_column, bool passes_on = false);

  void Serialize(duckdb::Serializer& serializer) const override { plain->Serialize(serializer); }

  const ExpressionPtr plain;
  const pb::AggregateExport how;
  const std::optional<duckdb::ColumnBinding> merged_column;
  std::optional<pb::AggregateExport> sent;  // In place of its result, unless it is the last merge.

 private:
  AggregateHalf(duckdb::BoundAggregateExpression& half, ExpressionPtr plain, const pb::AggregateExport& how,
                std::optional<duckdb::ColumnBinding> merged_column);
};

}  // namespace varve::sql
