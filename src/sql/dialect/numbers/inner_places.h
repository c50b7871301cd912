#pragma once

#include "sql/dialect/binding.h"

// The places of the numbers inside an array or a row are a value of the same shape, with an INTEGER for each part that
// is no array or row. So those of {1.50,NULL,2} are {2,NULL,0}. They are NULL where the array or row is.
//
// Where the shape is not kept, as in a table, one INTEGER stands for them all. It is the least places: each number has
// that many, or more if its value needs them. They are catalog::kUnknownPlaces if no count fits, as for {1.50,2}.
namespace varve::sql::dialect {

// Whether it is an array or a row.
bool HasInnerPlaces(const duckdb::LogicalType& type);
// INTEGER for any other type.
duckdb::LogicalType TypeOfPlaces(const duckdb::LogicalType& type);

// Each of these gives the places of an array, a row or a number.
Bound BindPlacesOfType(Bound value);
Bound BindPlacesFromLeast(Bound value, Bound least);
Bound BindUnknownPlaces(Bound value);
// Those of the type stand in where `places` are unknown, or are more than it holds.
Bound BindHeldPlaces(Bound value, Bound places);

Bound BindLeastPlaces(Bound value, Bound places);

// Whether it has numbers, and only arrays and rows around them.
bool CanSpellNumbers(const duckdb::LogicalType& type);
// Gives such a value with each number spelled out, as a value of `spelling`, which is text or JSON. It fails where
// places are unknown.
Bound BindNumbersAsTexts(Bound value, Bound places, const duckdb::LogicalType& spelling);
// What that calls.
constexpr const char* kTextsWithPlaces = "texts_with_inner_places";
// The same for an array of numerics, with the places of its type.
constexpr const char* kTextsOfNumbers = "texts_of_numbers";

}  // namespace varve::sql::dialect
