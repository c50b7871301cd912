#pragma once

#include <duckdb/planner/binder.hpp>

#include "sql/dialect/rules.h"

// To PostgreSQL, NaN, the infinities and 1e100 are numerics. No decimal holds them, so here they are "unheld". Such a
// constant never makes a float of an exact number that the float could then change.
//
// By itself it is a float. As an alternative of a choice, a bound of BETWEEN or an item of IN, it takes the type of its
// neighbours, and fails if it is ever computed as a decimal. The plan is then rewritten so that comparisons, least,
// greatest, sorts and casts to floats need not compute it. Where it meets an exact number in another way, it is
// refused.
namespace varve::sql::dialect {

// It changes no value, but says that a DOUBLE is an unheld numeric.
constexpr const char* kUnheldFloat = "unheld_float";

// Among the values of parameters, an entry with this name says that the parameter is one.
inline std::string NameOfUnheld(const std::string& parameter) { return parameter + " unheld"; }

// The operands of `expression` must have been visited. Gives those that are unheld the form that their place needs.
void PlaceUnheldOperands(Syntax& expression);

// Does the rewriting, and throws 0A000 for the rest.
void ResolveUnheldNumerics(duckdb::Binder& binder, duckdb::unique_ptr<duckdb::LogicalOperator>& plan);

void AddUnheldNumerics(Rules& rules);

}  // namespace varve::sql::dialect
