#pragma once

#include <functional>
#include <memory>

#include "exec/executor.h"
#include "exec/kernels/cursor.h"
#include "exec/kernels/output.h"
#include "exec/kernels/vocabulary.h"

namespace varve::exec::kernels {

// What all the tallies of a fragment have in common.
struct TallySetup {
  duckdb::ClientContext& context;
  const sql::kernels::Pipeline& pipeline;
  const sql::pb::FragmentPlan& plan;
  const ShuffleSession* shuffles = nullptr;
  Numberings numberings;
  uint64_t estimated_groups = 0;
};

// The groups of a pipeline that aggregates. `setup` must outlive it.
std::unique_ptr<Tally> NewGroupTally(const TallySetup& setup, std::unique_ptr<Cursor> cursor);

// For OpenFragment::least_work_of_run.
Duration WorkThatRepaysTally(const TallySetup& setup);

}  // namespace varve::exec::kernels
