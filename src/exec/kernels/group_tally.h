#pragma once

#include "exec/kernels/tally_setup.h"

namespace varve::exec::kernels {

// The groups of a pipeline that aggregates. `setup` must outlive it.
std::unique_ptr<Tally> NewGroupTally(const TallySetup& setup, std::unique_ptr<Cursor> cursor);

// For OpenFragment::least_work_of_run.
Duration WorkThatRepaysTally(const TallySetup& setup);

}  // namespace varve::exec::kernels
