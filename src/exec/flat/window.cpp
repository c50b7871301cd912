// Gives the rows in the order in which they came, so only their keys are sorted.

#include <algorithm>

#include "exec/flat/operators.h"
#include "exec/flat/window_call.h"

namespace varve::exec::flat {
namespace {

using duckdb::BoundWindowExpression;

struct Results : duckdb::GlobalSourceState {
  std::vector<WindowCall::Result> of_calls;
  size_t shown = 0;
};

class Window : public BlockingOperator {
 public:
  Window(duckdb::PhysicalPlan& plan, const duckdb::LogicalOperator& window, PhysicalOperator& input)
      : BlockingOperator(plan, window, input) {
    for (const sql::ExpressionPtr& call : window.expressions) {
      calls_.emplace_back(call->Cast<BoundWindowExpression>(), columns_);
    }
  }

  std::string GetName() const override { return "FLAT_WINDOW"; }
  duckdb::OrderPreservationType SourceOrder() const override { return duckdb::OrderPreservationType::NO_ORDER; }

  duckdb::unique_ptr<duckdb::GlobalSinkState> GetGlobalSinkState(duckdb::ClientContext& context) const override {
    size_t bytes = RowOrder::kBytesPerRow;
    size_t keys = 0;
    for (const WindowCall& call : calls_) {
      bytes += call.bytes_per_row();
      keys = std::max(keys, call.keys().size());
    }
    return duckdb::make_uniq<HeldRows>(context, columns_, bytes + keys * RowOrder::kBytesPerKey);
  }
  duckdb::unique_ptr<duckdb::GlobalSourceState> GetGlobalSourceState(duckdb::ClientContext&) const override {
    return duckdb::make_uniq<Results>();
  }

  duckdb::SourceResultType GetData(duckdb::ExecutionContext&, duckdb::DataChunk& out,
                                   duckdb::OperatorSourceInput& input) const override {
    auto& held = sink_state->Cast<HeldRows>();
    auto& results = input.global_state.Cast<Results>();
    const size_t first = results.shown;
    const size_t end = std::min<size_t>(held.size(), first + STANDARD_VECTOR_SIZE);
    if (first == end) return duckdb::SourceResultType::FINISHED;
    if (first == 0) results.of_calls = Compute(held);

    auto column = out.data.begin();
    for (size_t i = 0; i < out.ColumnCount() - calls_.size(); ++i) (column++)->Slice(held.column(i), first, end);
    for (auto& [values, sources] : results.of_calls) {
      sources.empty() ? column->Slice(values, first, end) : Show(values, &sources[first], end - first, *column);
      ++column;
    }
    out.SetCardinality(end - first);
    results.shown = end;
    return duckdb::SourceResultType::HAVE_MORE_OUTPUT;
  }

 private:
  std::vector<WindowCall::Result> Compute(HeldRows& held) const {
    std::vector<WindowCall::Result> results;
    RowOrder order;
    for (size_t i = 0; i < calls_.size(); ++i) {
      if (i == 0 || calls_[i].keys() != calls_[i - 1].keys()) order = RowOrder::Sort(held, calls_[i].keys());
      results.push_back(calls_[i].Compute(held, order));
    }
    return results;
  }

  std::vector<WindowCall> calls_;
};

}  // namespace

bool CanComputeWindow(duckdb::LogicalOperator& window) {
  return std::ranges::all_of(window.expressions, [](const sql::ExpressionPtr& call) {
    return WindowCall::Supports(call->Cast<BoundWindowExpression>());
  });
}

duckdb::PhysicalOperator& PlanWindow(duckdb::PhysicalPlanGenerator& planner, duckdb::LogicalOperator& window) {
  return planner.Make<Window>(window, planner.CreatePlan(*window.children[0]));
}

}  // namespace varve::exec::flat
