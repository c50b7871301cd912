#pragma once

#include <memory>

#include "exec/kernels/terms/term.h"

namespace varve::exec::kernels {

// A term for a shift, difference, cast or epoch of dates and timestamps, if that needs no calendar. Else null.
std::unique_ptr<Term> NewTimeTerm(Terms& terms, const duckdb::Expression& expression);

}  // namespace varve::exec::kernels
