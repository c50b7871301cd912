#include "exec/kernels/output.h"

#include <duckdb/storage/buffer_manager.hpp>

namespace varve::exec::kernels {
namespace {

constexpr size_t kTargetBatchBytes = 8 << 20;

}  // namespace

Output::Output(duckdb::ClientContext& context, const sql::kernels::Pipeline& pipeline,
               const sql::pb::FragmentPlan& plan, const ShuffleSession* shuffle, sql::Overflow* overflow)
    : cutter_(sql::SetCutter::For(plan, pipeline.types())), finishing_(context, pipeline.finishing) {
  if (cutter_) cut_.Initialize(context, pipeline.types());
  duckdb::vector<duckdb::LogicalType> types;
  for (const sql::ExpressionPtr& column : pipeline.finishing) types.push_back(column->return_type);
  if (types.empty()) {
    types = pipeline.types();
  } else {
    finished_.Initialize(context, types);
  }
  if (plan.routed()) {
    shuffled_.emplace(shuffle->store(), shuffle->task(), types, plan.has_folding() ? &plan.folding() : nullptr);
  } else {
    batch_.emplace(duckdb::BufferAllocator::Get(context), types, overflow);
  }
}

void Output::Append(duckdb::DataChunk& chunk) {
  if (!cutter_) return AppendCut(chunk);
  for (cutter_->Start(chunk); cutter_->Next(cut_); cut_.Reset()) AppendCut(cut_);
}

void Output::AppendCut(duckdb::DataChunk& chunk) {
  const bool finishes = !finishing_.expressions.empty();
  if (finishes) {
    finished_.Reset();
    finishing_.Execute(chunk, finished_);
  }
  duckdb::DataChunk& rows = finishes ? finished_ : chunk;
  batch_ ? batch_->Append(rows) : shuffled_->Append(rows);
}

bool Output::IsFull() { return batch_ && batch_->Measure() >= kTargetBatchBytes; }

std::string Output::Finish() { return batch_ ? batch_->Finish() : shuffled_->Finish().SerializeAsString(); }

}  // namespace varve::exec::kernels
