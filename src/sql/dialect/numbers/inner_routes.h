#pragma once

#include <functional>

#include "sql/dialect/numbers/place_finder.h"

namespace varve::sql::dialect {

// Follows places into, through and out of arrays and rows. See inner_places.h for their form. A step that only moves
// numbers is taken once more, by their places. After a step that is not listed here, places are unknown.
class InnerRoutes {
 public:
  // Gives the places of any value, also by asking this object.
  using PlacesOf = std::function<Bound(const duckdb::Expression&)>;

  InnerRoutes(duckdb::ClientContext& connection, PlacesOf places_of)
      : connection_(connection), places_of_(std::move(places_of)) {}

  // Of a cast, a choice or a scalar call that gives an array or a row, or a part of one. Null if it is not listed.
  Bound Follow(const duckdb::Expression& value) const;

 private:
  Bound OfPart(const duckdb::Expression& part) const;
  Bound OfCast(const duckdb::Expression& cast) const;
  Bound OfChoice(Bound choice) const;
  Bound OfCall(const duckdb::BoundFunctionExpression& call) const;

  duckdb::ClientContext& connection_;
  PlacesOf places_of_;
};

// greatest() or least() as a CASE, which gives the first operand that equals it.
Bound AsFirstEqual(const duckdb::BoundFunctionExpression& extreme);

}  // namespace varve::sql::dialect
