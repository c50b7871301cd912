#pragma once

#include "pgtypes/oids.h"
#include "pgtypes/values.h"

namespace varve::pgtypes {

// An untyped parameter in arithmetic acts as if its value were written there, so 3 / $1 is 1 for a 2, and 1.2 for a
// 2.5. If it were described as an integer, drivers would cut the fraction. If it were described as numeric, JDBC would
// declare that type when it parses the statement again, in the very bytes that it sends for a program that asks for a
// numeric, and 3 / $1 would be 1.5. So it is described as this domain over numeric, which no program asks for. Whoever
// declares it leaves the type open, on any connection.
//
// PostgreSQL keeps the OIDs from 9000 to 9999 free for its relatives.
inline constexpr TypeOid kOpenNumber = 9000;
inline constexpr char kNameOfOpenNumber[] = "open_number";

// The type of a value that is sent in binary for a parameter with this description.
constexpr TypeOid BaseTypeOf(TypeOid described) { return described == kOpenNumber ? oid::kNumeric : described; }

// The type that the parameter's statement is bound with, which is open if the client left it so.
inline TypeOid DeclaredTypeOf(const Parameter& parameter) {
  return parameter.described == 0 ? parameter.type : oid::kOpen;
}

}  // namespace varve::pgtypes
