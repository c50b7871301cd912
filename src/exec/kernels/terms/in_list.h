#pragma once

#include <memory>

#include "exec/kernels/terms/term.h"

namespace varve::exec::kernels {

// Null unless the expression is IN or NOT IN with constants that compare as 64-bit integers.
std::unique_ptr<Term> NewInListTerm(Terms& terms, const duckdb::Expression& expression);

}  // namespace varve::exec::kernels
