#pragma once

#include <duckdb/execution/physical_operator.hpp>
#include <duckdb/planner/operator/logical_extension_operator.hpp>

#include <string>
#include <vector>
#include "sql/wire/overflow.h"

// The operators that stand at the cuts of a plan, on coordinators and on workers.
namespace varve::sql {

// Takes the place of a subplan under that subplan's own column bindings, so nothing above it has to change.
class LogicalStandIn : public duckdb::LogicalExtensionOperator {
 public:
  explicit LogicalStandIn(duckdb::LogicalOperator& replaced);
  LogicalStandIn(duckdb::vector<duckdb::ColumnBinding> bindings, duckdb::vector<duckdb::LogicalType> column_types,
                 duckdb::idx_t rows);

  duckdb::vector<duckdb::ColumnBinding> GetColumnBindings() override { return bindings_; }

 protected:
  const duckdb::vector<duckdb::ColumnBinding>& bindings() const { return bindings_; }
  void ResolveTypes() override { types = types_; }

 private:
  duckdb::vector<duckdb::ColumnBinding> bindings_;
  duckdb::vector<duckdb::LogicalType> types_;
};

// Collects the rows of its child as one batch.
class BatchSink : public duckdb::PhysicalOperator {
 public:
  BatchSink(duckdb::PhysicalPlan& plan, duckdb::PhysicalOperator& child);

  // For the runs from now on. May be null.
  void set_overflow(Overflow* overflow) { overflow_ = overflow; }
  size_t bytes() const;
  std::string TakeBatch();

  std::string GetName() const override { return "SEND"; }
  bool IsSink() const override { return true; }
  duckdb::unique_ptr<duckdb::GlobalSinkState> GetGlobalSinkState(duckdb::ClientContext& context) const override;
  duckdb::SinkResultType Sink(duckdb::ExecutionContext& context, duckdb::DataChunk& chunk,
                              duckdb::OperatorSinkInput& input) const override;

 private:
  Overflow* overflow_ = nullptr;
};

// A source that is read only once each of its children, which are sinks, has consumed its own last child. This class
// gives no rows, so as the root of a plan it just fills those sinks.
class AfterSinks : public duckdb::PhysicalOperator {
 public:
  AfterSinks(duckdb::PhysicalPlan& plan, const std::vector<duckdb::PhysicalOperator*>& sinks,
             duckdb::vector<duckdb::LogicalType> types = {duckdb::LogicalType::BOOLEAN}, duckdb::idx_t rows = 0);

  bool IsSource() const override { return true; }
  duckdb::vector<duckdb::const_reference<duckdb::PhysicalOperator>> GetSources() const override { return {*this}; }
  void BuildPipelines(duckdb::Pipeline& current, duckdb::MetaPipeline& meta_pipeline) override;
  duckdb::SourceResultType GetData(duckdb::ExecutionContext& context, duckdb::DataChunk& chunk,
                                   duckdb::OperatorSourceInput& input) const override;
};

}  // namespace varve::sql
