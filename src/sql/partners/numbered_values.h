#pragma once

#include <duckdb/planner/binder.hpp>

#include "sql/logical/plan_tree.h"
#include "sql/summary/probes.h"

// Counting distinct UUIDs or texts hashes and moves each value, while integers need only a bit each. A fact's
// customer_id is mostly listed once in a table of customers, so its position in one file of that table can number it:
//
//   count(DISTINCT id)   becomes   count(DISTINCT position) + count(DISTINCT CASE WHEN position IS NULL THEN id END)
//
// That holds for any file in which no value repeats, whatever its table means and whichever of its rows are alive.
// Workers keep the positions that a row group's values find, so later queries look nothing up.
namespace varve::sql {

// For a plan whose scans have their files. Returns whether it now reads such a file.
bool NumberCountedValues(duckdb::Binder& binder, Probes& probes, OperatorPtr& plan);

}  // namespace varve::sql
