#pragma once

#include <duckdb/function/scalar_function.hpp>

#include <memory>

#include "embedded/integer_set.h"

// A set of keys as a scan's filter, which stays cheap to copy, send and judge with thousands of them.
namespace varve::embedded {

// Whether its values are integers that fit 64 bits, and are equal and ordered as those are.
bool SuitsKeySet(const duckdb::LogicalType& type);

// For a column of such a type. NULL never passes. One range becomes plain comparisons.
duckdb::unique_ptr<duckdb::TableFilter> KeySetFilter(std::shared_ptr<const IntegerSet> keys,
                                                     const duckdb::LogicalType& type);

// Null unless it is such a filter of several ranges, or its expression, whose only child is the column.
const IntegerSet* KeySetOf(const duckdb::TableFilter& filter);
const IntegerSet* KeySetOf(const duckdb::Expression& expression);

// Must be registered wherever plans are read back.
duckdb::ScalarFunction KeySetFunction();

}  // namespace varve::embedded
