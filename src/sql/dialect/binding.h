#pragma once

#include <duckdb/planner/expression.hpp>

#include <optional>
#include <string>
#include <string_view>

// Builds expressions whose types are known.
namespace varve::sql::dialect {

using Bound = duckdb::unique_ptr<duckdb::Expression>;
using Arguments = duckdb::vector<Bound>;

template <std::convertible_to<Bound>... Argument>
Arguments ArgumentsOf(Argument... arguments) {
  Arguments list;
  (list.push_back(std::move(arguments)), ...);
  return list;
}

// Of a scalar function, which must be no macro and must not read the clock or the session. Throws 42883.
Bound BindCall(duckdb::ClientContext& connection, const std::string& function, Arguments arguments);

template <std::convertible_to<Bound>... Argument>
Bound BindCall(duckdb::ClientContext& connection, const std::string& function, Argument... arguments) {
  return BindCall(connection, function, ArgumentsOf(std::move(arguments)...));
}

Bound BindAggregate(duckdb::ClientContext& connection, const std::string& name, Arguments arguments,
                    Bound filter = nullptr);

// Null if an argument has a collation of DuckDB's own, such as NOCASE, which only its functions heed.
Bound BindUnlessCollated(const std::string& function, duckdb::ClientContext& connection, Arguments& arguments);

Bound BindCast(duckdb::ClientContext& connection, Bound value, const duckdb::LogicalType& type);
// Gives a literal in quotes the type that it has beside a value of `type`, which is never one that would round it.
Bound BindBeside(duckdb::ClientContext& connection, Bound literal, const duckdb::LogicalType& type);
Bound BindConstant(duckdb::Value value);
// IS NULL or IS NOT NULL.
Bound BindTest(duckdb::ExpressionType test, Bound operand);

// Empty unless it is the same for all rows and executions. A parameter that has its value is.
std::optional<duckdb::Value> ValueOf(duckdb::ClientContext& connection, const duckdb::Expression& expression);
// For an argument whose value decides the call's type. Throws 0A000 if it may differ between rows or executions.
void RequireConstant(const duckdb::Expression& argument, std::string_view what);
// Text, but not JSON.
bool IsText(const duckdb::LogicalType& type);
// Whether a cast between them leaves each element and field at its place.
bool HaveSameParts(const duckdb::LogicalType& from, const duckdb::LogicalType& to);

}  // namespace varve::sql::dialect
