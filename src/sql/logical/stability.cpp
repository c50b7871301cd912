#include "sql/logical/stability.h"

#include <duckdb/catalog/catalog_entry/scalar_function_catalog_entry.hpp>
#include <duckdb/catalog/catalog_entry/schema_catalog_entry.hpp>
#include <duckdb/planner/logical_operator_visitor.hpp>

#include <algorithm>
#include <array>
#include <string_view>

#include "sql/logical/clock.h"
#include "sql/logical/plan_tree.h"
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

}  // namespace

void Stability::NoteLookup(duckdb::CatalogEntry& entry) {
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
    computes_sql |= entry.name == "query" || entry.name == "query_table";
  } else if (entry.type == CatalogType::TABLE_ENTRY) {
    stable &= entry.ParentSchema().name != kSystemSchema;
  }
}

void Stability::NotePlan(duckdb::LogicalOperator& plan) {
  ForEachOperator(plan, [&](duckdb::LogicalOperator& op) {
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(
        op, [&](ExpressionPtr* expression) { NoteExpression(**expression); });
    stable &= op.type != duckdb::LogicalOperatorType::LOGICAL_SAMPLE;
  });
}

void Stability::NoteExpression(const duckdb::Expression& expression) {
  casts_by_clock |= TakesTodaysOffset(expression);
  stable &= !casts_by_clock;
}

}  // namespace varve::sql
