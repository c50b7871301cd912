#pragma once

#include <duckdb/common/types/value.hpp>

#include <optional>
#include <string>

// A list has one scale, but in PostgreSQL each of its numbers has its own places. So a list of places goes beside a
// constant array whose numbers differ in them.
namespace varve::sql::dialect {

// (number, places) or (array, list of places) changes no value, but says what places it has. NULL is for unknown ones.
constexpr const char* kGivenPlaces = "with_given_places";

bool IsArrayOfNumerics(const duckdb::LogicalType& type);
// Of the numbers in an array, or of their texts.
duckdb::Value PlacesOfEach(const duckdb::Value& numbers);
// The same, but empty if all have those of `type`, which is an array of numerics.
std::optional<duckdb::Value> UnevenPlaces(const duckdb::Value& texts, const duckdb::LogicalType& type);

// Among the values of parameters, the places of an array have a name that is made from its own.
inline std::string NameOfPlaces(const std::string& parameter) { return parameter + " places"; }
inline std::string ParameterNamed(const std::string& name) { return name.substr(0, name.find(' ')); }

}  // namespace varve::sql::dialect
