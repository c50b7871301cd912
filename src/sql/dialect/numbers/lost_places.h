#pragma once

#include <duckdb/planner/logical_operator.hpp>

namespace varve::sql::dialect {

// It changes no value, but says that the zeros at its end do not matter.
constexpr const char* kAnyPlaces = "with_any_places";
// Nor does this, which says that numeric(38, 20) was declared, and so does not stand for a bare numeric.
constexpr const char* kDeclaredPlaces = "with_declared_places";

// Throws 0A000 if the bound plan makes text, in PostgreSQL's dialect, of a number whose places there are not those of
// its type here. That text would end in other zeros.
void RefuseTextOfLostPlaces(duckdb::LogicalOperator& plan);

}  // namespace varve::sql::dialect
