#pragma once

#include <duckdb/planner/logical_operator.hpp>

namespace varve::sql::dialect {

// It changes no value, but says that the zeros at its end do not matter.
constexpr const char* kAnyPlaces = "with_any_places";
// Nor does this, which marked a cast to numeric(38, 20) in 0.3.0. That release's summaries have it in their measures.
constexpr const char* kDeclaredPlaces = "with_declared_places";

// Whether the bound plan makes text, in PostgreSQL's dialect, of a number whose places there are not those of its type
// here. That text would end in other zeros.
bool HasTextOfLostPlaces(duckdb::LogicalOperator& plan);
// Throws 0A000 if so.
void RefuseTextOfLostPlaces(duckdb::LogicalOperator& plan);

// Removes the written casts that change neither a number's type nor its places.
void DropIdleCasts(duckdb::LogicalOperator& plan);

}  // namespace varve::sql::dialect
