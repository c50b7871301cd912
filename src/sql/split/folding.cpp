#include "sql/split/folding.h"

#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/operator/logical_projection.hpp>

#include <algorithm>

#include "sql/aggregates/aggregate_export.h"
#include "sql/logical/statement_short_cuts.h"
#include "sql/split/late_joins.h"

namespace varve::sql {
namespace {

using duckdb::BoundAggregateExpression;

bool IgnoresRepeats(const BoundAggregateExpression& call) {
  // max(x, n) lists the n greatest values with their repeats.
  const bool is_extreme = (call.function.name == "min" || call.function.name == "max") && call.children.size() == 1;
  return !call.order_bys && (call.IsDistinct() || is_extreme);
}

bool CountsRows(const BoundAggregateExpression& call) { return call.function.name == "count_star" && !call.filter; }

bool SumsIntegers(const BoundAggregateExpression& call) {
  using enum duckdb::PhysicalType;
  if ((call.function.name != "sum" && call.function.name != "sum_no_overflow") || call.IsDistinct() || call.filter ||
      call.order_bys) {
    return false;
  }
  const duckdb::LogicalType& type = call.children[0]->return_type;
  return (type.IsIntegral() || type.id() == duckdb::LogicalTypeId::DECIMAL) &&
         std::ranges::contains(std::array{INT16, INT32, INT64}, type.InternalType());
}

ExpressionPtr One() { return duckdb::make_uniq<duckdb::BoundConstantExpression>(duckdb::Value::BIGINT(1)); }

}  // namespace

std::optional<pb::Folding> ProjectForShuffle(duckdb::Binder& binder, duckdb::LogicalAggregate& aggregate) {
  const auto allows_it = [](const ExpressionPtr& expression) {
    const auto& call = expression->Cast<BoundAggregateExpression>();
    return !expression->IsVolatile() && (IgnoresRepeats(call) || CountsRows(call) || SumsIntegers(call));
  };
  const auto reads_columns = [](const ExpressionPtr& group) { return !ColumnsUsedBy(*group).empty(); };
  if (!ShortCutsOf(binder.context).Allows("folded_rows") || !std::ranges::all_of(aggregate.expressions, allows_it) ||
      std::ranges::any_of(aggregate.groups, &duckdb::Expression::IsVolatile) ||
      std::ranges::none_of(aggregate.groups, reads_columns)) {
    DropUnreadColumns(binder, aggregate);
    return std::nullopt;
  }
  // What is summed gets a column of its own, even if another call or a group reads the same values.
  std::vector<std::pair<ExpressionPtr*, ExpressionPtr>> summed;
  for (ExpressionPtr& expression : aggregate.expressions) {
    auto& call = expression->Cast<BoundAggregateExpression>();
    if (SumsIntegers(call)) summed.emplace_back(&expression, std::exchange(call.children[0], One()));
    if (CountsRows(call)) summed.emplace_back(&expression, One());
  }
  DropUnreadColumns(binder, aggregate);
  auto& projection = aggregate.children[0]->Cast<duckdb::LogicalProjection>();
  pb::Folding folding;
  for (auto& [expression, value] : summed) {
    auto& call = (*expression)->Cast<BoundAggregateExpression>();
    const duckdb::ColumnBinding column(projection.table_index, projection.expressions.size());
    if (CountsRows(call)) {
      pb::AggregateExport counts;
      counts.set_count(true);
      *expression = duckdb::make_uniq<AggregateHalf>(call, counts, column);
    } else {
      call.children[0] = duckdb::make_uniq<duckdb::BoundColumnRefExpression>(value->return_type, column);
    }
    folding.add_summed(column.column_index);
    projection.expressions.push_back(std::move(value));
  }
  projection.ResolveOperatorTypes();
  NoteTaken("folded_rows");
  return folding;
}

}  // namespace varve::sql
