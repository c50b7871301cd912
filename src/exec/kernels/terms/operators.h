#pragma once

#include <memory>

#include "exec/kernels/terms/term.h"

namespace varve::exec::kernels {

// A term with a kernel for the expression's root, or null if there is none. There are kernels for constants,
// arithmetic, casts, comparisons, logic, CASE, COALESCE and rounding over floats and types that are held as integers.
// One declines a batch unless its operands' bounds prove that nothing overflows, so DuckDB raises every error.
std::unique_ptr<Term> NewOperatorTerm(Terms& terms, const duckdb::Expression& expression);

}  // namespace varve::exec::kernels
