#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "exec/kernels/aggregate_states.h"

namespace varve::exec::kernels {

// The groups that may pass the pipeline's shortlist, by their aggregates alone. Nothing if all may.
std::optional<std::vector<int64_t>> MakeShortlist(duckdb::ClientContext& context,
                                                  const sql::kernels::Pipeline& pipeline,
                                                  std::deque<AggregateStates>& states, size_t groups);

}  // namespace varve::exec::kernels
