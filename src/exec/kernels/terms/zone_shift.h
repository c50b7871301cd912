#pragma once

#include <memory>

#include "exec/kernels/terms/term.h"

namespace varve::exec::kernels {

// For a change between an instant and its local time, in one zone or in each row's own. Null for any other expression.
std::unique_ptr<Term> NewZoneShift(Terms& terms, const duckdb::Expression& expression);

}  // namespace varve::exec::kernels
