#pragma once

#include <memory>

#include "exec/kernels/groups/accumulator.h"

namespace varve::exec::kernels {

// For a variance, a covariance or what follows from those. Null for any other call.
std::unique_ptr<Accumulator> NewMoments(Terms& terms, const duckdb::BoundAggregateExpression& call,
                                        duckdb::ArenaAllocator& arena);

}  // namespace varve::exec::kernels
