#pragma once

#include "sql/logical/plan_tree.h"

// A CASE in an aggregate's argument is either a part of one measure, or chooses between several by keys.
namespace varve::sql {

// Whether a CASE in it may guard a division, or compares two columns, whose pairs of values would be too many cells.
bool IsBestStoredWhole(const duckdb::Expression& argument);

// Such a measure would fail on the zeros that the query's conditions leave out, and take its whole summary with it.
bool DividesUnguarded(const duckdb::Expression& value);

// The same value as a CASE: f(CASE WHEN c THEN a ELSE b END) is CASE WHEN c THEN f(a) ELSE f(b) END. Null if it has
// none that is evaluated for every row.
ExpressionPtr WithChoiceOutermost(const duckdb::Expression& argument);

}  // namespace varve::sql
