#pragma once

#include <duckdb/function/function_set.hpp>
#include <duckdb/parser/parsed_data/create_function_info.hpp>
#include <duckdb/parser/query_node.hpp>
#include <duckdb/parser/tableref.hpp>

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "sql/dialect/binding.h"
#include "sql/dialect/syntax.h"

namespace varve::sql::dialect {

// Gives the expression that a call stands for, once the types of its arguments are known. It may throw varve::Error.
// One that replaces a function of DuckDB returns null to have that called, with the arguments as it leaves them.
using Resolver = std::function<Bound(duckdb::ClientContext& connection, Arguments& arguments)>;

// May put another expression in the operand's place, which then gets DuckDB's cast unless it has the target's type.
using CastRule = std::function<void(duckdb::ClientContext& connection, Bound& operand,
                                    const duckdb::LogicalType& target, bool tries)>;

// What turns PostgreSQL's SQL into DuckDB's. It is filled once, by each subject in the order of subjects.h.
//
// One pass visits each part of a statement once, after the parts inside it. What a rule builds is DuckDB's SQL, and is
// not visited, except that later rules are shown what earlier ones left in the part's place.
//
// The functions exist in both dialects, and on workers too. One that is named Replacing("f") gets the calls of f in
// PostgreSQL's dialect.
struct Rules {
  // The expression's alias is set aside meanwhile, and passes to its replacement.
  void OnExpression(std::function<void(Syntax&)> rule) { for_expressions.push_back(std::move(rule)); }
  void OnTable(std::function<void(Table&)> rule) { for_tables.push_back(std::move(rule)); }
  void OnQuery(std::function<void(duckdb::QueryNode&)> rule) { for_queries.push_back(std::move(rule)); }
  void OnStatement(std::function<void(duckdb::SQLStatement&)> rule) { for_statements.push_back(std::move(rule)); }
  // This comes before the pass, for a rule that must know several parts as they were written.
  void OnWrittenStatement(std::function<void(duckdb::SQLStatement&)> rule) {
    for_written_statements.push_back(std::move(rule));
  }
  // For each cast that binding adds: one that is written, of an argument, or of a value to its column.
  void OnCast(CastRule rule) { for_casts.push_back(std::move(rule)); }

  // A scalar function of any arguments. No plan holds a call of it, so kernels and pruning see only what it gives.
  // A name may have several resolvers, which are asked in turn until one gives an expression.
  void Add(const std::string& name, Resolver resolver);
  void Add(const duckdb::ScalarFunction& function);
  void Add(const duckdb::ScalarFunctionSet& overloads);
  void Add(const duckdb::AggregateFunctionSet& overloads);
  // CREATE MACRO statements in DuckDB's own SQL.
  void AddMacros(const std::string& script);
  // In a select list or in FROM, `written` gives a row for each element of what `list_function` gives.
  void AddSetReturning(const std::string& written, const std::string& list_function) {
    set_returning[written] = list_function;
  }

  std::vector<std::function<void(Syntax&)>> for_expressions;
  std::vector<std::function<void(Table&)>> for_tables;
  std::vector<std::function<void(duckdb::QueryNode&)>> for_queries;
  std::vector<std::function<void(duckdb::SQLStatement&)>> for_statements;
  std::vector<std::function<void(duckdb::SQLStatement&)>> for_written_statements;
  std::vector<CastRule> for_casts;
  std::map<std::string, std::vector<Resolver>> resolvers;
  std::map<std::string, std::string, std::less<>> set_returning;
  std::vector<duckdb::unique_ptr<duckdb::CreateFunctionInfo>> functions;
};

}  // namespace varve::sql::dialect
