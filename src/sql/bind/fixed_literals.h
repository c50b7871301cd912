#pragma once

#include <duckdb/planner/literal_scope.hpp>

#include <optional>
#include <string>

// A view or policy is bound anew for each reader, whose session must not change what its quoted values mean.
namespace varve::sql {

// Whether text may become different values of the type in different time zones.
bool DependsOnZone(const duckdb::LogicalType& type);

// Whether it is a quoted value, or an array or row of nothing but constants with one among them.
bool IsWrittenText(const duckdb::Expression& operand);

// The constant name that becomes such a reference here, as "regrole" is one.
std::optional<std::string> ConstantNameOf(std::string_view reference, duckdb::ClientContext& connection,
                                          const duckdb::Expression& operand, const duckdb::LogicalType& target);

// Replaces the literal by the value of that type which it has in the zone. An invalid one is left to its cast.
void ReadInZone(duckdb::ClientContext& connection, const std::string& zone,
                duckdb::unique_ptr<duckdb::Expression>& literal, const duckdb::LogicalType& type);

// If the operand is a written array of names, such as a regclass[], the scope gets each as a literal of its own.
void ShowEachName(duckdb::ClientContext& connection, duckdb::LiteralScope& scope,
                  duckdb::unique_ptr<duckdb::Expression>& operand, const duckdb::LogicalType& target, bool tries);

}  // namespace varve::sql
