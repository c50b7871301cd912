#pragma once

#include <duckdb/function/macro_function.hpp>
#include <duckdb/parser/sql_statement.hpp>

#include <map>
#include <string>

#include "sql/dialect/rules.h"

// A macro or a rule may use an operand several times. That would draw a random one anew for each use, and nested calls
// would grow exponentially. So such an operand is computed once, and handed to a lambda that holds the rest. Other
// operands are copied, since a lambda hides its body from kernels and pruning.
namespace varve::sql::dialect {

// For macros and for the rules that rewrite syntax.
class RepeatedOperands {
 public:
  RepeatedOperands() = default;
  // The rules must outlive it.
  explicit RepeatedOperands(const Rules& rules);

  // Call it before the rules.
  void ComputeOnce(duckdb::SQLStatement& statement) const;

 private:
  int UsesOf(const std::string& function, size_t operands) const;
  int UsesIn(const duckdb::ParsedExpression& body, const std::string& parameter) const;

  std::map<std::pair<std::string, size_t>, const duckdb::MacroFunction*> macros_;  // By name and count of parameters.
};

// For resolvers. Gives what `resolve` gives, which may be null.
Bound ResolveUsingOnce(duckdb::ClientContext& connection, const Resolver& resolve, Arguments& arguments);

}  // namespace varve::sql::dialect
