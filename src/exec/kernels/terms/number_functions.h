#pragma once

#include <memory>

#include "exec/kernels/terms/term.h"

namespace varve::exec::kernels {

// Terms for casts between numbers, and for rounding, signs, roots, and division by a constant. Null for anything else.
std::unique_ptr<Term> NewNumberCast(Terms& terms, const duckdb::BoundCastExpression& cast);
std::unique_ptr<Term> NewNumberFunction(Terms& terms, const duckdb::BoundFunctionExpression& call);

}  // namespace varve::exec::kernels
