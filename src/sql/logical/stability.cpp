#include "sql/logical/stability.h"

#include <duckdb/catalog/catalog_entry/scalar_function_catalog_entry.hpp>
#include <duckdb/catalog/catalog_entry/schema_catalog_entry.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/logical_operator_visitor.hpp>

#include <algorithm>
#include <array>
#include <string_view>

#include "sql/logical/clock.h"
#include "sql/logical/expression_parts.h"
#include "sql/logical/plan_tree.h"
#include "sql/object_scan.h"
#include "sql/statement.h"

namespace varve::sql {
namespace {

using duckdb::CatalogType;
using duckdb::FunctionStability;

constexpr auto kStableTableFunctions = std::to_array<std::string_view>(
    {"generate_series", "json_each", "json_tree", "query", "query_table", "range", "repeat", "repeat_row", "unnest"});

bool HasOverload(duckdb::CatalogEntry& function, FunctionStability stability) {
  // error() is only marked volatile so that it is not folded.
  return function.name != "error" &&
         std::ranges::contains(function.Cast<duckdb::ScalarFunctionCatalogEntry>().functions.functions, stability,
                               &duckdb::ScalarFunction::stability);
}

// Whether it gives the time, a random value or a fact about the session, whatever its arguments are.
bool ReadsOtherInput(duckdb::CatalogEntry& function) {
  constexpr auto kCalledConsistent = std::to_array<std::string_view>(
      {"current_date", "current_localtime", "current_localtimestamp", "current_setting", "pg_backend_pid", "today"});
  return std::ranges::contains(kCalledConsistent, function.name) ||
         HasOverload(function, FunctionStability::VOLATILE) ||
         HasOverload(function, FunctionStability::CONSISTENT_WITHIN_QUERY);
}

bool IsAgeSinceToday(const duckdb::Expression& expression) {
  return IsCallOf(expression, std::array{"age"}) &&
         expression.Cast<duckdb::BoundFunctionExpression>().children.size() == 1;
}

}  // namespace

void Stability::NoteLookup(duckdb::CatalogEntry& entry) {
  if (entry.type == CatalogType::SCALAR_FUNCTION_ENTRY && ReadsOtherInput(entry)) other_input = entry.name + "()";
  if ((entry.type == CatalogType::AGGREGATE_FUNCTION_ENTRY && entry.name == "bitstring_agg") ||
      (entry.type == CatalogType::SCALAR_FUNCTION_ENTRY && entry.name == "stats")) {
    shows_bounds = true;
    stable = false;
  } else if (entry.type == CatalogType::SCALAR_FUNCTION_ENTRY &&
             (entry.name == "current_date" || entry.name == "today")) {
    reads_today = true;
  } else if (entry.type == CatalogType::SCALAR_FUNCTION_ENTRY) {
    is_volatile |= HasOverload(entry, FunctionStability::VOLATILE);
    stable &=
        !is_volatile && !IsClockFunction(entry.name) && !HasOverload(entry, FunctionStability::CONSISTENT_WITHIN_QUERY);
    if (IsClockFunction(entry.name)) clock_functions.insert(entry.name);
  } else if (entry.type == CatalogType::TABLE_FUNCTION_ENTRY) {
    stable &= std::ranges::contains(kStableTableFunctions, entry.name);
    if (std::ranges::contains(kObjectFunctions, entry.name)) other_input = entry.name + "()";
    computes_sql |= entry.name == "query" || entry.name == "query_table";
  } else if (entry.type == CatalogType::TABLE_ENTRY) {
    if (entry.ParentSchema().name != kSystemSchema) return;
    stable = false;
    other_input = "a system table";
  }
}

void Stability::NotePlan(duckdb::LogicalOperator& plan) {
  ForEachOperator(plan, [&](duckdb::LogicalOperator& op) {
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(
        op, [&](ExpressionPtr* expression) { NoteExpression(**expression); });
    if (op.type != duckdb::LogicalOperatorType::LOGICAL_SAMPLE) return;
    stable = false;
    other_input = "a random sample";
  });
}

void Stability::NoteExpression(const duckdb::Expression& expression) {
  casts_by_clock |= TakesTodaysOffset(expression);
  stable &= !casts_by_clock;
  if (clock_functions.contains("age") && HasPart(expression, IsAgeSinceToday)) other_input = "today's date, in age()";
}

}  // namespace varve::sql
