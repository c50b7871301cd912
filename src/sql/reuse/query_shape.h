#pragma once

#include <duckdb/parser/parsed_expression.hpp>
#include <duckdb/parser/sql_statement.hpp>

#include <bitset>
#include <optional>
#include <string>
#include <vector>

#include "sql/bind/bound_query.h"

namespace varve::sql {

// A SELECT without the constants of its open conditions: those terms of its WHERE that compare a column with constants.
struct QueryShape {
  static constexpr size_t kMostConditions = 32;
  using ConditionSet = std::bitset<kMostConditions>;  // By number.

  struct Condition {
    size_t number = 0;
    const duckdb::ParsedExpression* term = nullptr;  // In the statement that the shape is of.
  };

  // Leaves the `closed` conditions as they are. Empty unless it is a single SELECT ... FROM.
  static std::optional<QueryShape> Of(const duckdb::SQLStatement& statement, const ParameterValues& parameters,
                                      ConditionSet closed);

  // Equal bytes mean an equal statement with equal parameters.
  std::string Serialize() const;

  // In place of each open condition it has `column IS NULL`, whose alias is the condition's mark.
  duckdb::unique_ptr<duckdb::SQLStatement> statement;
  ParameterValues parameters;  // Those that `statement` still has.
  std::vector<Condition> conditions;
};

// The number in a mark. kDateMark is on `current_date IS NULL`, which is there if a condition takes that name for the
// function: a column may have it too.
inline constexpr size_t kDateMark = QueryShape::kMostConditions;
std::optional<size_t> MarkIn(const std::string& alias);

// Of an open condition.
duckdb::unique_ptr<duckdb::ParsedExpression>& ColumnOfTerm(duckdb::ParsedExpression& term);

}  // namespace varve::sql
