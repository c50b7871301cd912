#include "exec/kernels/output.h"

#include <duckdb/storage/buffer_manager.hpp>

namespace varve::exec::kernels {
namespace {

constexpr size_t kTargetBatchBytes = 8 << 20;

}  // namespace

Output::Output(duckdb::ClientContext& context, const sql::kernels::Pipeline& pipeline, const ShuffleSession* shuffle)
    : finishing_(context, pipeline.finishing) {
  duckdb::vector<duckdb::LogicalType> types;
  for (const sql::ExpressionPtr& column : pipeline.finishing) types.push_back(column->return_type);
  if (types.empty()) {
    types = pipeline.types();
  } else {
    finished_.Initialize(context, types);
  }
  if (shuffle != nullptr) {
    shuffled_.emplace(shuffle->store(), shuffle->task(), types);
  } else {
    batch_.emplace(duckdb::BufferAllocator::Get(context), types);
  }
}

void Output::Append(duckdb::DataChunk& chunk) {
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
