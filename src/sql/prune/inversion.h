#pragma once

#include "embedded/integer_set.h"
#include "sql/logical/plan_tree.h"

// Which values of a column can pass a condition on an expression of it. The coordinator finds out by evaluating that,
// so it need know no function's inverse. The column's type suits a key set, and only values within `domain` are judged.
namespace varve::sql {

using Domain = embedded::IntegerSet::Range;

// Null unless the expression has one column, however often, and always gives the same for the same value of that.
const duckdb::Expression* OnlyColumnOf(const duckdb::Expression& expression);

// Tries every value. Empty if the condition fails on one.
std::optional<embedded::IntegerSet> TryEachValue(duckdb::ClientContext& connection, const duckdb::Expression& condition,
                                                 Domain domain);

// If the expression never falls as its column rises by more than some step, that step. Only time zones make it over 0.
std::optional<int64_t> SlackOfRise(duckdb::ClientContext& connection, const duckdb::Expression& expression);

// For a condition that turns from false to true once, but for `slack`: the values between which it does. All below the
// first fail, and all from the second on pass. Empty if it fails, overflows or is NULL on a value that was tried.
std::optional<Domain> FindTurn(duckdb::ClientContext& connection, const duckdb::Expression& condition, Domain domain,
                               int64_t slack);

// The values of a column that are worth judging, and safe to: those within `summary`, and of four-digit years.
std::optional<Domain> DomainOf(const catalog::pb::ColumnStats& summary, const duckdb::LogicalType& type);

}  // namespace varve::sql
