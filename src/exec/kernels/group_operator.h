#pragma once

#include "base/cancel.h"
#include "exec/kernels/terms/terms.h"

namespace varve::exec::kernels {

// Replaces `aggregate`, down to the input of `pipeline`, by an operator that runs that pipeline. It cannot spill: past
// the worker's memory it gives 53200. The other arguments must outlive the plan.
void GroupWithKernels(sql::OperatorPtr& aggregate, const sql::kernels::Pipeline& pipeline, const JoinSides& sides,
                      const Cancellation& cancel);

}  // namespace varve::exec::kernels
