#include "sql/reuse/stability.h"

#include <duckdb/catalog/catalog_entry/scalar_function_catalog_entry.hpp>
#include <duckdb/catalog/catalog_entry/schema_catalog_entry.hpp>
#include <duckdb/common/type_visitor.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/logical_operator_visitor.hpp>

#include <algorithm>
#include <array>
#include <string_view>

#include "sql/split/plan_tree.h"
#include "sql/statement.h"

namespace varve::sql {
namespace {

using duckdb::CatalogType;

constexpr auto kClockFunctions =
    std::to_array<std::string_view>({"age", "current_localtime", "current_localtimestamp"});
// These become constants while they are bound.
constexpr auto kSessionFunctions = std::to_array<std::string_view>({"current_setting", "pg_backend_pid"});
constexpr auto kStableTableFunctions = std::to_array<std::string_view>(
    {"generate_series", "json_each", "json_tree", "query", "query_table", "range", "repeat", "repeat_row", "unnest"});

bool IsStable(duckdb::ScalarFunctionCatalogEntry& entry) {
  if (std::ranges::contains(kClockFunctions, entry.name) || std::ranges::contains(kSessionFunctions, entry.name)) {
    return false;
  }
  // error() is only marked volatile so that it is not folded.
  return entry.name == "error" || std::ranges::all_of(entry.functions.functions, [](const auto& overload) {
           return overload.stability == duckdb::FunctionStability::CONSISTENT;
         });
}

bool CastsToZonedTime(const duckdb::Expression& expression) {
  bool found = expression.GetExpressionClass() == duckdb::ExpressionClass::BOUND_CAST &&
               duckdb::TypeVisitor::Contains(expression.return_type, duckdb::LogicalTypeId::TIME_TZ);
  duckdb::ExpressionIterator::EnumerateChildren(
      expression, [&](const duckdb::Expression& child) { found = found || CastsToZonedTime(child); });
  return found;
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
    stable &= IsStable(entry.Cast<duckdb::ScalarFunctionCatalogEntry>());
    if (std::ranges::contains(kClockFunctions, entry.name)) clock_functions.insert(entry.name);
  } else if (entry.type == CatalogType::TABLE_FUNCTION_ENTRY) {
    stable &= std::ranges::contains(kStableTableFunctions, entry.name);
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
  casts_by_clock |= CastsToZonedTime(expression);
  stable &= !casts_by_clock;
}

}  // namespace varve::sql
