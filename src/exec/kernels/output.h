#pragma once

#include <duckdb/execution/expression_executor.hpp>

#include <optional>
#include <string>

#include "exec/shuffle/codec.h"
#include "exec/shuffle/session.h"
#include "sql/kernels/pipeline.h"
#include "sql/split/batch.h"

namespace varve::exec::kernels {

// Makes one run's batch from a pipeline's rows or groups.
class Output {
 public:
  // With `shuffle`, the rows go there.
  Output(duckdb::ClientContext& context, const sql::kernels::Pipeline& pipeline, const ShuffleSession* shuffle);

  void Append(duckdb::DataChunk& chunk);
  // Whether the run should take no further unit.
  bool IsFull();
  std::string Finish();

 private:
  duckdb::ExpressionExecutor finishing_;
  duckdb::DataChunk finished_;
  std::optional<sql::BatchWriter> batch_;
  std::optional<ShuffleWriter> shuffled_;
};

}  // namespace varve::exec::kernels
