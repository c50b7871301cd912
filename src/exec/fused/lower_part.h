#pragma once

#include <functional>
#include <memory>

#include "exec/fused/cursor.h"

namespace varve::exec::fused {

// Replaces `op` by a driving scan that gives the rows of its pipeline, for the general path to go on with.
void ScanWithKernels(sql::OperatorPtr& op, std::function<std::unique_ptr<Cursor>()> new_cursor);

}  // namespace varve::exec::fused
