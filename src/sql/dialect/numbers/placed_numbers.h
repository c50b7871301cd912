#pragma once

#include "sql/dialect/numbers/decimal.h"
#include "sql/dialect/rules.h"

// A placed number has its own count of places, as every numeric has in PostgreSQL. It exists only inside expressions.
// The calls of numeric_calls.h take it as an operand, and give one if that is made their type.
namespace varve::sql::dialect {

const duckdb::LogicalType& PlacedType();

// (exact, places) gives a placed number. The second fails if the type has rounded some of those places away.
constexpr const char* kWithPlaces = "numeric_with_places";
constexpr const char* kWithAllPlaces = "numeric_with_all_places";
// These take two exact or placed numbers, and give a placed one.
constexpr const char* kPlacedSum = "numeric_add";
constexpr const char* kPlacedDifference = "numeric_subtract";
constexpr const char* kPlacedDistance = "numeric_distance";
// (exact, places) gives a text with those places, or with no more than it needs if they are unknown.
constexpr const char* kExportedText = "numeric_exported_text";
// The same, of a type that is sent as a numeric.
constexpr const char* kExportedDigits = "numeric_exported_digits";
// These take one.
constexpr const char* kPlacesOf = "numeric_places";
constexpr const char* kTextWithPlaces = "numeric_text";
// Of the number in a text.
constexpr const char* kPlacesOfText = "numeric_places_of_text";

const duckdb::ScalarFunction& PlacedFunction(std::string_view name);

// What kWithAllPlaces and kTextWithPlaces do. The first takes a number with the scale of its type.
Decimal WithAllPlaces(Decimal number, int places);
duckdb::string_t AddText(Decimal number, duckdb::Vector& result);

}  // namespace varve::sql::dialect
