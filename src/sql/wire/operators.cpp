#include "sql/wire/operators.h"

#include <duckdb/parallel/meta_pipeline.hpp>
#include <duckdb/storage/buffer_manager.hpp>

#include "embedded/instance.h"
#include "sql/wire/batch.h"

namespace varve::sql {
namespace {

using duckdb::PhysicalOperator;
using duckdb::PhysicalOperatorType;

struct BatchSinkState : duckdb::GlobalSinkState {
  BatchSinkState(duckdb::ClientContext& context, const duckdb::vector<duckdb::LogicalType>& types, Overflow* overflow)
      : writer(duckdb::BufferAllocator::Get(context), types, overflow) {}

  BatchWriter writer;
};

}  // namespace

LogicalStandIn::LogicalStandIn(duckdb::LogicalOperator& replaced) : bindings_(replaced.GetColumnBindings()) {
  replaced.ResolveOperatorTypes();
  types = types_ = replaced.types;
  SetEstimatedCardinality(replaced.estimated_cardinality);
}

LogicalStandIn::LogicalStandIn(duckdb::vector<duckdb::ColumnBinding> bindings,
                               duckdb::vector<duckdb::LogicalType> column_types, duckdb::idx_t rows)
    : bindings_(std::move(bindings)), types_(std::move(column_types)) {
  types = types_;
  SetEstimatedCardinality(rows);
}

BatchSink::BatchSink(duckdb::PhysicalPlan& plan, PhysicalOperator& child)
    : PhysicalOperator(plan, PhysicalOperatorType::EXTENSION, child.types, child.estimated_cardinality) {
  children.push_back(child);
}

size_t BatchSink::bytes() const { return sink_state ? sink_state->Cast<BatchSinkState>().writer.Measure() : 0; }

std::string BatchSink::TakeBatch() {
  const auto state = std::move(sink_state);
  return state->Cast<BatchSinkState>().writer.Finish();
}

duckdb::unique_ptr<duckdb::GlobalSinkState> BatchSink::GetGlobalSinkState(duckdb::ClientContext& context) const {
  return duckdb::make_uniq<BatchSinkState>(context, types, overflow_);
}

duckdb::SinkResultType BatchSink::Sink(duckdb::ExecutionContext&, duckdb::DataChunk& chunk,
                                       duckdb::OperatorSinkInput& input) const {
  auto& state = input.global_state.Cast<BatchSinkState>();
  const auto guard = state.Lock();  // The branches of a union are separate pipelines.
  embedded::FromDuckDb([&] { state.writer.Append(chunk); });
  return duckdb::SinkResultType::NEED_MORE_INPUT;
}

AfterSinks::AfterSinks(duckdb::PhysicalPlan& plan, const std::vector<PhysicalOperator*>& sinks,
                       duckdb::vector<duckdb::LogicalType> types, duckdb::idx_t rows)
    : PhysicalOperator(plan, PhysicalOperatorType::EXTENSION, std::move(types), rows) {
  for (PhysicalOperator* sink : sinks) children.push_back(*sink);
}

void AfterSinks::BuildPipelines(duckdb::Pipeline& current, duckdb::MetaPipeline& meta_pipeline) {
  meta_pipeline.GetState().SetPipelineSource(current, *this);
  for (PhysicalOperator& sink : children) {
    sink.sink_state.reset();
    meta_pipeline.CreateChildMetaPipeline(current, sink).Build(sink.children[sink.children.size() - 1]);
  }
}

duckdb::SourceResultType AfterSinks::GetData(duckdb::ExecutionContext&, duckdb::DataChunk&,
                                             duckdb::OperatorSourceInput&) const {
  return duckdb::SourceResultType::FINISHED;
}

}  // namespace varve::sql
