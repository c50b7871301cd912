#include <duckdb/common/types/column/column_data_collection.hpp>
#include <duckdb/execution/physical_plan_generator.hpp>

#include "sql/kernel.h"
#include "sql/split/batch.h"
#include "sql/split/gather.h"
#include "sql/split/operators.h"

namespace varve::sql {
namespace {

using duckdb::DataChunk;
using duckdb::PhysicalOperator;

constexpr const char* kName = "GATHER";

duckdb::InsertionOrderPreservingMap<std::string> Parameters(const Gather& gather, duckdb::idx_t rows) {
  duckdb::InsertionOrderPreservingMap<std::string> parameters;
  parameters["Fragment"] = std::to_string(gather.number());
  PhysicalOperator::SetEstimatedCardinality(parameters, rows);
  return parameters;
}

// DuckDB drops this as soon as its pipeline ends, so a satisfied LIMIT stops the scan while the query goes on.
class GatherReader : public duckdb::LocalSourceState {
 public:
  explicit GatherReader(std::shared_ptr<Gather> gather) : gather_(std::move(gather)) {}
  ~GatherReader() override { gather_->Close(); }

  bool Next(DataChunk& chunk) {
    while (!reader_.Next(chunk)) {
      std::optional<std::string> batch = FromKernel([&] { return gather_->NextBatch(); });
      if (!batch) return false;
      batch_ = std::move(*batch);
      reader_ = BatchReader(batch_);
    }
    return true;
  }

  duckdb::ColumnDataScanState kept_position;

 private:
  std::shared_ptr<Gather> gather_;
  std::string batch_;
  BatchReader reader_;
};

class PhysicalGather : public AfterSinks {
 public:
  PhysicalGather(duckdb::PhysicalPlan& plan, const duckdb::LogicalOperator& logical,
                 const std::vector<PhysicalOperator*>& inputs, std::shared_ptr<Gather> gather, bool rescanned)
      : AfterSinks(plan, inputs, logical.types, logical.estimated_cardinality),
        inputs_(inputs),
        gather_(std::move(gather)),
        rescanned_(rescanned) {}

  std::string GetName() const override { return kName; }
  duckdb::InsertionOrderPreservingMap<std::string> ParamsToString() const override {
    return Parameters(*gather_, estimated_cardinality);
  }

  duckdb::unique_ptr<duckdb::LocalSourceState> GetLocalSourceState(duckdb::ExecutionContext& context,
                                                                   duckdb::GlobalSourceState&) const override {
    auto reader = duckdb::make_uniq<GatherReader>(gather_);
    for (PhysicalOperator* input : inputs_) {
      FromKernel([&] { gather_->AddInput(input->Cast<BatchSink>().TakeBatch()); });
    }
    if (rescanned_) {
      if (!kept_) KeepRows(context.client, *reader);
      kept_->InitializeScan(reader->kept_position);
    }
    return reader;
  }

  duckdb::SourceResultType GetData(duckdb::ExecutionContext&, DataChunk& chunk,
                                   duckdb::OperatorSourceInput& input) const override {
    auto& reader = input.local_state.Cast<GatherReader>();
    const bool more = rescanned_ ? kept_->Scan(reader.kept_position, chunk) : reader.Next(chunk);
    return more ? duckdb::SourceResultType::HAVE_MORE_OUTPUT : duckdb::SourceResultType::FINISHED;
  }

 private:
  void KeepRows(duckdb::ClientContext& context, GatherReader& reader) const {
    kept_ = std::make_unique<duckdb::ColumnDataCollection>(context, types);
    DataChunk chunk;
    for (chunk.Initialize(context, types); reader.Next(chunk); chunk.Reset()) kept_->Append(chunk);
  }

  std::vector<PhysicalOperator*> inputs_;
  std::shared_ptr<Gather> gather_;
  bool rescanned_;
  mutable std::unique_ptr<duckdb::ColumnDataCollection> kept_;
};

class LogicalGather : public LogicalStandIn {
 public:
  LogicalGather(std::shared_ptr<Gather> gather, bool rescanned)
      : LogicalStandIn(gather->plan()), gather_(std::move(gather)), rescanned_(rescanned) {}

  std::string GetName() const override { return kName; }
  duckdb::InsertionOrderPreservingMap<std::string> ParamsToString() const override {
    return Parameters(*gather_, estimated_cardinality);
  }

  PhysicalOperator& CreatePlan(duckdb::ClientContext&, duckdb::PhysicalPlanGenerator& planner) override {
    std::vector<PhysicalOperator*> inputs;
    for (OperatorPtr& child : children) inputs.push_back(&planner.Make<BatchSink>(planner.CreatePlan(*child)));
    return planner.Make<PhysicalGather>(*this, inputs, gather_, rescanned_);
  }

 private:
  std::shared_ptr<Gather> gather_;
  bool rescanned_;
};

}  // namespace

OperatorPtr MakeGatherOperator(std::shared_ptr<Gather> gather, duckdb::vector<OperatorPtr> inputs, bool rescanned) {
  OperatorPtr op = duckdb::make_uniq<LogicalGather>(std::move(gather), rescanned);
  op->children = std::move(inputs);
  return op;
}

}  // namespace varve::sql
