#pragma once

#include <memory>

#include "exec/executor.h"
#include "exec/fused/dimensions.h"
#include "sql/split/fragment_plan.pb.h"

namespace varve::exec::fused {

// Runs the fragments that make a sql::fused::Pipeline. Their batches are those of the general path. Thread-safe.
class Kernels {
 public:
  Kernels(duckdb::DatabaseInstance& database, FileScanner& scanner);

  // Null if the fragment needs the general path.
  std::shared_ptr<OpenFragment> Open(const sql::pb::FragmentPlan& plan, std::shared_ptr<cache::ReadContext> reads);

 private:
  duckdb::DatabaseInstance& database_;
  FileScanner& scanner_;
  Dimensions dimensions_;
};

}  // namespace varve::exec::fused
