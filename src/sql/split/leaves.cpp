#include "sql/split/leaves.h"

#include <duckdb/execution/operator/scan/physical_column_data_scan.hpp>
#include <duckdb/storage/buffer_manager.hpp>

#include <ranges>

#include "base/error.h"
#include "sql/split/stage.h"
#include "sql/wire/batch.h"

namespace varve::sql {
namespace {

Types TypesAt(const Stage& stage, const std::vector<uint32_t>& positions) {
  Types types;
  for (const uint32_t position : positions) types.push_back(stage.plan().types[position]);
  return types;
}

}  // namespace

std::vector<uint32_t> FirstPositions(size_t count) {
  return std::views::iota(uint32_t{0}, static_cast<uint32_t>(count)) | std::ranges::to<std::vector>();
}

LogicalShuffled::LogicalShuffled(std::shared_ptr<Stage> stage, Bindings bindings)
    : LogicalShuffled(stage, FirstPositions(stage->plan().types.size() - 1), std::move(bindings)) {}

LogicalShuffled::LogicalShuffled(std::shared_ptr<Stage> stage, std::vector<uint32_t> positions, Bindings bindings)
    : LogicalEarlierResult(std::move(bindings), TypesAt(*stage, positions), stage->WaitForSize().rows),
      stage_(std::move(stage)),
      positions_(std::move(positions)) {}

OperatorPtr LogicalShuffled::Select(const std::vector<uint32_t>& positions, Bindings bindings) const {
  std::vector<uint32_t> stored;
  stored.reserve(positions.size());
  for (const uint32_t position : positions) stored.push_back(positions_[position]);
  return duckdb::make_uniq<LogicalShuffled>(stage_, std::move(stored), std::move(bindings));
}

OperatorPtr LogicalShuffled::Alias(Bindings bindings) const {
  return duckdb::make_uniq<LogicalShuffled>(stage_, positions_, std::move(bindings));
}

uint64_t LogicalShuffled::bytes() const { return stage_->WaitForSize().bytes; }

duckdb::LogicalOperator* LogicalShuffled::origin() const { return &stage_->plan(); }

duckdb::InsertionOrderPreservingMap<std::string> LogicalShuffled::ParamsToString() const {
  duckdb::InsertionOrderPreservingMap<std::string> parameters;
  parameters["Fragment"] = std::to_string(stage_->number());
  return parameters;
}

duckdb::PhysicalOperator& LogicalShuffled::CreatePlan(duckdb::ClientContext&, duckdb::PhysicalPlanGenerator&) {
  throw Error(sqlstate::kInternal, "the coordinator's plan reads the shuffle of fragment {}", stage_->number());
}

LogicalComputed::LogicalComputed(std::shared_ptr<const ComputedRows> computed, Bindings bindings)
    : LogicalEarlierResult(std::move(bindings), computed->rows->Types(), computed->count),
      computed_(std::move(computed)) {}

std::string LogicalComputed::ToBatch(duckdb::ClientContext& context) const {
  BatchWriter writer(duckdb::BufferAllocator::Get(context), types);
  for (duckdb::DataChunk& chunk : rows().Chunks()) writer.Append(chunk);
  return writer.Finish();
}

OperatorPtr LogicalComputed::Alias(Bindings bindings) const {
  return duckdb::make_uniq<LogicalComputed>(computed_, std::move(bindings));
}

duckdb::InsertionOrderPreservingMap<std::string> LogicalComputed::ParamsToString() const {
  duckdb::InsertionOrderPreservingMap<std::string> parameters;
  parameters["Step"] = std::to_string(computed_->step);
  return parameters;
}

// The query's steps keep the rows until it ends.
duckdb::PhysicalOperator& LogicalComputed::CreatePlan(duckdb::ClientContext&, duckdb::PhysicalPlanGenerator& planner) {
  return planner.Make<duckdb::PhysicalColumnDataScan>(
      types, duckdb::PhysicalOperatorType::COLUMN_DATA_SCAN, estimated_cardinality,
      duckdb::optionally_owned_ptr<duckdb::ColumnDataCollection>(computed_->rows.get()));
}

}  // namespace varve::sql
