#include "sql/dialect/numbers/unknown_places.h"

#include <duckdb/common/exception.hpp>

#include "embedded/numeric_type.h"

namespace varve::sql::dialect {

// An average of bigints has one place less than other quotients.
bool BoundsPlaces(int scale) { return scale < embedded::kNumericPlaces - 1; }

int MostPlacesIfUnknown(int scale) {
  if (!BoundsPlaces(scale)) ThrowUnknownPlaces();
  return scale;
}

Decimal Agreed(Decimal with_fewest, Decimal with_most) {
  if (Trimmed(with_fewest).places != Trimmed(with_most).places) ThrowUnknownPlaces();
  return AgreedDigits({Rescale(with_fewest, with_most.places), with_fewest.places}, with_most);
}

Decimal AgreedDigits(Decimal with_fewest, Decimal with_most) {
  if (with_fewest.digits != with_most.digits) ThrowUnknownPlaces();
  if (with_fewest.places != with_most.places) with_most.places += catalog::kUnknownPlaces;
  return with_most;
}

void ThrowUnknownPlaces() {
  throw duckdb::NotImplementedException(
      "a numeric has lost its places, as through an array, and this result depends on them; say how many it has, with "
      "round(x, 10) or trim_scale(x)");
}

}  // namespace varve::sql::dialect
