#pragma once

#include "exec/kernels/tally_setup.h"

namespace varve::exec::kernels {

// The first rows of a pipeline that has orders, in no order. `setup` must outlive it.
std::unique_ptr<Tally> NewTopRows(const TallySetup& setup, std::unique_ptr<Cursor> cursor);

}  // namespace varve::exec::kernels
