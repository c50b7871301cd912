#pragma once

#include <atomic>
#include <memory>

#include "exec/fragment/open_fragment.h"
#include "exec/kernels/filters/cursor.h"
#include "exec/kernels/output.h"
#include "exec/kernels/terms/vocabulary.h"

namespace varve::exec::kernels {

// What all the tallies of a fragment have in common.
struct TallySetup {
  Output NewOutput() const { return {context, pipeline, plan, shuffles}; }

  duckdb::ClientContext& context;
  const sql::kernels::Pipeline& pipeline;
  const sql::pb::FragmentPlan& plan;
  const ShuffleSession* shuffles = nullptr;
  Numberings numberings;
  uint64_t estimated_groups = 0;
  // For a top-N: enough rows of the table reach this rank, whether or not their batch is the one that is accepted.
  mutable std::atomic<int64_t> bar = INT64_MIN;
};

}  // namespace varve::exec::kernels
