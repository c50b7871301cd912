#pragma once

#include "pgtypes/oids.h"
#include "pgtypes/values.h"

namespace varve::pgtypes {

// An untyped parameter in arithmetic is described as numeric, even where PostgreSQL has an integer. JDBC then parses
// the statement again, and declares that type for a NULL or an untyped value. It sends the same bytes if the program
// has asked for a numeric, so nobody can tell whether 3 / $1 is meant to keep its fraction. Such a parameter is
// "echoed". A number in binary never is, since the driver knew it for one.
inline bool MayBeEchoedNumeric(const Parameter& parameter) {
  return parameter.type == oid::kNumeric && (!parameter.bytes || parameter.format == Format::kText);
}

// Whoever remembers the earlier description sets `described`.
inline bool IsEchoedNumeric(const Parameter& parameter) {
  return MayBeEchoedNumeric(parameter) && parameter.described == oid::kNumeric;
}

// The type that its statement is bound with: open if the client left it so.
inline TypeOid DeclaredTypeOf(const Parameter& parameter) {
  return parameter.described == 0 || IsEchoedNumeric(parameter) ? parameter.type : oid::kOpen;
}

}  // namespace varve::pgtypes
