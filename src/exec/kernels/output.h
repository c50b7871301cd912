#pragma once

#include <duckdb/execution/expression_executor.hpp>

#include <optional>
#include <string>

#include "exec/shuffle/codec.h"
#include "exec/shuffle/session.h"
#include "sql/kernels/pipeline.h"
#include "sql/wire/batch.h"
#include "sql/wire/set_cutter.h"

namespace varve::exec::kernels {

// Makes one run's batch from a pipeline's rows or groups.
class Output {
 public:
  // If the plan is routed, the rows go to `shuffle`.
  Output(duckdb::ClientContext& context, const sql::kernels::Pipeline& pipeline, const sql::pb::FragmentPlan& plan,
         const ShuffleSession* shuffle, sql::Overflow* overflow = nullptr);

  void Append(duckdb::DataChunk& chunk);
  // Whether the run should take no further unit.
  bool IsFull();
  std::string Finish();

 private:
  void AppendCut(duckdb::DataChunk& chunk);

  std::optional<sql::SetCutter> cutter_;
  duckdb::DataChunk cut_;
  duckdb::ExpressionExecutor finishing_;
  duckdb::DataChunk finished_;
  std::optional<sql::BatchWriter> batch_;
  std::optional<ShuffleWriter> shuffled_;
};

}  // namespace varve::exec::kernels
