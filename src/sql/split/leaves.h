#pragma once

#include <duckdb/common/types/column/column_data_collection.hpp>

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "sql/estimates/earlier_result.h"
#include "sql/logical/plan_tree.h"
#include "sql/wire/operators.h"

// The leaves through which a plan reads what an earlier step of its query computed.
namespace varve::sql {

class Stage;

std::vector<uint32_t> FirstPositions(size_t count);

// Rows that stay on the workers. Only workers can run it.
class LogicalShuffled : public LogicalEarlierResult {
 public:
  // Waits for the stage.
  LogicalShuffled(std::shared_ptr<Stage> stage, Bindings bindings);

  Stage& stage() const { return *stage_; }
  // Leaves out all but these columns.
  OperatorPtr Select(const std::vector<uint32_t>& positions, Bindings bindings) const;
  const std::vector<uint32_t>& positions() const { return positions_; }

  OperatorPtr Alias(Bindings bindings) const override;
  uint64_t bytes() const override;
  duckdb::LogicalOperator* origin() const override;
  size_t PositionInOrigin(size_t position) const override { return positions_[position]; }
  std::string GetName() const override { return whole ? "BROADCAST" : "SHUFFLE"; }
  duckdb::InsertionOrderPreservingMap<std::string> ParamsToString() const override;
  duckdb::PhysicalOperator& CreatePlan(duckdb::ClientContext&, duckdb::PhysicalPlanGenerator&) override;

  bool whole = false;  // As in ShuffleInput.

  LogicalShuffled(std::shared_ptr<Stage> stage, std::vector<uint32_t> positions, Bindings bindings);

 private:
  std::shared_ptr<Stage> stage_;
  std::vector<uint32_t> positions_;  // In the stage's output.
};

// What the coordinator computed before it planned the rest.
struct ComputedRows {
  size_t step = 0;
  std::unique_ptr<duckdb::ColumnDataCollection> rows;  // Without rows if the query is only explained.
  uint64_t count = 0;
  uint64_t bytes = 0;
};

// The coordinator can run it, and so can workers, who get the rows with the plan.
class LogicalComputed : public LogicalEarlierResult {
 public:
  LogicalComputed(std::shared_ptr<const ComputedRows> computed, Bindings bindings);

  const duckdb::ColumnDataCollection& rows() const { return *computed_->rows; }
  std::string ToBatch(duckdb::ClientContext& context) const;

  OperatorPtr Alias(Bindings bindings) const override;
  uint64_t bytes() const override { return computed_->bytes; }
  duckdb::LogicalOperator* origin() const override { return nullptr; }
  std::string GetName() const override { return "ROWS"; }
  duckdb::InsertionOrderPreservingMap<std::string> ParamsToString() const override;
  duckdb::PhysicalOperator& CreatePlan(duckdb::ClientContext&, duckdb::PhysicalPlanGenerator& planner) override;

 private:
  std::shared_ptr<const ComputedRows> computed_;
};

}  // namespace varve::sql
