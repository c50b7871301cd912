#pragma once

#include <functional>
#include <memory>

#include "exec/kernels/filters/cursor.h"

namespace varve::exec::kernels {

// Replaces `op` by a driving scan that gives the rows of its pipeline, for the general path to go on with.
void ScanWithKernels(sql::OperatorPtr& op, std::function<std::unique_ptr<Cursor>()> new_cursor);

}  // namespace varve::exec::kernels
