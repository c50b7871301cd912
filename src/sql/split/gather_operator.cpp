#include <duckdb/common/types/column/column_data_collection.hpp>
#include <duckdb/execution/physical_plan_generator.hpp>

#include "embedded/instance.h"
#include "sql/split/stage.h"
#include "sql/wire/batch.h"
#include "sql/wire/operators.h"

namespace varve::sql {
namespace {

using duckdb::DataChunk;
using duckdb::PhysicalOperator;

constexpr const char* kName = "GATHER";

duckdb::InsertionOrderPreservingMap<std::string> Parameters(const Stage& stage, duckdb::idx_t rows) {
  duckdb::InsertionOrderPreservingMap<std::string> parameters;
  parameters["Fragment"] = std::to_string(stage.number());
  PhysicalOperator::SetEstimatedCardinality(parameters, rows);
  return parameters;
}

// DuckDB drops this as soon as its pipeline ends, so a satisfied LIMIT stops the scan while the query goes on.
class GatherReader : public duckdb::LocalSourceState {
 public:
  explicit GatherReader(std::shared_ptr<Stage> stage) : stage_(std::move(stage)) {}
  ~GatherReader() override { stage_->Close(); }

  bool Next(DataChunk& chunk) {
    while (!reader_.Next(chunk)) {
      std::optional<std::string> batch = embedded::FromDuckDb([&] { return stage_->NextBatch(); });
      if (!batch) return false;
      batch_ = std::move(*batch);
      reader_ = BatchReader(batch_);
    }
    return true;
  }

  duckdb::ColumnDataScanState kept_position;

 private:
  std::shared_ptr<Stage> stage_;
  std::string batch_;
  BatchReader reader_;
};

class PhysicalGather : public PhysicalOperator {
 public:
  PhysicalGather(duckdb::PhysicalPlan& plan, const duckdb::LogicalOperator& logical, std::shared_ptr<Stage> stage,
                 bool rescanned)
      : PhysicalOperator(plan, duckdb::PhysicalOperatorType::EXTENSION, logical.types, logical.estimated_cardinality),
        stage_(std::move(stage)),
        rescanned_(rescanned) {}

  bool IsSource() const override { return true; }
  std::string GetName() const override { return kName; }
  duckdb::InsertionOrderPreservingMap<std::string> ParamsToString() const override {
    return Parameters(*stage_, estimated_cardinality);
  }

  duckdb::unique_ptr<duckdb::LocalSourceState> GetLocalSourceState(duckdb::ExecutionContext& context,
                                                                   duckdb::GlobalSourceState&) const override {
    auto reader = duckdb::make_uniq<GatherReader>(stage_);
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

  std::shared_ptr<Stage> stage_;
  bool rescanned_;
  mutable std::unique_ptr<duckdb::ColumnDataCollection> kept_;
};

class LogicalGather : public LogicalStandIn {
 public:
  LogicalGather(std::shared_ptr<Stage> stage, bool rescanned)
      : LogicalStandIn(stage->plan()), stage_(std::move(stage)), rescanned_(rescanned) {}

  std::string GetName() const override { return kName; }
  duckdb::InsertionOrderPreservingMap<std::string> ParamsToString() const override {
    return Parameters(*stage_, estimated_cardinality);
  }

  PhysicalOperator& CreatePlan(duckdb::ClientContext&, duckdb::PhysicalPlanGenerator& planner) override {
    return planner.Make<PhysicalGather>(*this, stage_, rescanned_);
  }

  std::shared_ptr<Stage> StageReadOnce() const { return rescanned_ ? nullptr : stage_; }

 private:
  std::shared_ptr<Stage> stage_;
  bool rescanned_;
};

}  // namespace

OperatorPtr MakeGatherOperator(std::shared_ptr<Stage> stage, bool rescanned) {
  return duckdb::make_uniq<LogicalGather>(std::move(stage), rescanned);
}

std::shared_ptr<Stage> GatheredStage(duckdb::LogicalOperator& op) {
  const auto* gather = dynamic_cast<LogicalGather*>(&op);
  return gather ? gather->StageReadOnce() : nullptr;
}

}  // namespace varve::sql
