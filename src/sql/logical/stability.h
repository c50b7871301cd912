#pragma once

#include <duckdb/catalog/catalog_entry.hpp>
#include <duckdb/planner/logical_operator.hpp>

#include <set>
#include <string>

namespace varve::sql {

// Whether a statement's answer follows from its text, its settings and its tables alone.
struct Stability {
  // For everything that the binder looks up. Plans would not do: constants are folded, and AT clauses are gone.
  void NoteLookup(duckdb::CatalogEntry& entry);
  // For the plan as it was bound.
  void NotePlan(duckdb::LogicalOperator& plan);
  void NoteExpression(const duckdb::Expression& expression);

  bool stable = true;
  bool is_volatile = false;   // Then even two runs with one now() may differ.
  bool computes_sql = false;  // A part of its text is the value of an expression.
  bool reads_today = false;   // Then it is stable for a day.
  // Those of its functions that read the clock, although DuckDB calls them consistent and so lets workers run them.
  std::set<std::string> clock_functions;
  bool casts_by_clock = false;  // A time without an offset gets today's.
  bool shows_bounds = false;    // Its answer depends on the very statistics, so they must not be rounded.
  // This names something that it surely reads besides users' tables, such as "now()", for a message. It is empty for
  // some statements that are not stable, since `stable` errs on the safe side.
  std::string other_input;
};

}  // namespace varve::sql
