#pragma once

#include <memory>
#include <vector>

#include "columns/key_filter.h"
#include "exec/kernels/batches/kept.h"
#include "exec/kernels/terms/terms.h"

namespace varve::exec::kernels {

using KeyFilters = std::vector<std::unique_ptr<const columns::KeyFilter>>;

// The driving table's joins by which the scan may order its row groups, and pass over rows: for each column, the most
// selective. All four must outlive the result.
KeyFilters KeyFiltersOf(const sql::kernels::Pipeline& pipeline, const JoinSides& sides, Kept& kept,
                        const Cancellation& cancel);

}  // namespace varve::exec::kernels
