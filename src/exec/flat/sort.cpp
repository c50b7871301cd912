#include <duckdb/planner/operator/logical_order.hpp>

#include <algorithm>

#include "exec/flat/operators.h"
#include "exec/flat/row_order.h"

namespace varve::exec::flat {
namespace {

struct Sorted : duckdb::GlobalSourceState {
  RowOrder order;
  size_t shown = 0;
};

class Sort : public BlockingOperator {
 public:
  Sort(duckdb::PhysicalPlan& plan, const duckdb::LogicalOrder& sort, PhysicalOperator& input)
      : BlockingOperator(plan, sort, input), shown_columns_(sort.projection_map) {
    for (const duckdb::BoundOrderByNode& order : sort.orders) keys_.push_back(MakeSortKey(order, columns_));
  }

  std::string GetName() const override { return "FLAT_SORT"; }
  duckdb::OrderPreservationType SourceOrder() const override { return duckdb::OrderPreservationType::FIXED_ORDER; }

  duckdb::unique_ptr<duckdb::GlobalSinkState> GetGlobalSinkState(duckdb::ClientContext& context) const override {
    return duckdb::make_uniq<HeldRows>(context, columns_,
                                       RowOrder::kBytesPerRow + keys_.size() * RowOrder::kBytesPerKey);
  }
  duckdb::unique_ptr<duckdb::GlobalSourceState> GetGlobalSourceState(duckdb::ClientContext&) const override {
    return duckdb::make_uniq<Sorted>();
  }

  duckdb::SourceResultType GetData(duckdb::ExecutionContext&, duckdb::DataChunk& out,
                                   duckdb::OperatorSourceInput& input) const override {
    auto& held = sink_state->Cast<HeldRows>();
    auto& sorted = input.global_state.Cast<Sorted>();
    const size_t count = std::min<size_t>(held.size() - sorted.shown, STANDARD_VECTOR_SIZE);
    if (count == 0) return duckdb::SourceResultType::FINISHED;
    if (sorted.shown == 0) sorted.order = RowOrder::Sort(held, keys_);
    for (size_t i = 0; i < out.ColumnCount(); ++i) {
      Show(held.column(shown_columns_.empty() ? i : shown_columns_[i]), &sorted.order.rows[sorted.shown], count,
           out.data[i]);
    }
    out.SetCardinality(count);
    sorted.shown += count;
    return duckdb::SourceResultType::HAVE_MORE_OUTPUT;
  }

 private:
  std::vector<SortKey> keys_;
  const duckdb::vector<duckdb::idx_t> shown_columns_;  // Empty for all.
};

}  // namespace

bool CanSort(duckdb::LogicalOperator& sort) {
  return std::ranges::all_of(sort.Cast<duckdb::LogicalOrder>().orders,
                             [](const duckdb::BoundOrderByNode& order) { return CanSortBy(*order.expression); });
}

duckdb::PhysicalOperator& PlanSort(duckdb::PhysicalPlanGenerator& planner, duckdb::LogicalOperator& sort) {
  return planner.Make<Sort>(sort.Cast<duckdb::LogicalOrder>(), planner.CreatePlan(*sort.children[0]));
}

}  // namespace varve::exec::flat
