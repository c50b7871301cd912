#pragma once

#include "exec/fragment/runner.h"
#include "exec/kernels/joins/dimensions.h"
#include "exec/kernels/terms/terms.h"

namespace varve::exec::kernels {

// Readies every joined relation of `pipeline`, into `sides`. False if they turn out to need the general path. The
// connection has a ScanEnvironment.
bool JoinSidesOf(sql::kernels::Pipeline& pipeline, const RunnerSetup& setup, duckdb::Connection& connection,
                 Dimensions& dimensions, JoinSides& sides);

}  // namespace varve::exec::kernels
