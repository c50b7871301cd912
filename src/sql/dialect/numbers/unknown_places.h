#pragma once

#include "catalog/stored_places.h"
#include "sql/dialect/numbers/decimal.h"

// Where a number's places cannot be followed, they lie between those that its value needs and those of its type. A
// result is then computed for both, and is refused unless they agree. So most quotients are answered, and none is
// guessed.
//
// A placed number of that kind has catalog::kUnknownPlaces more than the most that it may have.
namespace varve::sql::dialect {

// A type with more may have rounded places away, and so gives no bound.
bool BoundsPlaces(int scale);
// That bound. Throws if there is none.
int MostPlacesIfUnknown(int scale);

// Of the results for the fewest and the most places. Its places are unknown if theirs differ.
Decimal Agreed(Decimal with_fewest, Decimal with_most);
// The same, for results whose digits have one scale, whatever their places.
Decimal AgreedDigits(Decimal with_fewest, Decimal with_most);

[[noreturn]] void ThrowUnknownPlaces();

}  // namespace varve::sql::dialect
